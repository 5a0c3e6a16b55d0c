package worker

import (
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/network/portlease"
	"furrow.example/furrow/internal/platform/sim/mesh"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/nodeproc"
	"furrow.example/furrow/internal/testing/testbed/radio"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

// The types in this file are the whole protocol between the coordinator and a worker. None of them holds a program, an
// argument list or a path: a worker runs only its own executable, in its own directories.
// Fields of type time.Duration that name an instant count from the start of the run.

// Empty is the argument or the reply of a call that has none.
type Empty struct{}

// Setup is the argument of the first call.
type Setup struct {
	MachineIndex, MachineCount int
	// ScenarioSource is the text of the scenario file, and Seed replaces the seed in it.
	ScenarioSource []byte
	Seed           uint64
	// LoadFactor multiplies the input rates in it.
	LoadFactor float64
	// NodeCount is the number of nodes that run on this machine at the start.
	NodeCount int
	Storage   Storage
	// ReducesWakeups is passed to nodeproc.Options, and the others to nodeproc.Config.
	ReducesWakeups, HasDebugLog, HasRealisticRuntime bool
}

// Machine is the reply to Setup.
type Machine struct {
	CoreCount     int
	Storage       Storage
	WorkDirectory string
}

// NodeDefinition is what stays the same over all runs of a node. Its name is the one in Credentials.
type NodeDefinition struct {
	Credentials []byte
	Zone, Class string
	DiskLimit   int64
	IsProfiled  bool
}

// NodeStart starts a process for a stopped node, on its disk in the state that Disk names.
type NodeStart struct {
	Name          string
	Disk          scenario.Return
	JoinAddresses []string
	Seed          uint64
	Conditions    nodeproc.Conditions
}

// NodeConditions replaces the conditions of a running node.
type NodeConditions struct {
	Name       string
	Conditions nodeproc.Conditions
}

// NodeStop ends the process of a node.
type NodeStop struct {
	Name string
	Mode nodeproc.StopMode
}

// Access is what a client needs to reach the cluster.
type Access struct {
	APIAddresses     []string
	Authority, Token string
	Radio            radio.Conditions
}

// MeshChange moves nodes, or replaces the state of the backhaul links.
type MeshChange struct {
	Locations               []NodeLocation
	SetsLinks               bool
	DownLinks, AvoidedLinks []mesh.Link
}

// NodeLocation is the present cell of a node on any machine.
type NodeLocation struct {
	Addresses portlease.NodeAddresses
	Cell      int
}

// LoadPeriod is the time in which producers schedule messages. Their starts are spread evenly over RampTime, because
// the handshakes of clients that share a process would otherwise delay each other.
type LoadPeriod struct{ Start, RampTime, End time.Duration }

// LoadConditions changes the clients of one pipeline, from At on.
type LoadConditions struct {
	Pipeline          int
	At                time.Duration
	RateFactor        float64
	IsConsumerStalled bool
}

// ProducerHost is the node of a spooling producer, after a start, a stop or the retirement of that node.
type ProducerHost struct {
	Producer checker.EndpointID
	Node     string
	// APIAddress is empty while the node has no process.
	APIAddress                string
	IsDiskAltered, IsNodeGone bool
}

// Probes asks for one probe message to each of Tasks.
type Probes struct {
	Tasks       []checker.EndpointID
	ScheduledAt time.Duration
}

// Batch holds every record that was readable at Watermark and is in no earlier Batch.
type Batch struct {
	Watermark time.Time
	Chunks    []history.Chunk
}

// Shutdown is the argument of the last call.
type Shutdown struct{ KeepsFiles bool }

// SelectMachine returns the machine that hosts the clients of a pipeline.
func SelectMachine(pipeline, machineCount int) int { return pipeline % machineCount }
