package runner

import (
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
)

// recoveringTask reads the log of a task, and then replaces itself with a runningTask.
type recoveringTask struct {
	*ownedTask
	// previousBallot is the GetPreviousBaseBallot of the task's record.
	previousBallot uint64
	// localHistory is the history of the entries that this node knew to be committed before the adoption.
	localHistory *steplog.History
	// deferredHistory, if not nil, is the whole history. It has a revision that only the assignment will bring.
	deferredHistory *steplog.History
	cancelLoad      func()
}

func (t *recoveringTask) loadLocalHistory(wasStandby bool) {
	if t.localHistory = t.supervisor.GetHistory(); t.localHistory != nil {
		t.LogEvent("hot standby promoted")
		t.ScheduleAdvance()
		return
	}
	replica := steplog.LocalReplica{Replicas: t.node.logs, Task: t.ID}
	// Task code must not repeat inputs that its last checkpoint covers, so an outdated copy serves only to prefetch.
	canReplay := wasStandby && replica.IsCheckpointCurrent(t.node.logs.FindWriterEpoch(t.ID, t.previousBallot))
	t.cancelLoad = steplog.LoadHistory(t.Clock, replica, replica.CommitIndex(), nil, func(history *steplog.History, err error) {
		switch {
		case err != nil || history.LastIndex == 0: // The local copy is incomplete. The adopted log will not be.
		case canReplay && history.MaxRevision <= t.Pipeline.Revision:
			t.localHistory = history
			t.supervisor.ProvideLocalHistory(history)
		default:
			t.inbox.Seek(history.FindReplayStart())
		}
	})
}

func (t *recoveringTask) loadAdoptedHistory(lastIndex uint64) {
	t.cancelLoad()
	t.cancelLoad = steplog.LoadHistory(t.Clock, t.log, lastIndex, t.localHistory, t.loadKeyedState)
	if t.localHistory == nil && t.inbox.HasUpstream() {
		// The history may have to come from other nodes. The inputs for its replay travel meanwhile.
		steplog.LoadCheckpointInputs(t.log, lastIndex, func(inputs steplog.InputPositions) {
			if t.phase == t {
				t.inbox.Seek(inputs)
			}
		})
	}
	t.localHistory = nil
}

func (t *recoveringTask) loadKeyedState(history *steplog.History, err error) {
	if err != nil || history.State.KeyedStartIndex() == 0 {
		t.directory.Close() // A standby may have loaded entries that were cleared since.
		t.finishRecovery(history, err)
		return
	}
	t.cancelLoad = t.directory.Load(t.Clock, t.log, history.State.KeyedStartIndex(), history.LastIndex, func(err error) {
		t.finishRecovery(history, err)
	})
}

func (t *recoveringTask) finishRecovery(history *steplog.History, err error) {
	t.cancelLoad, t.deferredHistory = func() {}, nil // Frees the loader and its history.
	switch {
	case err != nil:
		t.supervisor.ReportDataLoss(err)
	case !t.isAssigned && history.MaxRevision > t.Pipeline.Revision:
		t.deferredHistory = history
	default:
		running := newRunningTask(t.ownedTask, history)
		t.phase = running
		running.start(history, t.previousBallot)
	}
}

func (t *recoveringTask) advance() {
	if t.deferredHistory != nil && t.isAssigned {
		t.finishRecovery(t.deferredHistory, nil)
		t.phase.advance()
		return
	}
	t.supervisor.AdvanceLocalReplay()
}

func (*recoveringTask) handleCommit(uint64)          {}
func (*recoveringTask) followPipeline()              {}
func (*recoveringTask) findInputLoss() error         { return nil }
func (*recoveringTask) addStatus(*taskstatus.Status) {}
func (t *recoveringTask) close()                     { t.cancelLoad() }

func (*recoveringTask) describeProgress(log replog.Status) taskstatus.Condition {
	return taskstatus.DescribeUnopenedLog(log.Phase)
}
