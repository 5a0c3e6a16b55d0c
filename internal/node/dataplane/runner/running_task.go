package runner

import (
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/admission"
	"furrow.example/furrow/internal/node/dataplane/egress"
	"furrow.example/furrow/internal/node/dataplane/ingress"
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/request"
	"furrow.example/furrow/internal/node/dataplane/rescale"
	"furrow.example/furrow/internal/node/dataplane/retention"
	"furrow.example/furrow/internal/node/dataplane/statetransfer"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/stepper"
	"furrow.example/furrow/internal/node/dataplane/supervisor"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
)

// maxFullLogEntries is the length of a log beyond which a full disk refuses to open producers.
const maxFullLogEntries = 4096

// runningTask is a task whose log has been read. It connects its parts, none of which is nil, and orders their work.
type runningTask struct {
	*ownedTask
	appender  *steplog.Appender
	keyed     *keyedstate.Store
	router    *rescale.Router
	producers *ingress.ProducerTable
	cursors   *egress.CursorTable
	retention *retention.Controller
	throttle  *admission.Throttle
	steps     *stepper.Stepper
	code      *supervisor.Running
	transfers *statetransfer.Service

	recoveryTime                       time.Duration
	hasCommittedOutput, hasReportedEnd bool
}

func newRunningTask(owned *ownedTask, history *steplog.History) *runningTask {
	t := &runningTask{ownedTask: owned}
	env, reportDataLoss, queueOperation := t.Env, t.supervisor.ReportDataLoss, t.node.operations.queueOperation
	t.appender = steplog.NewAppender(t.Clock, t.log, history, t.deliverRecord)
	t.appender.HasProtocol4 = func() bool { return t.Control.State().HasProtocol4() }
	t.appender.GetMaxTTL, t.outbox.ReadAgeClock = func() time.Duration { return t.MaxTTL }, t.appender.ReadAgeClock
	t.keyed = keyedstate.NewStore(t.directory, t.log, t.appender, reportDataLoss)
	t.router = rescale.NewRouter(rescale.Config{Env: env, Appender: t.appender, SetReadable: t.inbox.SetReadable})
	t.producers = ingress.NewProducerTable(ingress.Config{
		Env: env, Appender: t.appender, HasUpstream: t.inbox.HasUpstream, CheckSpace: t.checkProducerSpace, ReportDataLoss: reportDataLoss, Log: t.log,
		CheckPayloadSize: func(payloadBytes int64) error { return t.throttle.CheckPayloadSize(payloadBytes) },
		MayLogInput:      func(payloadBytes int64) bool { return t.code.LogsInputs() && t.throttle.HasAmpleSpace(payloadBytes) },
	})
	t.cursors = egress.NewCursorTable(egress.Config{
		Env: env, Appender: t.appender, Outbox: t.outbox, HasEnded: t.router.HasEnded, QueueOperation: queueOperation,
	})
	t.retention = retention.NewController(retention.Config{
		Env: env, Appender: t.appender, Keyed: t.keyed, Log: t.log, Inbox: t.inbox, Outbox: t.outbox,
		IsBlocked: func() bool { return t.throttle.IsBlocked() }, ReportDataLoss: reportDataLoss, ReportCheckpointError: t.supervisor.HandleCheckpointError,
	}, history.CheckpointBytes)
	t.throttle = admission.NewThrottle(admission.Config{
		Env: env, Log: t.log, Retention: t.retention, Keyed: t.keyed, Outbox: t.outbox,
		FreesInput: func() bool { return t.inbox.HasUpstream() || t.producers.HasSpooledMessage() },
	})
	t.steps = stepper.New(stepper.Config{
		Env: env, Appender: t.appender, Log: t.log, Inbox: t.inbox, Publishes: t.producers, Keyed: t.keyed,
		Router: t.router, Retention: t.retention, Throttle: t.throttle, OnDeadLetter: func() { t.cursors.ReleaseEdge(steplog.DeadLetterEdge) },
		ReadFleetTime: t.node.ReadFleetTime,
	})
	t.code = supervisor.NewRunning(t.supervisor, supervisor.RunningConfig{
		Appender: t.appender, Log: t.log, Router: t.router, Stepper: t.steps, ReleaseCode: t.releaseCode,
		HasUnsentChunks: t.retention.HasUnsentChunks, CountKeyedBytes: t.keyed.CountLiveBytes, AwaitsImport: func() bool { return t.transfers.AwaitsImport() },
	})
	t.transfers = statetransfer.NewService(statetransfer.Config{
		Env: env, Appender: t.appender, Keyed: t.keyed, Pages: t.node.pages, Retention: t.retention, Log: t.log, Code: t.code,
		SuspendTrim: t.outbox.SuspendTrim, AwaitsMovedState: t.router.AwaitsMovedState, OnImportedPage: t.steps.Watermarks.LoadClosedTimes,
	})
	return t
}

// start follows a takeover from the owner of previousBallot.
func (t *runningTask) start(history *steplog.History, previousBallot uint64) {
	t.directory.OnDamage = t.handleDirectoryDamage
	t.outbox.Open(history.State)
	t.followPipeline()
	t.retention.ReleaseAfterCommit(history.CheckpointIndex, history.FindReplayStart())
	if mayHaveProtocolVersion1 := previousBallot < controlstate.BallotRange; mayHaveProtocolVersion1 {
		if step := history.State.ConvertCalendarTimers(t.ID, t.Clock.WallTime()); step != nil {
			t.appender.Append(&steplogpb.Record{Step: step})
		}
	}
	t.cursors.ReleaseEdge(steplog.ResultEdge)
	t.cursors.ReleaseEdge(steplog.DeadLetterEdge)
	t.requests.Start(t.appender, t.executeCall)
	t.code.ProvideHistory(history)
	if t.IsLogOpen {
		t.OnCommit(t.log.CommitIndex())
	}
}

func (t *runningTask) advance() {
	t.cursors.AdvanceInheritance()
	if !t.code.HasLostData() && !t.code.IsWithinBatch() {
		t.advanceRouting() // It precedes each batch, so that no step runs at an outdated version.
	}
	if !t.IsForwarding() {
		t.retention.AdvanceCompaction() // It precedes the steps, which would take the whole send window.
	}
	t.steps.ObserveQueue(t.inbox.CountBacklog() + t.producers.CountUntaken())
	t.code.Advance()
	t.transfers.AdvanceExport()
	if t.recoveryTime == 0 && t.IsLogOpen && t.code.IsProcessing() {
		t.recoveryTime = max(time.Millisecond, t.Clock.Now()-t.acquisitionTime)
	}
	t.retention.AppendChunks()
	t.producers.AdvanceUploads()
}

func (t *runningTask) advanceRouting() {
	if version, found := t.router.FindNextVersion(); found {
		t.cursors.PrepareSwitch()
		t.router.SwitchVersion(version)
		t.followEnd()
		t.announceDownstream()
		if t.router.HasEnded() {
			t.LogEvent("task ended")
		}
	}
	t.router.MarkStateEnd()
	t.cursors.AdvanceRelease()
}

func (t *runningTask) followPipeline() {
	t.throttle.FollowPipeline()
	t.cursors.FollowPipeline()
	if t.router.HasReplacedChange() {
		t.outbox.StopTaskEdges()
		t.code.HaltTask(taskstatus.DescribePermanentLoss(t.router.DescribeLoggedChange() + ", but other updates have replaced those that a forced recovery has undone"))
	}
	t.outbox.ReleaseDeletedConsumers()
	t.router.FollowPipeline()
	t.followEnd()
}

// followEnd tells clients, upstream tasks and the control plane what has ended at the logged version of the layout.
func (t *runningTask) followEnd() {
	if t.router.HaveClientOutputsEnded() {
		t.appender.AfterCommit(t.outbox.EndClientEdges)
	}
	if !t.router.HasEnded() {
		return
	}
	// No step is replayed again, so no checkpoint has to precede the release of its input.
	consumed := t.appender.State().CopyInputs()
	t.appender.AfterCommit(func() { t.inbox.Release(consumed, true) })
	t.producers.End(t.router.NewEndError())
	if !t.hasReportedEnd && !t.IsForwarding() && !t.Pipeline.HasTaskEnded(t.ID) {
		t.hasReportedEnd = true
		t.appender.AfterCommit(func() { t.node.operations.queueOperation(controlstate.EndTask{Task: t.ID}) })
	}
}

// releaseCode waits for the commit of the checkpoint, and of a record that states the release: a claimant runs without an
// assignment, so only the log can tell it that its code is released.
func (t *runningTask) releaseCode(revision uint64) {
	if record, found := t.Control.State().Task(t.ID); found && slices.ContainsFunc(t.Pipeline.RetiredCode, record.MayNeedCode) {
		t.appender.Append(&steplogpb.Record{MinRevision: revision})
		t.appender.AfterCommit(func() {
			t.node.operations.queueOperation(controlstate.SetMinRevision{Task: t.ID, Epoch: t.Epoch, Revision: revision})
		})
	}
}

func (t *runningTask) executeCall(c *request.Call) {
	if c.Request.GetPublish() != nil {
		if err := t.node.checkSuspension(t.ID); err != nil {
			c.Fail(err)
			return
		}
	}
	if !t.producers.Execute(c) && !t.cursors.Execute(c) && !t.transfers.Execute(c) && !t.code.Stepper.Watermarks.Execute(c) {
		c.Fail(errcode.New(errcode.InvalidArgument, "task %s has no handler for the operation %T", t.ID, c.Request.Operation))
	}
}

func (t *runningTask) checkProducerSpace(producer string) error {
	if t.log.LastIndex() <= t.log.FirstIndex()+maxFullLogEntries || t.log.MeasureDiskSpace().AvailableBytes > 0 || t.retention.IsLogEmpty() {
		return nil
	}
	t.log.RefreshDiskUsage()
	return errcode.New(errcode.Backpressure, "a disk of %s is too full to open producer %q; its log is retained %s",
		t.DescribeTask(t.ID), producer, t.cursors.DescribeRetention())
}

func (t *runningTask) handleCommit(commitIndex uint64) {
	t.appender.Commit(commitIndex)
	t.outbox.FinishCommit()
	t.ScheduleAdvance()
}

func (t *runningTask) deliverRecord(record steplog.Record) {
	if !t.hasCommittedOutput && len(record.Step.GetOutputs()) > 0 {
		t.hasCommittedOutput = true
		t.LogEvent("first output committed")
	}
	t.outbox.AddRecord(record)
}

// handleDirectoryDamage discards the running steps. The next epoch builds another directory from the log.
func (t *runningTask) handleDirectoryDamage() {
	t.LogEvent("keyed directory damaged")
	t.code.HaltTask(taskstatus.NewCondition(taskstatus.Recovering, "the directory of keyed state is damaged on disk, and will be rebuilt"))
	t.log.EndEpoch()
}

func (t *runningTask) close() {
	t.throttle.Close()
	t.producers.Close()
	t.transfers.Close()
	t.appender.Close()
	t.cursors.Close()
	t.retention.Close()
}
