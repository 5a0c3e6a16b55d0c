// Package taskstatus defines what the owner of a task reports about it.
package taskstatus

import (
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/taskstatus/taskstatuspb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// State is the coarse state of a task. Its values are part of the API.
type State string

// The values of State.
const (
	Recovering      State = "recovering"
	Running         State = "running"
	Paused          State = "paused"
	Waiting         State = "waiting"
	Blocked         State = "blocked"
	DataUnavailable State = "data_unavailable"
	Failed          State = "failed"
	ReplayDiverged  State = "replay_diverged"
	Unplaced        State = "unplaced"
	// Ended is the state of a per-node task whose node accepts no further input for it.
	Ended State = "ended"
)

// IsAwaitingRecovery reports whether a task in s may resume by itself. Restarted replicas are unavailable for some seconds.
func (s State) IsAwaitingRecovery() bool { return s == Recovering || s == DataUnavailable }

// Cause is what code may decide by. It must never read a reason, which is text for users.
type Cause = taskstatuspb.Cause

// The values of Cause, which taskstatus.proto describes.
const (
	CauseOther            = taskstatuspb.Cause_CAUSE_OTHER
	CauseLogNotOpen       = taskstatuspb.Cause_CAUSE_LOG_NOT_OPEN
	CauseUndoneChange     = taskstatuspb.Cause_CAUSE_UNDONE_CHANGE
	CausePermanentLoss    = taskstatuspb.Cause_CAUSE_PERMANENT_LOSS
	CauseIncompleteImport = taskstatuspb.Cause_CAUSE_INCOMPLETE_IMPORT
	CauseKeyedState       = taskstatuspb.Cause_CAUSE_KEYED_STATE
	CauseSnapshotState    = taskstatuspb.Cause_CAUSE_SNAPSHOT_STATE
)

// Condition is a State with its explanation.
type Condition struct {
	State State
	Cause Cause
	// Reason says why State is not Running.
	Reason string
}

// NewCondition returns a Condition with CauseOther.
func NewCondition(state State, reason string) Condition {
	return Condition{State: state, Cause: CauseOther, Reason: reason}
}

// CodeRevisions tells which kind of code a task has run.
type CodeRevisions struct {
	// StatelessRevision is the last revision of the pipeline at which the task ran without state in this epoch, or 0.
	StatelessRevision uint64
	// KeyedRevision is the last one at which it ran with only keyed state, or 0.
	KeyedRevision uint64
	// StatefulRevision is the last one at which it ran stateful code, or 0.
	StatefulRevision uint64
}

// The values of furrowv1.TaskStatus.Kind.
const (
	KindStateless = "stateless"
	KindKeyed     = "keyed"
	KindStateful  = "stateful"
)

// FindKind returns the kind of the code that the task has run at revision, or "".
func (c CodeRevisions) FindKind(revision uint64) string {
	switch revision {
	case c.KeyedRevision:
		return KindKeyed
	case c.StatefulRevision:
		return KindStateful
	case c.StatelessRevision:
		return KindStateless
	}
	return ""
}

// Status describes a task that this node owns.
type Status struct {
	Task  ident.TaskID
	Epoch uint64
	Condition
	// Replicas names the nodes that store new entries, owner first.
	Replicas          []string
	IsUnderReplicated bool
	// InputCount and OutputCount count the logged messages of all epochs. BacklogCount counts the inputs whose steps are not logged.
	InputCount, OutputCount, BacklogCount uint64
	// HasCounts is false, and InputCount and OutputCount are zero, until the log has been read.
	HasCounts     bool
	RetainedBytes int64
	// AcquisitionTime is when this epoch started on this node. After a claim, that precedes the assignment.
	AcquisitionTime time.Duration
	// RecoveryTime is how long this epoch took to become able to commit new steps, or zero until it has.
	RecoveryTime time.Duration
	CodeRevisions
	// CallTime is how long the present call of the task's code has run, or zero between calls.
	CallTime time.Duration
	// DeadLetterCount, TimerCount and Consumers are set if HasCounts.
	DeadLetterCount, TimerCount uint64
	Consumers                   []Consumer
	// ExpiredCount counts the inputs that were skipped because of the stage's ttl.
	ExpiredCount uint64
	// Watermark is nil unless the task is a window or a join.
	Watermark *furrowv1.WatermarkStatus
	// BlockingConsumer is set if the task is Blocked because that consumer's messages fill a disk.
	BlockingConsumer *Consumer
	// IsBlockedByTask means that the task is Blocked because the inputs of a downstream task fill a disk.
	IsBlockedByTask bool
}
