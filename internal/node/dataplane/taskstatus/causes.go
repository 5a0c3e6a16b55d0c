package taskstatus

import (
	"fmt"
	"strings"

	"furrow.example/furrow/internal/node/dataplane/taskstatus/taskstatuspb"
)

// Nodes of protocol version 3 send no Cause, and find it in these parts of a reason, also in those of later nodes. So the
// texts must not change while such nodes can be members.
const (
	logPhasePrefix      = "the log is in phase "
	undoneChangeSuffix  = "if a forced recovery has undone updates, repeat them, because other ones would stop the task for good"
	permanentLossSuffix = "submit a new pipeline"
	keyedStatePart      = "but the task has keyed state"
	snapshotStatePart   = "but the task has state from earlier code"
)

// IncompleteImportReason is the reason of a task that is Failed until an import succeeds.
const IncompleteImportReason = "an import of its state is incomplete; if it has ended, pause the pipeline and repeat `furrow state import`"

// DecodeCause returns the cause of a reported status. It is the only code that reads a reason.
func DecodeCause(reported Cause, reason string) Cause {
	switch {
	case reported != taskstatuspb.Cause_CAUSE_UNSPECIFIED:
		return reported
	case strings.HasPrefix(reason, logPhasePrefix):
		return CauseLogNotOpen
	case strings.HasSuffix(reason, undoneChangeSuffix):
		return CauseUndoneChange
	case strings.HasSuffix(reason, permanentLossSuffix):
		return CausePermanentLoss
	case reason == IncompleteImportReason:
		return CauseIncompleteImport
	case strings.Contains(reason, keyedStatePart):
		return CauseKeyedState
	case strings.Contains(reason, snapshotStatePart):
		return CauseSnapshotState
	}
	return CauseOther
}

// DescribeUnopenedLog returns the condition of a task whose log is in phase, or has yet to be read.
func DescribeUnopenedLog(phase string) Condition {
	return Condition{State: Recovering, Cause: CauseLogNotOpen, Reason: logPhasePrefix + phase}
}

// DescribeUndoneChange returns the condition of a task that has logged change, which its owner does not know.
func DescribeUndoneChange(change string) Condition {
	return Condition{State: Recovering, Cause: CauseUndoneChange, Reason: change + ", but its owner has yet to receive that revision; " + undoneChangeSuffix}
}

// DescribePermanentLoss returns the condition of a task that no node can resume.
func DescribePermanentLoss(explanation string) Condition {
	return Condition{State: DataUnavailable, Cause: CausePermanentLoss, Reason: explanation + "; " + permanentLossSuffix}
}

// DescribeIncompleteImport returns the condition of a task that waits for an import of its state.
func DescribeIncompleteImport() Condition {
	return Condition{State: Failed, Cause: CauseIncompleteImport, Reason: IncompleteImportReason}
}

// DescribeUnusedKeyedState returns the condition of a task with keyed state, whose code of revision is not keyed.
func DescribeUnusedKeyedState(revision uint64) Condition {
	return Condition{State: Failed, Cause: CauseKeyedState, Reason: fmt.Sprintf("the code of revision %d is not keyed, %s; the state is kept: "+
		"update the pipeline with keyed code to resume, or submit a new pipeline to run without it", revision, keyedStatePart)}
}

// DescribeUnusedSnapshot returns the condition of a task with the state of stateful code, whose code of revision is of kind.
func DescribeUnusedSnapshot(revision uint64, kind string) Condition {
	return Condition{State: Failed, Cause: CauseSnapshotState, Reason: fmt.Sprintf("the code of revision %d is %s, %s; the state is kept: "+
		"update the pipeline with stateful code to resume, or submit a new pipeline to run without it", revision, kind, snapshotStatePart)}
}
