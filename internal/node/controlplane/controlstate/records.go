// Package controlstate is the replicated state machine of the control plane: the records of nodes, pipelines and
// tasks, and the operations that change them.
//
// Consensus orders two requests only if their conflict keys overlap; all others execute in different orders on
// different nodes. An operation may therefore depend only on the records that its keys name, and the state holds no
// global counter. The configuration changes only at a barrier, which is ordered against everything.
package controlstate

import (
	"cmp"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// NodeStatus is a node's standing in the cluster. A removed node has no record.
type NodeStatus uint8

const (
	// NodeUp may be given any role.
	NodeUp NodeStatus = iota
	// NodeDraining is running, and gives up its roles.
	NodeDraining
	// NodeDown was declared failed. If it is running, it joins again.
	NodeDown
	// NodeDegraded is running, but is much slower than its peers or about to stop. It keeps only the roles that no other
	// node can take.
	NodeDegraded
)

func (s NodeStatus) String() string {
	return [...]string{NodeUp: "up", NodeDraining: "draining", NodeDown: "down", NodeDegraded: "degraded"}[s]
}

// Node is the immutable record of a member.
type Node struct {
	Member      ident.Member
	Address     string
	APIAddress  string
	Zone        string
	Labels      map[string]string
	CPU         float64
	MemoryBytes int64
	DiskLimit   int64
	Handlers    []string
	// MeasuredCell is "" unless the node is outside the cell of its zone. See GetCell.
	MeasuredCell string
	// Architecture is the node's runtime.GOARCH, or "" below protocol version 4.
	Architecture string
	// Release is the version of the node's binary, or "" at FirstProtocolVersion.
	Release string
	// OtherProtocolVersion is 0 for CurrentProtocolVersion. See ProtocolVersion.
	OtherProtocolVersion uint32
	Status               NodeStatus
	// IsStopping means that the node became NodeDegraded at its own request, before a clean stop. Only reports use it.
	IsStopping bool
	// WasDraining means that the node is Down, and was NodeDraining before. It is false below DrainRetentionProtocolVersion.
	WasDraining bool
	// JoinCount counts the joins under this name since the record was created. It keeps a delayed MarkDown from
	// affecting a later join of the same incarnation.
	JoinCount uint64
	// Version counts the changes of this record.
	Version uint64
}

// Pipeline is the immutable record of a submitted pipeline.
type Pipeline struct {
	ID ident.PipelineID
	// Spec has every stage that the pipeline has ever had. spec.GetDefinition omits the retired ones.
	Spec *furrowv1.PipelineSpec
	// Layout is nil until an update changes the graph. See GetGraph.
	Layout *controlstatepb.Layout
	// Imports holds the last import of state into each task that has had one.
	Imports []*controlstatepb.StateImport
	// ConsumerDeletions holds the latest ones, oldest first. See consumer_deletions.go.
	ConsumerDeletions []*controlstatepb.ConsumerDeletion
	// Revision starts at 1 and is raised by UpdatePipeline.
	Revision uint64
	// CodeRevisions holds, for each stage, the revision since which it has had its code. If empty, that is Revision.
	CodeRevisions []uint64
	// RetiredCode holds the earlier code that some task could still need at the last update. See retired_code.go.
	RetiredCode []*controlstatepb.StageCode
	IsPaused    bool
	// Home is the cell in which the tasks should run, or "" if none is known. See FindHome.
	Home string
	// Version counts the changes of this record.
	Version uint64
}

// WitnessSet names the nodes that store the manifest of a task's log.
type WitnessSet struct {
	// Generation is 0 until the log has been created.
	Generation uint64
	// Members is shared between records.
	Members []ident.Member
}

// Task is the immutable record of one partition of a stage.
type Task struct {
	ID ident.TaskID
	// Owner is zero until the task is first placed.
	Owner ident.Member
	// Epoch is the fencing token: 0 until the first Assign, and raised by each. Its high 32 bits are the cluster
	// generation at that Assign.
	Epoch   uint64
	Standby string
	// SecondStandby, if not "", is the other follower. It succeeds Standby, and prepares only when both that and the
	// owner are suspected.
	SecondStandby string
	Witnesses     WitnessSet
	// Recovery is the last report of an owner. It is nil for a task with little state.
	Recovery *Recovery
	// KiBPerSecond is the rate at which the task's log grows, as its owner last reported it. See Load.
	KiBPerSecond uint32
	// MoveID identifies the planned move that chose Standby. It is 0 if none did.
	MoveID uint32
	// HasClaims means that Epoch and the witness generation follow BallotRange. It is never reset.
	HasClaims bool
	// IsLogOnly means that no node met the task's requirements at its last Assign. Owner then repairs and serves the log,
	// but launches no code. Its cpu and memory stay reserved on FormerOwner.
	IsLogOnly bool
	// FormerOwner names the last owner that could run the task. It is "" unless IsLogOnly.
	FormerOwner string
	// MinRevision is the lowest revision of the pipeline whose code may run or replay a step of this task.
	MinRevision uint64
	// Version counts the changes of this record.
	Version uint64
}

// The bounds of Task.Load.
const (
	// MinLoad is the load of an idle or unmeasured task. It covers the costs that do not depend on the rate.
	MinLoad = 16
	// MaxLoad is the load of a task that deserves a node of its own.
	MaxLoad = 32 * MinLoad
)

// Load returns the task's weight for placement, in KiB per second.
func (t *Task) Load() int { return int(min(max(t.KiBPerSecond, MinLoad), MaxLoad)) }

// Change names the records that were created, changed or deleted, sorted and without duplicates.
type Change struct {
	Nodes     []string
	Pipelines []ident.PipelineID
	Tasks     []ident.TaskID
	Secrets   []string
	// Tokens holds the ids of revoked API tokens.
	Tokens []string
	// Voters is set when the configuration epoch changed, even if the voters stayed the same.
	Voters bool
}

// IsEmpty reports whether nothing changed.
func (c Change) IsEmpty() bool {
	return len(c.Nodes) == 0 && len(c.Pipelines) == 0 && len(c.Tasks) == 0 && len(c.Secrets) == 0 && len(c.Tokens) == 0 && !c.Voters
}

func sortUnique[T cmp.Ordered](values []T) []T {
	slices.Sort(values)
	return slices.Compact(values)
}
