package stepper

import (
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/admission"
	"furrow.example/furrow/internal/node/dataplane/replay"
	"furrow.example/furrow/internal/node/dataplane/retention"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/taskcode"
)

// Machine runs new steps on an instance that has reached the end of the log, and appends them. One batch runs at a
// time, while earlier ones commit. Between batches, the instance's state is exactly that of the log's last step.
type Machine struct {
	*Stepper
	host     Host
	instance *taskcode.Instance
	operator Operator
	inputs   *inputSelector
	sizer    batchSizer
	backlog  replay.Backlog
	// isBusy means that a call of the operator has been pending since callStartTime.
	isBusy        bool
	callStartTime time.Duration
	// snapshotTime is the duration of the last snapshot.
	snapshotTime time.Duration
	// unlogged is nil unless steps wait for disk space.
	unlogged *unloggedBatch
	// isInitialCheckpoint means that no step could be replayed without the last checkpoint, so steps wait for its chunks.
	isInitialCheckpoint bool
	// unannouncedBytes is the size of the inputs that a task without replay has consumed since its last urgent release.
	unannouncedBytes int64
	// callbackBatchCount counts the logged batches whose commit callbacks have yet to return.
	callbackBatchCount int
	isClosed           bool
}

// Close must precede the end of the instance.
func (m *Machine) Close() {
	m.isClosed = true
	m.recordCall(Outcome{})
	m.inputs.timers.alarm.Stop()
	m.operator.Close()
	if m.unlogged != nil && m.unlogged.Snapshot != nil {
		m.unlogged.Snapshot.Discard()
	}
}

// GetKind returns which state the instance has.
func (m *Machine) GetKind() steplogpb.CodeKind { return m.operator.GetKind() }

func (m *Machine) needsReplay() bool {
	return m.operator.GetKind() == steplogpb.CodeKind_CODE_KIND_STATEFUL
}

// IsWithinBatch reports whether the instance is in a call, or ahead of the log. Only AdvanceBatch may then be called.
func (m *Machine) IsWithinBatch() bool { return m.isBusy || m.unlogged != nil }

// GetCallTime returns how long the present call has run, or zero between calls.
func (m *Machine) GetCallTime() time.Duration {
	if !m.isBusy {
		return 0
	}
	return m.Env.Clock.Now() - m.callStartTime
}

// RequiresCheckpoint reports whether no step may run, and the instance may not end, before a checkpoint. isOutdated
// means that the stage has other code now.
func (m *Machine) RequiresCheckpoint(isOutdated bool) bool {
	pipeline := m.Env.Pipeline
	// Moved state may have keyed entries, and no code can run a task that has both those and a snapshot.
	requiresInitialCheckpoint := m.backlog.LacksInitialState && !pipeline.IsPaused && !m.Router.AwaitsMovedState()
	// New code starts from a snapshot, because it must not replay the steps of other code. It takes one itself
	// even without a step, so that its successor gets the migrated state.
	return m.backlog.FollowsOtherCode || requiresInitialCheckpoint ||
		m.backlog.StepCount > 0 && (isOutdated || m.Env.GetStage().CheckpointEveryStep || !m.backlog.IsReplayable(pipeline.GetCodeRevision(m.Env.ID.StageIndex())))
}

// Advance starts a checkpoint or a batch, if it can. Once the log needs no checkpoint of the instance, it asks mustEnd whether to
// end it instead.
func (m *Machine) Advance(requiresCheckpoint bool, mustEnd func() bool) {
	limit := m.Throttle.SelectLimit(m.inputs.countDeferredBytes(), m.hasKeyedTimer)
	switch {
	case m.admitCheckpoint(requiresCheckpoint || m.Retention.IsCheckpointRequested()):
		m.takeCheckpoint()
	case requiresCheckpoint || m.isInitialCheckpoint && m.Retention.HasUnsentChunks():
	case mustEnd():
		if m.callbackBatchCount == 0 {
			m.retries.endTime = 0 // The next instance may have a corrected secret.
			m.host.RestartInstance()
		}
	case m.isAwaitingRetry():
	case !m.Env.Pipeline.IsPaused && limit.ByteCount > 0 && !m.Appender.HasQueuedEntries():
		m.Watermarks.advance(m.retries.count > 0)
		m.startBatch(limit)
	case m.mayCloseWindows():
		m.Watermarks.advanceWhileBlocked()
	}
}

func (m *Machine) mayCloseWindows() bool {
	return m.Throttle.IsBlocked() && !m.Env.Pipeline.IsPaused && !m.Appender.HasQueuedEntries()
}

func (m *Machine) hasKeyedTimer() bool {
	return m.operator.GetKind() == steplogpb.CodeKind_CODE_KIND_KEYED && !m.Env.Pipeline.IsPaused && (m.inputs.hasRunnableTimer() || m.Watermarks.hasDueKey())
}

func (m *Machine) admitCheckpoint(isRequired bool) bool {
	retention := m.Retention
	return retention.CanStartCheckpoint() && (isRequired || retention.IsCheckpointDue(m.backlog)) && retention.AdmitBytes(retention.GetCheckpointBytes())
}

func (m *Machine) takeCheckpoint() {
	m.takeSnapshot(retention.ChunkBytes, func(taken retention.Snapshot, err error) {
		if err != nil {
			m.host.HandleInstanceError("take a snapshot", err)
		} else {
			m.appendCheckpoint(&steplogpb.Record{}, taken)
		}
	})
}

func (m *Machine) takeSnapshot(maxFirstBytes int, done func(retention.Snapshot, error)) {
	m.isBusy, m.callStartTime = true, m.Env.Clock.Now()
	m.operator.TakeSnapshot(maxFirstBytes, func(taken retention.Snapshot, err error) {
		m.isBusy, m.snapshotTime = false, m.Env.Clock.Now()-m.callStartTime
		done(taken, err)
	})
}

func (m *Machine) startBatch(limit admission.Limit) {
	hasGroups := m.instance.Traits.Batch.MaxSize > 0
	switch m.operator.Prepare() {
	case NotReady:
		return
	case ReadyWithoutInput:
		m.runBatch(nil, m.sizer.getLimit())
		return
	case ReadyForOneInput:
		m.sizer.messageSteps, m.sizer.timerSteps, hasGroups = 1, 1, false
	}
	maxTimerSteps := m.Throttle.LimitStepCount(m.sizer.timerSteps)
	var batch []*Step
	if hasGroups {
		batch = m.takeGroups(maxTimerSteps, limit)
	} else {
		batch = m.inputs.takeBatch(m.Throttle.LimitStepCount(m.sizer.messageSteps), maxTimerSteps, limit)
	}
	switch stage := m.Env.GetStage(); {
	case len(batch) == 0:
	case batch[0].control != nil:
		m.consumeControl(batch[0])
	case stage.DeadLetter && batch[0].attemptCount >= max(1, stage.MaxAttempts):
		m.appendDeadLetter(batch[0])
	case batch[0].Logged.IsExpired:
		m.retries = retrySeries{}
		m.appendWhenAdmitted(Outcome{Completed: batch})
	default:
		m.runBatch(m.inputs.appendRepetitions(batch, maxTimerSteps, limit.ByteCount, m.sizer.getLimit()))
	}
}

func (m *Machine) runBatch(batch []*Step, limit executor.BatchLimit) {
	m.isBusy, m.callStartTime = true, m.Env.Clock.Now()
	m.Timings.StartBatch(m.callStartTime)
	m.operator.Run(batch, limit, func(outcome Outcome) {
		m.recordCall(outcome)
		m.isBusy, m.sizer.checksumTime = false, outcome.ChecksumTime
		if len(batch) > 0 {
			m.inputs.addHandlerTime(batch[0].Logged, outcome.HandlerTime)
		}
		m.inputs.trackRepeatingTimer(outcome.Completed)
		m.inputs.returnSkipped(outcome.Skipped)
		if m.applyRetry(batch, &outcome); m.needsFinalSnapshot(outcome) {
			m.appendWithFinalSnapshot(outcome)
		} else {
			m.appendWhenAdmitted(outcome)
		}
	})
}

// consumeControl logs the effect of an end marker, a watermark, or moved state.
func (m *Machine) consumeControl(pending *Step) {
	outcome := Outcome{Completed: []*Step{pending}}
	pending.Logged.HasControlInput = true
	switch state, input := m.Appender.State(), pending.Logged.GetUpstream(); {
	case pending.control.GetEndVersion() != 0:
		input.EndVersion = pending.control.GetEndVersion()
		isRepeated := state.GetEndVersion(ident.TaskID(input.Task)) != 0
		if kind := pending.control.GetCodeKind(); kind == steplogpb.CodeKind_CODE_KIND_KEYED && kind != state.GetCodeKind() && !isRepeated {
			m.Appender.Append(&steplogpb.Record{CodeKind: kind})
		}
		outcome.Append = func() {
			m.Watermarks.observeControl(pending)
			m.appendBatch(outcome.Completed, 0)
			m.Env.LogEvent("input ended")
			m.Router.SelectInputs()
		}
	case pending.control.GetWatermark() != nil:
		outcome.Append = func() {
			m.Watermarks.observeControl(pending)
			m.appendBatch(outcome.Completed, 0)
		}
	case pending.control.GetState() == nil:
		m.host.ReportDataLoss(errcode.New(errcode.DataUnavailable, "control message %s cannot be decoded", pending.Message.ID))
		return
	default:
		m.operator.AcceptState(pending, pending.control.GetState())
		m.Watermarks.observeMovedState(pending, pending.control.GetState())
	}
	m.appendWhenAdmitted(outcome)
}
