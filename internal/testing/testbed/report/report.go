// Package report defines the result of a testbed run, and writes it as JSON, as an HTML page and as a summary.
// docs/testbed.md defines each field. Fields that end in _s are instants, in seconds since the end of warmup.
package report

import (
	"encoding/json"
	"io"

	"furrow.example/furrow/checker"
)

// MaxHostCPU is the fraction of a machine's CPU above which timings measure the machine.
const MaxHostCPU = 0.85

// Report is the result of one run.
type Report struct {
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	// LoadFactor has multiplied the input rates of the scenario.
	LoadFactor float64 `json:"load_factor"`
	// Error says why the run could not be completed. The other fields then cover the part that ran.
	Error string `json:"error,omitempty"`
	// Notes say where the run departs from the scenario file, and what else limits its figures.
	Notes      []string            `json:"notes"`
	Violations []checker.Violation `json:"violations"`
	// BeyondPromises lists the losses that no promise covers, each with the error that reported it.
	BeyondPromises []checker.Excess `json:"beyond_promises"`

	Failover        Distribution `json:"failover_ms"`
	OverdueMessages int          `json:"overdue_messages"`
	// DeliveryMS is the time from the end of the load to the last arrival, or nil if delivery did not complete.
	DeliveryMS *float64 `json:"delivery_ms"`
	// FinalLatency covers the results of the messages that were scheduled in the last 30 s of the load.
	FinalLatency       Distribution        `json:"final_latency_ms"`
	IsSustained        bool                `json:"sustained"`
	Pipelines          map[string]Pipeline `json:"pipelines"`
	Moves              Moves               `json:"moves"`
	DiskWrites         DiskWrites          `json:"disk_writes"`
	UnavailableTasks   int                 `json:"unavailable_tasks"`
	UnrecoveredTasks   int                 `json:"unrecovered_tasks"`
	NodeLosses         int                 `json:"node_losses"`
	Latency            Distribution        `json:"latency_ms"`
	CatchUp            Distribution        `json:"catch_up_ms"`
	Repair             Distribution        `json:"repair_ms"`
	FalseFailovers     int                 `json:"false_failovers"`
	FalseFailoverRatio float64             `json:"false_failover_ratio"`
	Fades              int64               `json:"fades"`
	RadioAmplification float64             `json:"radio_amplification"`
	Radio              Radio               `json:"radio_bytes"`
	Messages           Messages            `json:"messages"`
	WarmupMessages     Messages            `json:"warmup_messages"`
	ProbeMessages      int64               `json:"probe_messages"`
	PeakRSSBytes       int64               `json:"peak_rss_bytes"`
	PeakDiskBytes      int64               `json:"peak_disk_bytes"`
	CPUSeconds         float64             `json:"cpu_seconds"`
	MeasuredSeconds    float64             `json:"measured_seconds"`
	Control            Control             `json:"control"`
	Faults             []Fault             `json:"faults"`
	// Mesh is nil in a flat network.
	Mesh *Mesh `json:"mesh,omitempty"`
	// Spool is nil unless a pipeline has a producer_class.
	Spool *Spool `json:"spool,omitempty"`

	Machines        []Machine        `json:"machines"`
	Startup         Startup          `json:"startup"`
	Checked         checker.Coverage `json:"checked"`
	FailoverDetails FailoverDetails  `json:"failover_details"`
	TimeBreakdown   TimeBreakdown    `json:"time_breakdown"`
	// UnrecoveredDetails describes the first of the UnrecoveredTasks.
	UnrecoveredDetails []string      `json:"unrecovered_details,omitempty"`
	FaultLog           []LoggedFault `json:"fault_log"`
	Timeline           []Second      `json:"timeline"`
}

// Distribution summarizes durations in milliseconds.
type Distribution struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
}

// Pipeline holds the figures of all copies of one entry of the scenario's pipelines.
type Pipeline struct {
	Latency  Distribution `json:"latency_ms"`
	Failover Distribution `json:"failover_ms"`
}

// Moves counts the changes of a task's owner by their cause.
type Moves struct {
	Failure     int `json:"failure"`
	Degradation int `json:"degradation"`
	Rebalancing int `json:"rebalancing"`
	Drain       int `json:"drain"`
}

// DiskWrites is the sum over all nodes.
type DiskWrites struct {
	Bytes  int64 `json:"bytes"`
	Fsyncs int64 `json:"fsyncs"`
}

// Messages counts published messages and their results.
type Messages struct {
	Scheduled    int64 `json:"scheduled"`
	Spooled      int64 `json:"spooled"`
	Acknowledged int64 `json:"acknowledged"`
	Results      int64 `json:"results"`
}

// Spool divides the latencies by whether their pipeline has a producer_class.
type Spool struct {
	// SpoolLatency ends when a message is spooled, and Latency at its results.
	SpoolLatency Distribution `json:"spool_ms"`
	Latency      Distribution `json:"latency_ms"`
	// The other pipelines' results arrived either while a backlog of a spool did, or at other times.
	OtherLatencyDuringUploads Distribution `json:"other_latency_during_uploads_ms"`
	OtherLatency              Distribution `json:"other_latency_ms"`
}

// Mesh describes the traffic of the cells, and of each direction of the backhaul links.
type Mesh struct {
	Cells           MeshHops `json:"cells"`
	Links           MeshHops `json:"links"`
	ChannelAccesses int64    `json:"channel_accesses"`
}

// MeshHops summarizes hops of one kind. The utilization of a hop is the fraction of the period in which it was in use.
type MeshHops struct {
	MeanUtilization    float64 `json:"mean_utilization"`
	MedianUtilization  float64 `json:"median_utilization"`
	HighestUtilization float64 `json:"highest_utilization"`
	// HopBytes counts each byte once for each hop that it has passed.
	HopBytes        int64 `json:"hop_bytes"`
	OverflowPackets int64 `json:"overflow_packets"`
}

// Radio holds the numerator and the denominator of the radio amplification.
type Radio struct {
	Sent      int64            `json:"sent"`
	Payload   int64            `json:"payload"`
	Packets   Packets          `json:"packets"`
	ByPurpose map[string]int64 `json:"by_purpose"`
	ByZone    map[string]int64 `json:"by_zone"`
	// ByNode is sorted by Sent, highest first. It shows which links limit the fleet.
	ByNode []Link `json:"by_node"`
}

// Packets counts the packets that nodes and clients have sent.
type Packets struct {
	Total int64 `json:"total"`
	Small int64 `json:"below_300_bytes"`
}

// Link is the traffic of one node.
type Link struct {
	Node            string           `json:"node"`
	Sent            int64            `json:"sent"`
	Received        int64            `json:"received"`
	OverflowPackets int64            `json:"overflow_packets"`
	ByPurpose       map[string]int64 `json:"by_purpose"`
	PeakRSSBytes    int64            `json:"peak_rss_bytes"`
	// These are fractions of the time for which the node ran: of one core or of its limit, of the busier direction of
	// its link, and with an fsync in progress.
	CPUUse  float64 `json:"cpu_use"`
	LinkUse float64 `json:"link_use"`
	DiskUse float64 `json:"disk_use"`
}

// Control describes the control plane.
type Control struct {
	WithoutQuorumMS      float64      `json:"time_without_quorum_ms"`
	JoinCommit           Distribution `json:"join_commit_ms"`
	LeaveCommit          Distribution `json:"leave_commit_ms"`
	Messages             int64        `json:"messages"`
	MovedTasks           int          `json:"moved_tasks"`
	MessagesPerMovedTask float64      `json:"messages_per_moved_task"`
	// Submissions counts the probe submissions by outcome, and Submit times the accepted ones.
	Submissions map[checker.Outcome]int `json:"submissions"`
	Submit      Distribution            `json:"submit_ms"`
	StateSizes  []StateSize             `json:"state_size"`
}

// StateSize is the encoded size of the control state.
type StateSize struct {
	At    float64 `json:"at_s"`
	Bytes int     `json:"bytes"`
}

// Fault holds the figures of one scheduled fault. A nil time means that the event did not occur.
type Fault struct {
	LoggedFault
	Failover            Distribution `json:"failover_ms"`
	CatchUp             Distribution `json:"catch_up_ms"`
	Latency             Distribution `json:"latency_ms"`
	GoodputRatio        *float64     `json:"goodput_ratio"`
	UnavailableTasks    int          `json:"unavailable_tasks"`
	RefuseSubmissionsMS *float64     `json:"refuse_submissions_ms"`
	ResumeSubmissionsMS *float64     `json:"resume_submissions_ms"`
	ResumeDeliveryMS    *float64     `json:"resume_delivery_ms"`
}

// LoggedFault is a scheduled fault or a leave.
type LoggedFault struct {
	Action      string   `json:"action"`
	Return      string   `json:"return"`
	IsScheduled bool     `json:"scheduled"`
	At          float64  `json:"at_s"`
	End         float64  `json:"end_s"`
	Nodes       []string `json:"nodes"`
}

// Machine describes one host. CPU use is a fraction of all its cores, by all its programs, in the measured period.
type Machine struct {
	CoreCount int     `json:"cores"`
	NodeCount int     `json:"nodes"`
	Storage   string  `json:"storage"`
	MeanCPU   float64 `json:"host_cpu_mean"`
	PeakCPU   float64 `json:"host_cpu_peak"`
	// Steal is the part of MeanCPU in which the hypervisor ran other guests, and PeakSteal that of the worst second.
	Steal        float64 `json:"steal"`
	PeakSteal    float64 `json:"steal_peak"`
	ClockErrorMS float64 `json:"clock_error_ms"`
}

// Startup holds the durations of the steps before warmup.
type Startup struct {
	JoinSeconds   float64 `json:"join_nodes_seconds"`
	SubmitSeconds float64 `json:"submit_pipelines_seconds"`
	RunSeconds    float64 `json:"start_tasks_seconds"`
	FillSeconds   float64 `json:"fill_keyed_state_seconds"`
}

// FailoverDetails explains Report.Failover, and accounts for every lost task that is not a sample of it.
type FailoverDetails struct {
	Phases  []Phase          `json:"phases"`
	Slowest []FailoverSample `json:"slowest"`
	// LostStandby lists the samples whose task lost its owner and its standby within one startup_time.
	LostStandby []FailoverSample `json:"lost_owner_and_standby"`
	// WaitedForOldNode and Unfinished count samples. An unfinished one has the time until the end of the run.
	WaitedForOldNode int `json:"waited_for_old_node"`
	Unfinished       int `json:"unfinished"`
	// ResumedWithinOneSecond and Unavailable are not samples.
	ResumedWithinOneSecond int               `json:"resumed_within_1s"`
	Unavailable            []UnavailableTask `json:"unavailable"`
	False                  []FalseFailover   `json:"false"`
}

// Phase is one step of a failover. The durations of the phases of a sample add up to the sample.
type Phase struct {
	Name     string       `json:"name"`
	Duration Distribution `json:"duration_ms"`
	// End counts from the fault. It includes time in which the phase overlapped earlier ones.
	End Distribution `json:"end_ms"`
}

// FailoverSample is one sample of Report.Failover.
type FailoverSample struct {
	Task       string  `json:"task"`
	DurationMS float64 `json:"duration_ms"`
	At         float64 `json:"at_s"`
	Action     string  `json:"action"`
	From       string  `json:"from"`
	To         string  `json:"to"`
	// AssignmentCount exceeds 1 if a replacement was itself replaced. The phases from consensus on are those of the last.
	AssignmentCount int  `json:"assignments"`
	IsUnfinished    bool `json:"unfinished,omitempty"`
	// PhaseEnds counts from the fault, and omits the phases that were not observed.
	PhaseEnds    map[string]float64 `json:"phase_end_ms"`
	NearbyFaults []string           `json:"nearby_faults"`
}

// UnavailableTask is a task that was left out of Report.Failover.
type UnavailableTask struct {
	Task   string  `json:"task"`
	Reason string  `json:"reason"`
	At     float64 `json:"at_s"`
	// DurationMS is what the sample would have been.
	DurationMS float64 `json:"duration_ms"`
}

// FalseFailover is one occasion on which the tasks of a node without a fault were failed over.
type FalseFailover struct {
	Node string  `json:"node"`
	At   float64 `json:"at_s"`
}

// Second holds the figures of one second of the run. Disk use and RSS are those of the largest node.
type Second struct {
	At           float64      `json:"at_s"`
	Acknowledged int          `json:"acknowledged"`
	Latency      Distribution `json:"latency_ms"`
	DiskBytes    int64        `json:"disk_bytes"`
	RSSBytes     int64        `json:"rss_bytes"`
	HostCPU      float64      `json:"host_cpu"`
	// SentPackets is the sum over the nodes.
	SentPackets int64 `json:"sent_packets"`
	// BusiestCell and BusiestLink are utilizations in a mesh.
	BusiestCell float64 `json:"busiest_cell,omitempty"`
	BusiestLink float64 `json:"busiest_link,omitempty"`
}

// WriteJSON writes the whole report.
func (r *Report) WriteJSON(w io.Writer) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}
