package scenario

import "time"

// Action is a kind of fault.
type Action string

// The actions of faults. Churn uses Disconnect, PowerLoss, Pause and Drain.
const (
	Disconnect      Action = "disconnect"
	PowerLoss       Action = "power_loss"
	Kill            Action = "kill"
	Pause           Action = "pause"
	Drain           Action = "drain"
	Partition       Action = "partition"
	PartitionOneWay Action = "partition_one_way"
	Degrade         Action = "degrade"
	FillDisk        Action = "fill_disk"
	SlowDisk        Action = "slow_disk"
	LimitCPU        Action = "limit_cpu"
	ClockSkew       Action = "clock_skew"
	StallConsumer   Action = "stall_consumer"
	LoadBurst       Action = "load_burst"
	CutBackhaul     Action = "cut_backhaul"
	Roam            Action = "roam"
)

// MeshActions lists the actions that need a mesh.
var MeshActions = []Action{CutBackhaul, Roam}

// Actions lists every other Action.
var Actions = []Action{
	Disconnect, PowerLoss, Kill, Pause, Drain, Partition, PartitionOneWay, Degrade, FillDisk, SlowDisk, ClockSkew,
	StallConsumer, LoadBurst, LimitCPU,
}

// SilencesNode reports whether the action makes a node silent without notice.
func (a Action) SilencesNode() bool {
	return a == Disconnect || a == PowerLoss || a == Kill || a == Pause || a == Roam
}

// IsPartition reports whether the action separates the selected nodes from the others.
func (a Action) IsPartition() bool { return a == Partition || a == PartitionOneWay }

// TargetsPipelines reports whether the action applies to the clients of pipelines instead of nodes.
func (a Action) TargetsPipelines() bool { return a == StallConsumer || a == LoadBurst }

// Return is the state in which a node comes back after a fault.
type Return string

// The kinds of return. NewNode occurs only in churn; CorruptDisk and Never only in scheduled faults.
const (
	IntactDisk  Return = "intact_disk"
	StaleDisk   Return = "stale_disk"
	EmptyDisk   Return = "empty_disk"
	CorruptDisk Return = "corrupt_disk"
	NewNode     Return = "new_node"
	Never       Return = "never"
)

// Fault is a scheduled fault. At counts from the end of warmup. With For of zero it lasts until load stops.
type Fault struct {
	At     time.Duration `yaml:"at"`
	Action Action        `yaml:"action"`
	Select Selector      `yaml:"select"`
	For    time.Duration `yaml:"for"`
	Return Return        `yaml:"return"`

	// The parameters of Degrade, SlowDisk, ClockSkew, LoadBurst or LimitCPU, and CutBackhaul, in that order.
	Network    Network       `yaml:"network"`
	FsyncDelay time.Duration `yaml:"fsync_delay"`
	Offset     time.Duration `yaml:"offset"`
	Factor     float64       `yaml:"factor"`
	Zones      []int         `yaml:"zones"`
}

// The values of Selector.Voters.
const (
	VotersMajority = "majority"
	VotersAll      = "all"
)

// Selector chooses the nodes of a fault. Random stands alone, or limits Class, HostsOfStage or VotersAll.
type Selector struct {
	Zones                int    `yaml:"zones"`
	Cells                int    `yaml:"cells"`
	Random               int    `yaml:"random"`
	Class                string `yaml:"class"`
	Voters               string `yaml:"voters"`
	HoldersOfBusiestTask int    `yaml:"holders_of_busiest_task"`
	HostsOfStage         string `yaml:"hosts_of_stage"`
	All                  bool   `yaml:"all"`
}
