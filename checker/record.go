package checker

import "time"

// Record is one entry of a history.
type Record struct {
	// Time counts from the start of the run.
	Time time.Duration
	// Node is the node on which the event happened. It is empty for the events of clients.
	Node string
	// Event is a pointer to one of the event types in this file. The checker ignores all other values.
	Event any
}

// Message describes a key and payload as their sender wrote them, or as a reader found them.
type Message struct {
	Sender EndpointID
	// Sequence counts the sender's messages from 1. A task keeps the count in its state; a keyed one counts per instance.
	Sequence uint64
	// Epoch is that of the task instance that computed the message, or 0 for a published message.
	Epoch uint64
	// Digest is the hash of the key and the payload.
	Digest uint64
	// KeyHash modulo a stage's parallelism is the partition that must receive the message.
	KeyHash uint64
	Size    int
	// ScheduledAt is the scheduled publish time of the message from which this one derives.
	ScheduledAt time.Duration
	// IsSampled means that every node that fsyncs the payload records Synced.
	IsSampled bool
	// IsProbe means that the message yields exactly one output at each stage.
	IsProbe bool
	// IsDamaged means that Digest differs from the one that the sender embedded. All other fields are then invalid.
	IsDamaged bool
}

// Published is recorded before a producer passes Message to the client library.
type Published struct {
	Message Message
	// YieldsResult means that at least one result will derive from Message.
	YieldsResult bool
}

// Acknowledged is recorded when the client library reports a published message as durable.
type Acknowledged struct{ Message Message }

// Spooled is recorded when the client library reports a published message as fsynced on the producer's own node.
type Spooled struct{ Message Message }

// SpoolDestroyed is recorded by a producer when, by the fault log, the disk of its node was rolled back, corrupted or lost.
type SpoolDestroyed struct {
	Producer   EndpointID
	Node       string
	IsNodeGone bool
}

// SpoolReported is recorded when a node tells its operator that spooled messages are held or may be lost.
type SpoolReported struct{ Detail string }

// ProducerStopped is recorded at the end of a producer's schedule. Only probes are published afterwards.
type ProducerStopped struct {
	Producer EndpointID
	// UnpublishedCount is the number of scheduled messages that were still waiting behind a blocked publish.
	UnpublishedCount int
}

// ClientFailed is recorded when the client library gives up on a producer or a consumer.
type ClientFailed struct {
	Pipeline       int
	Client, Detail string
	// IsExplicit means that the cluster has answered that its log contradicts what the client was told earlier.
	IsExplicit bool
}

// Delivered is recorded when a consumer receives a result.
type Delivered struct {
	Pipeline int
	Message  Message
}

// Position is the state of a task: the number of inputs that it has processed, and the hash chain over them.
type Position struct{ Step, Chain uint64 }

// Stepped is recorded when a task instance has processed an input, before its outputs can leave the node.
// The Record's Time is the end of the step.
type Stepped struct {
	Task EndpointID
	// Instance is a random id of the task instance.
	Instance uint64
	Epoch    uint64
	// Ballot is the part of Epoch that the instances of one owner share. It is 0 only in replay.
	Ballot   uint64
	IsReplay bool
	Input    Message
	// Elapsed is the time since the instance received Input.
	Elapsed time.Duration
	// Position is the state after the step, and PreviousChain the hash chain before it.
	Position      Position
	PreviousChain uint64
	// Outputs is empty in replay.
	Outputs []Message
	// Entry is zero unless the step of a keyed task has rewritten one. Position then counts only this instance's steps.
	Entry EntryAccess
}

// EntryAccess describes how a step has read and rewritten one entry of keyed state.
type EntryAccess struct {
	// ID is unique within the task. WrittenVersion is a hash of ReadVersion and the step's input.
	ID, ReadVersion, WrittenVersion uint64
}

const (
	// InitialVersion is that of an entry that no step has rewritten.
	InitialVersion uint64 = iota
	// InvalidVersion means that the entry was missing, or had a value that no step has written.
	InvalidVersion
)

// Snapshotted is recorded when a task instance has written its state.
type Snapshotted struct {
	Task     EndpointID
	Instance uint64
	Step     uint64
}

// Restored is recorded when a task instance has read a snapshot.
type Restored struct {
	Task     EndpointID
	Instance uint64
	Step     uint64
	// IsDamaged means that no instance of this task wrote those bytes.
	IsDamaged bool
}

// Closed is recorded when a task instance ends.
type Closed struct{ Instance uint64 }

// Synced is recorded when the fsync that covers a sampled payload completes, before the node learns of it.
type Synced struct{ Digest uint64 }

// Faulted is recorded before a fault is injected into a node or removed from it.
type Faulted struct {
	// IsDiskAltered means that the node returns with a stale, empty or corrupt disk.
	IsDiskAltered bool
}

// Exited is recorded when a node's process has ended.
type Exited struct {
	IsInjected bool
	Detail     string
}

// DiskUsed is the largest size that a node's data directory has had.
type DiskUsed struct{ Bytes, LimitBytes int64 }

// Outcome is the answer to a submission.
type Outcome string

// The outcomes of a submission.
const (
	OutcomeAccepted Outcome = "accepted"
	// OutcomeRefused is the explicit error after which the submission must never take effect.
	OutcomeRefused Outcome = "refused"
	// OutcomeUnknown is the explicit error after which the submission may take effect.
	OutcomeUnknown Outcome = "unknown"
	// OutcomeNoAnswer is a timeout or any other error.
	OutcomeNoAnswer Outcome = "no_answer"
)

// Submitted is recorded when a probe submission through the Record's Node has ended.
type Submitted struct {
	Pipeline string
	Outcome  Outcome
	Detail   string
	Elapsed  time.Duration
	// LackedQuorum means that, by the fault log, the node was up but could not reach a quorum at any time in Elapsed.
	LackedQuorum bool
}

// Listed is recorded with the names of the pipelines that exist, after the last Submitted.
type Listed struct{ Pipelines []string }

// Unaffected names the pipelines that must keep delivering although there is no quorum. It replaces the earlier set.
type Unaffected struct{ Pipelines []int }

// DataDestroyed is recorded when, by the fault log, Nodes were all replicas of a part of the log of Task, and their
// disks were lost, rolled back or corrupted within one repair time.
type DataDestroyed struct {
	Task  EndpointID
	Nodes []string
}

// QuorumDestroyed is recorded when all faults have ended if, by the fault log, the disks of the voters Nodes were lost,
// rolled back or corrupted, and the other voters are no majority.
type QuorumDestroyed struct{ Nodes []string }

// TaskStopped is recorded at the end of delivery for each task that is not running.
type TaskStopped struct {
	Task   EndpointID
	Detail string
	// IsDataUnavailable means that the task's status tells its user that data is missing.
	IsDataUnavailable bool
}

// ControlStalled is recorded at the end of delivery if, although the quorum was not destroyed, the cluster accepts no
// submission or has not admitted a node.
type ControlStalled struct{ Detail string }

// DeadlinePassed is recorded at the time by which every message must be delivered. The history may go on, so that
// messages that are late can be told from those that are lost.
type DeadlinePassed struct{}
