package egress

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/taskenv"
)

// AdvanceRelease has an ended task deleted once every reader and consumer has durably consumed all its outputs.
func (t *CursorTable) AdvanceRelease() {
	if !t.HasEnded() || !t.isInheritanceComplete || t.isCheckingRelease {
		return
	}
	isConsumed := t.areOutputsAcknowledged()
	t.isCheckingRelease = true
	t.Appender.AfterCommit(func() {
		if t.Outbox.HasUnreleasedTaskEdge() {
			t.isCheckingRelease = false
			t.releaseAlarm.FireWithin(taskenv.RetryInterval)
		} else if t.isCheckingRelease = isConsumed; isConsumed {
			t.releaseTask()
		}
	})
}

func (t *CursorTable) releaseTask() {
	state := t.Appender.State()
	t.isReleased = true
	for _, cursor := range listConsumerCursors(state) {
		t.reportIfOrphaned(cursor, false)
	}
	t.Env.LogEvent("task released")
	t.QueueOperation(controlstate.ReleaseTask{
		Task: t.Env.ID, ResultCount: state.Output(steplog.ResultEdge).Sequence, DeadLetterCount: state.Output(steplog.DeadLetterEdge).Sequence,
	})
}

func (t *CursorTable) areOutputsAcknowledged() bool {
	state := t.Appender.State()
	isAcknowledged := func(edge steplog.Edge) bool { return state.Acknowledged(edge).Sequence >= state.Output(edge).Sequence }
	return isAcknowledged(steplog.ResultEdge) && isAcknowledged(steplog.DeadLetterEdge)
}

// needsOrphanReport reports whether this owner has released the task, or an earlier one may have, and the consumer of cursor is orphaned.
func (t *CursorTable) needsOrphanReport(cursor steplog.Cursor) bool {
	endVersion := t.Env.GetStageLayout().EndVersion
	return (t.isReleased || endVersion != 0 && t.adoptedVersion >= endVersion) && t.Env.Graph.IsOrphaned(t.Env.ID.StageIndex(), encodeConsumer(cursor))
}

// reportIfOrphaned copies a cursor of a released task, or its deletion, to the pipeline's record.
func (t *CursorTable) reportIfOrphaned(cursor steplog.Cursor, isDeleted bool) {
	if t.needsOrphanReport(cursor) {
		t.QueueOperation(controlstate.SetOrphanedConsumer{Task: t.Env.ID, Consumer: encodeConsumer(cursor), IsDeleted: isDeleted})
	}
}

// isOrphanReportLate reports whether the report of a new cursor would follow an uncommitted release, which may delete the stage.
// If the stage outlasts that release, a later partition either reports the consumer before its own release, or refuses it.
func (t *CursorTable) isOrphanReportLate(cursor steplog.Cursor) bool {
	return t.needsOrphanReport(cursor) && !slices.Contains(t.Env.GetStageLayout().ReleasedPartitions, uint32(t.Env.ID.Partition()))
}
