package runner

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// ownedTask is one epoch of one task on this node. It implements replog.Observer.
type ownedTask struct {
	*dependencies
	id ident.TaskID
	// epoch is that of the assignment. The log may create its entries in a lower one.
	epoch    uint64
	pipeline *controlstate.Pipeline
	// minRevision is the MinRevision of the task's record, or the higher one that this owner is about to propose.
	minRevision uint64
	// previousBallot is the GetPreviousBaseBallot of the task's record.
	previousBallot uint64

	log *replog.Log
	// writer, router, keyed, compactor, checkpointer and timerClock are nil until the adopted log has been read.
	writer       *steplog.Writer
	router       *router
	keyed        *keyedStore
	compactor    *compactor
	checkpointer *checkpointer
	timerClock   *timerClock
	inbox        *proxy.Inbox
	outbox       *proxy.Outbox
	requests     *requestServer
	supervisor   *supervisor
	throttle     *throttle
	token        *fencingToken
	isolation    *handlerIsolation
	// openedCursors holds the consumers that have subscribed in this epoch, and so read this log and not a discarded one.
	openedCursors map[cursorName]bool
	// export and stateImport are the latest transfers of state, if any.
	export      *stateExport
	stateImport *stateImport

	// localHistory is the history of the entries that this node knew to be committed before the adoption.
	localHistory *steplog.History
	// directory is loaded before the writer exists, starting from what a standby has loaded.
	directory  *keyedstate.Directory
	cancelLoad func()
	// onAssigned, if not nil, continues a recovery that waits for the assignment.
	onAssigned   func()
	advanceAlarm *platform.Alarm

	acquisitionTime, recoveryTime time.Duration

	// isAssigned is false while the task runs on a claim. isAcquired means that it is assigned or its log is open.
	isAssigned, isAcquired, isLogOpen, hasCommittedOutput, isClosed bool
}

// startTask takes over a task. The failover of the log takes at least two round trips, so everything else starts
// at once and runs beside it: neighbors are contacted, the instance starts, and the local entries are replayed.
func startTask(shared *dependencies, record *controlstate.Task, pipeline *controlstate.Pipeline, prepared preparation) *ownedTask {
	t := &ownedTask{dependencies: shared, id: record.ID, epoch: record.Epoch, pipeline: pipeline, inbox: prepared.inbox}
	t.minRevision, t.openedCursors = record.MinRevision, map[cursorName]bool{}
	t.directory = t.directories.takeDirectory(t.id)
	t.acquisitionTime = t.env.Clock.Now()
	t.advanceAlarm = platform.NewAlarm(t.env.Clock, t.advanceTask)
	t.log = t.logs.Open(record, t)
	t.outbox = t.proxy.NewOutbox(t.id, t.epoch, t.log, t.reportDataLoss)
	if t.inbox == nil {
		t.inbox = t.proxy.NewInbox(t.id)
	}
	t.inbox.FollowLayout()
	t.inbox.Watch(t.scheduleAdvance)
	t.requests = newRequestServer(t)
	t.throttle = newThrottle(t)
	t.previousBallot, t.token, t.isolation = record.GetPreviousBaseBallot(), newFencingToken(t), &handlerIsolation{task: t}
	t.supervisor = newSupervisor(t, prepared, record.IsLogOnly)
	t.announceDownstream()
	t.loadLocalHistory(prepared.wasStandby, t.previousBallot)
	if isTakeover := record.Witnesses.Generation > 0; isTakeover {
		t.downlink.addTakeover(t.needsDownlink)
	}
	return t
}

func (t *ownedTask) confirmAssignment() {
	if !t.isAssigned {
		t.isAssigned = true
		t.acquireInputs()
		t.scheduleAdvance()
	}
}

// acquireInputs ends the deliveries to the previous owner, which could have continued until now.
func (t *ownedTask) acquireInputs() {
	if !t.isAcquired && !t.isClosed {
		t.isAcquired = true
		t.logEvent("task acquired", "pipeline", t.pipeline.Spec.Name, "stage", t.getStage().Name, "partition", t.id.Partition())
		t.inbox.Acquire(t.log.Epoch(), t.scheduleAdvance)
	}
}

// needsDownlink reports whether the task waits for its log or for a backlog of inputs.
func (t *ownedTask) needsDownlink() bool {
	return !t.isClosed && (!t.isLogOpen || t.writer == nil || t.inbox.IsReceiving())
}

// announceDownstream tells consumers to subscribe here. Their standbys may be taking over at the same time.
func (t *ownedTask) announceDownstream() {
	var nodes []string
	for _, downstream := range t.control.State().DownstreamTasks(t.id) {
		record, _ := t.control.State().Task(downstream)
		nodes = append(nodes, record.Owner.Name, record.Standby)
	}
	slices.Sort(nodes)
	for _, node := range slices.Compact(nodes) {
		if node != "" {
			t.proxy.Announce(t.id, node, platform.ServiceDelivery)
		}
	}
}

func (t *ownedTask) loadLocalHistory(wasStandby bool, previousBallot uint64) {
	if t.supervisor.isLogOnly {
		t.cancelLoad = func() {}
		return
	}
	if t.localHistory = t.supervisor.replayer.history; t.localHistory != nil {
		t.logEvent("hot standby promoted")
		t.cancelLoad = func() {}
		t.scheduleAdvance()
		return
	}
	replica := steplog.LocalReplica{Replicas: t.logs, Task: t.id}
	// Task code must not repeat inputs that its last checkpoint covers, so an outdated copy serves only to prefetch.
	canReplay := wasStandby && replica.IsCheckpointCurrent(t.logs.FindWriterEpoch(t.id, previousBallot))
	t.cancelLoad = steplog.LoadHistory(t.env.Clock, replica, replica.CommitIndex(), nil, func(history *steplog.History, err error) {
		switch {
		case err != nil || history.LastIndex == 0: // The local copy is incomplete. The adopted log will not be.
		case canReplay && history.MaxRevision <= t.pipeline.Revision:
			t.localHistory = history
			t.supervisor.provideHistory(history, false)
		default:
			t.inbox.Seek(history.FindReplayStart())
		}
	})
}

// OnAdopted reads the rest of the log.
func (t *ownedTask) OnAdopted(lastIndex uint64) {
	t.cancelLoad()
	t.cancelLoad = steplog.LoadHistory(t.env.Clock, t.log, lastIndex, t.localHistory, t.loadKeyedState)
	if t.localHistory == nil && t.inbox.HasUpstream() {
		// The history may have to come from other nodes. The inputs for its replay travel meanwhile.
		steplog.LoadCheckpointInputs(t.log, lastIndex, func(inputs steplog.InputPositions) {
			if t.writer == nil {
				t.inbox.Seek(inputs)
			}
		})
	}
	t.localHistory = nil
}

func (t *ownedTask) loadKeyedState(history *steplog.History, err error) {
	if err != nil || history.State.KeyedStartIndex() == 0 {
		t.directory.Close() // A standby may have loaded entries that were cleared since.
		t.finishRecovery(history, err)
		return
	}
	t.cancelLoad = t.directory.Load(t.env.Clock, t.log, history.State.KeyedStartIndex(), history.LastIndex, func(err error) {
		t.finishRecovery(history, err)
	})
}

func (t *ownedTask) finishRecovery(history *steplog.History, err error) {
	t.cancelLoad = func() {} // Frees the loader and its history.
	if err != nil {
		t.reportDataLoss(err)
		return
	}
	if !t.isAssigned && history.MaxRevision > t.pipeline.Revision { // The assignment will follow that update.
		t.onAssigned = func() { t.finishRecovery(history, nil) }
		return
	}
	t.writer = steplog.NewWriter(t.log, t.log.Epoch(), history, t.deliverRecord)
	t.keyed = &keyedStore{Directory: t.directory, log: t.log, writer: t.writer, onDataLoss: t.reportDataLoss}
	t.directory.OnDamage = t.handleDirectoryDamage
	t.compactor = &compactor{task: t}
	t.checkpointer = newCheckpointer(t, history.CheckpointBytes)
	t.timerClock = newTimerClock(t)
	t.outbox.Open(history.State)
	t.router = newRouter(t)
	t.releaseAfterCommit(history.CheckpointIndex, history.FindReplayStart())
	t.timerClock.convertCalendarTimers()
	t.requests.start()
	t.supervisor.provideHistory(history, true)
	if t.isLogOpen {
		t.OnCommit(t.log.CommitIndex())
	}
}

// releaseAfterCommit lets this log and the upstream logs be trimmed once the last checkpoint has committed.
func (t *ownedTask) releaseAfterCommit(checkpointIndex uint64, inputs steplog.InputPositions) {
	t.compactor.followCheckpoint(checkpointIndex)
	t.writer.AfterCommit(func() {
		t.inbox.SetCheckpointInterval(getIntervalBytes(t.checkpointer.checkpointBytes))
		t.inbox.Release(inputs, true)
	})
}

// OnCommit delivers and acknowledges what has committed.
func (t *ownedTask) OnCommit(commitIndex uint64) {
	t.isLogOpen = true
	t.acquireInputs()
	if t.writer != nil {
		t.writer.Commit(commitIndex)
		t.outbox.FinishCommit()
		t.scheduleAdvance()
	}
}

func (t *ownedTask) deliverRecord(record steplog.Record) {
	if !t.hasCommittedOutput && len(record.Step.GetOutputs()) > 0 {
		t.hasCommittedOutput = true
		t.logEvent("first output committed")
	}
	t.outbox.AddRecord(record)
}

// OnWritable resumes a task that waited for its log.
func (t *ownedTask) OnWritable() { t.scheduleAdvance() }

// OnDiskPressure makes an idle task check whether it can free space.
func (t *ownedTask) OnDiskPressure() { t.scheduleAdvance() }

// OnFenced ends the task, which has a newer owner.
func (t *ownedTask) OnFenced() { t.close() }

func (t *ownedTask) updatePipeline(pipeline *controlstate.Pipeline) {
	isNewRevision := pipeline.Revision != t.pipeline.Revision
	hasImportEnded := t.pipeline.HasIncompleteImport(t.id.StageIndex()) && !pipeline.HasIncompleteImport(t.id.StageIndex())
	t.pipeline = pipeline
	t.inbox.FollowLayout()
	t.throttle.analyzeStage()
	if t.router != nil {
		t.router.followPipeline()
	}
	if isNewRevision || hasImportEnded {
		t.supervisor.retryTask()
	}
	t.scheduleAdvance()
}

// scheduleAdvance runs advance after the events that are already queued, so that their messages share a batch.
func (t *ownedTask) scheduleAdvance() {
	if !t.isClosed {
		t.advanceAlarm.FireWithin(0)
	}
}

// advanceTask starts whatever work is possible now.
func (t *ownedTask) advanceTask() {
	if resume := t.onAssigned; resume != nil && t.isAssigned {
		t.onAssigned = nil
		resume()
	}
	if t.router != nil {
		t.router.advanceRouting()
	}
	if t.compactor != nil && !t.router.isForwarding() {
		t.compactor.advanceCompaction() // It precedes the steps, which would take the whole send window.
	}
	t.supervisor.advanceInstance()
	t.export.advanceExport()
	if t.recoveryTime == 0 && t.isLogOpen && t.supervisor.processor != nil {
		t.recoveryTime = max(time.Millisecond, t.env.Clock.Now()-t.acquisitionTime)
	}
	if t.checkpointer != nil {
		t.checkpointer.appendChunks()
	}
}

func (t *ownedTask) reportDataLoss(err error) {
	t.supervisor.haltTask(StateDataUnavailable, err.Error())
}

// handleDirectoryDamage discards the running steps. The next epoch builds another directory from the log.
func (t *ownedTask) handleDirectoryDamage() {
	t.logEvent("keyed directory damaged")
	t.supervisor.haltTask(StateRecovering, "the directory of keyed state is damaged on disk, and will be rebuilt")
	t.log.EndEpoch()
}

func (t *ownedTask) close() {
	if t.isClosed {
		return
	}
	t.isClosed = true
	t.advanceAlarm.Stop()
	t.cancelLoad()
	t.throttle.stop()
	t.export.close(newTransferError(t))
	if t.timerClock != nil {
		t.timerClock.alarm.Stop()
		t.router.releaseAlarm.Stop()
		t.router.deferralAlarm.Stop()
		t.checkpointer.unsent.discard()
	}
	t.supervisor.stop()
	t.inbox.Close()
	t.outbox.Close()
	t.log.Close()
	t.directory.Close()
}

func (t *ownedTask) getStage() *furrowv1.StageSpec { return t.pipeline.Spec.Stages[t.id.StageIndex()] }

func (t *ownedTask) logEvent(event string, attributes ...any) {
	t.env.Logger.Info(event, append([]any{"task", t.id.String(), "epoch", t.epoch}, attributes...)...)
}
