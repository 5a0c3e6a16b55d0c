// Package history carries the records of a run from nodes and clients to the coordinator, and puts them in order.
//
// Besides the events of the checker, a history holds the events in this file, which only the measurements read.
package history

import "time"

// The log messages of a node that become Trace events.
const (
	NodeSuspected        = "node suspected"
	NodeFailed           = "node failed"
	TaskAssigned         = "task assigned"
	TaskAcquired         = "task acquired"
	TaskRestored         = "task restored"
	TaskReplayed         = "task replayed"
	FirstOutputCommitted = "first output committed"
	LogFenced            = "log fenced"
	LogOpened            = "log opened"
	ReplicasChanged      = "replicas changed"
	LogRepaired          = "log repaired"
	JoinedCluster        = "joined cluster"
)

// TraceMessages lists the messages of Trace events.
var TraceMessages = []string{
	NodeSuspected, NodeFailed, TaskAssigned, TaskAcquired, TaskRestored, TaskReplayed, FirstOutputCommitted,
	LogFenced, LogOpened, ReplicasChanged, LogRepaired, JoinedCluster,
}

// Trace is a log record of a node. The JSON names are the keys of its attributes.
type Trace struct {
	Message   string        `json:"msg"`
	Task      string        `json:"task,omitempty"`
	Pipeline  string        `json:"pipeline,omitempty"`
	Epoch     uint64        `json:"epoch,omitempty"`
	Node      string        `json:"node,omitempty"`
	Previous  string        `json:"previous,omitempty"`
	IsPlanned bool          `json:"planned,omitempty"`
	Replicas  []string      `json:"replicas,omitempty"`
	Duration  time.Duration `json:"duration,omitempty"`
}

// Status is a node's periodic list of the tasks that it owns.
type Status struct {
	IsMember bool
	// StateBytes is the encoded size of the control state. One voter reports it, and not every time.
	StateBytes int          `json:",omitempty"`
	Tasks      []TaskStatus `json:",omitempty"`
}

// TaskStatus is the owner's view of one task.
type TaskStatus struct {
	Task, Pipeline string
	Epoch          uint64
	State          string
	Reason         string `json:",omitempty"`
	Standby        string
	// IsAssigned means that the control state gives Epoch to the reporter. A successor runs before that.
	IsAssigned bool
}

// VotersChanged is recorded by each voter of a new configuration.
type VotersChanged struct {
	ConfigEpoch uint64
	// Disks maps the name of each voter to its disk id.
	Disks map[string]uint64
}

// LeaveCommitted is recorded by each voter when the control state stops counting a node as up.
type LeaveCommitted struct{ Node string }

// NodeStatusChanged is recorded by each voter when a node starts or stops being drained or degraded.
type NodeStatusChanged struct {
	Node                   string
	IsDraining, IsDegraded bool
}

// Usage is the resource use of a node, or of the clients of one process, since its previous Usage.
type Usage struct {
	// IsMeasured means that the period lies between the end of warmup and the end of delivery.
	IsMeasured bool
	// Elapsed is the length of the period.
	Elapsed, CPUTime time.Duration
	// CPUBusyTime is CPUTime, divided by the node's CPU limit if it has one.
	CPUBusyTime time.Duration
	// WakeupDelay is how late the timer that ended the period fired, or 0 if no timer did.
	WakeupDelay time.Duration
	// SentBytes holds all bytes sent, with their IP and UDP headers, by purpose.
	SentBytes map[string]int64
	// SmallPackets counts the SentPackets below radio.SmallPacketBytes.
	SentPackets, SmallPackets int64
	ControlMessages           int64
	FadeCount                 int64
	ReceivedBytes             int64
	// OverflowPackets counts the packets that met a full queue of the node's link.
	OverflowPackets int64
	// UplinkTime and DownlinkTime are the times for which the node's link was in use, and SyncTime is that with an fsync in progress.
	UplinkTime, DownlinkTime, SyncTime time.Duration
	WrittenBytes, SyncCount            int64
	// RingWaitTime is the time for which the node was blocked because the testbed read its records too slowly.
	RingWaitTime time.Duration

	// These are present values, not increments.
	RSSBytes, PeakRSSBytes, DiskBytes int64
}

// HostUsage is the CPU use of one machine since its previous HostUsage.
type HostUsage struct {
	Machine int
	// These are summed over the cores. BusyTime includes StealTime.
	BusyTime, StealTime, TotalTime time.Duration
}
