package runner

import (
	"cmp"
	"errors"
	"math"
	"strings"
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

const (
	// maxBatchSteps and maxBatchBytes bound one call of the executor.
	maxBatchSteps = 1024
	maxBatchBytes = 1 << 20
	// targetBatchTime is how long a batch should run. The output of its first step waits for its last step.
	targetBatchTime = 10 * time.Millisecond
	// minBatchTimeout ends a batch whose steps are slower than those that have determined its size.
	minBatchTimeout = 100 * time.Millisecond
	// A batch that needs a state checksum runs checksumTimeFactor times as long as that, up to maxBatchTime or the checksum's own time.
	checksumTimeFactor = 8
	maxBatchTime       = 4 * time.Second
	// maxErrorBytes bounds the logged text of a handler's error.
	maxErrorBytes = 2 << 10
	// A stateless task announces a release at once after inputs of a disk's capacity divided by unannouncedDiskDivisor.
	// An idle upstream task does not request it, and would retain those inputs indefinitely.
	unannouncedDiskDivisor = 128
)

// processor runs new steps on an instance that has reached the end of the log, and appends them. One batch runs at a
// time, while earlier ones commit. Between batches, the instance's state is exactly that of the log's last step.
type processor struct {
	task     *ownedTask
	instance *instance
	encoder  stepEncoder
	inputs   *inputSelector
	backlog  backlog
	handover handover
	// batchSteps starts at 1, so that a slow handler's first output is not delayed by a large batch.
	batchSteps int
	// timerBatchSteps bounds a batch of timers. It exceeds 1 only so that they share a state checksum.
	timerBatchSteps int
	unlogged        *unloggedBatch
	isBusy          bool
	// isInitialCheckpoint means that no step could be replayed without the last checkpoint, so steps wait for its chunks.
	isInitialCheckpoint bool
	// callStartTime is valid while isBusy.
	callStartTime time.Duration
	// checksumTime is the duration of the last batch's state checksum, and lastChecksumTime that of the last one in any batch.
	checksumTime, lastChecksumTime time.Duration
	// unannouncedBytes is the size of the inputs that a stateless task has consumed since its last urgent release.
	unannouncedBytes int64
}

func newProcessor(task *ownedTask, instance *instance, replayed backlog) *processor {
	task.token.startInstance()
	task.supervisor.interrupted.followRevision(instance.revision)
	return &processor{
		task:            task,
		instance:        instance,
		encoder:         stepEncoder{router: task.router, instance: instance, codeChecksum: computeCodeChecksum(instance.stage)},
		inputs:          newInputSelector(task, instance),
		backlog:         replayed,
		batchSteps:      1,
		timerBatchSteps: 1,
	}
}

func (p *processor) close() { p.inputs.timers.alarm.Stop() }

func (p *processor) advanceProcessing() {
	if p.unlogged != nil {
		p.advanceUnloggedBatch()
		return
	}
	if p.isBusy {
		return
	}
	task := p.task
	isOutdated := !p.instance.adoptCode(getCurrentCode(task.pipeline, task.id))
	if !isOutdated && !p.checkCodeKind() {
		return
	}
	// Moved state may have keyed entries, and no code can run a task that has both those and a snapshot.
	requiresInitialCheckpoint := p.backlog.lacksInitialState && !task.pipeline.IsPaused && !task.router.awaitsMovedState()
	// New code starts from a snapshot, because it must not replay the steps of other code. It takes one itself
	// even without a step, so that its successor gets the migrated state.
	requiresCheckpoint := p.backlog.followsOtherCode || requiresInitialCheckpoint ||
		p.backlog.stepCount > 0 && (isOutdated || task.getStage().CheckpointEveryStep ||
			!p.backlog.isReplayable(task.pipeline.GetCodeRevision(task.id.StageIndex())))
	if !isOutdated && !requiresCheckpoint && !task.checkpointer.hasUnsentChunks() {
		task.releaser.releaseCode(task)
	}
	limit := p.selectBatchLimit()
	switch {
	case task.checkpointer.canStart() && (requiresCheckpoint || task.export.needsCheckpoint() || task.checkpointer.isDue(p.backlog)) &&
		task.checkpointer.admitBytes(task.checkpointer.checkpointBytes):
		p.takeSnapshot(nil, chunkBytes, func(taken snapshot) { p.appendCheckpoint(nil, taken) })
	case requiresCheckpoint || p.isInitialCheckpoint && task.checkpointer.hasUnsentChunks():
	case isOutdated || task.isolation.needsOtherInstance(p.instance):
		task.supervisor.stop()
	case !task.pipeline.IsPaused && limit.byteCount > 0 && !task.writer.HasQueuedEntries():
		p.startBatch(limit)
	}
}

func (p *processor) startBatch(limit batchLimit) {
	task := p.task
	if task.router.isForwarding() && hasMovableState(task.writer.State()) {
		p.moveState()
		return
	}
	if !task.router.isForwarding() && !task.token.prepareToken() {
		return
	}
	stage := task.getStage()
	needsSnapshot := (stage.CheckpointEveryStep || task.supervisor.lacksChecksums(p.instance)) && !p.instance.traits.IsStateless
	if needsSnapshot {
		if task.checkpointer.hasUnsentChunks() {
			return
		}
		p.batchSteps, p.timerBatchSteps = 1, 1
	}
	batch := p.inputs.takeBatch(task.throttle.limitStepCount(p.batchSteps), task.throttle.limitStepCount(p.timerBatchSteps), limit)
	switch {
	case len(batch) == 0:
	case batch[0].control != nil:
		p.consumeControl(batch[0])
	case task.router.isForwarding():
		p.forwardBatch(batch)
	case stage.DeadLetter && batch[0].attemptCount >= stage.MaxAttempts:
		p.appendDeadLetter(batch[0])
	case task.supervisor.interrupted.isFailedMessage(batch[0].message.ID):
		p.appendFailure(batch[0], task.supervisor.interrupted.takeError())
	default:
		p.runBatch(batch, needsSnapshot)
	}
}

func (p *processor) runBatch(batch []*pendingStep, needsSnapshot bool) {
	task := p.task
	steps := make([]executor.Step, len(batch))
	wallTime := time.Unix(0, task.env.Clock.WallTime().UnixNano()).UTC() // As a replay will see it.
	token := task.token.useToken()
	for index, pending := range batch {
		steps[index] = executor.Step{Message: pending.message, Time: wallTime, Seed: task.env.Random.Uint64(), Epoch: token, Ballot: task.log.Ballot()}
		steps[index].Readers, steps[index].HasSnapshot = task.router.readerNames, needsSnapshot
		if p.instance.traits.IsKeyed {
			steps[index].Store = task.keyed
		}
	}
	firstRuns := task.supervisor.interrupted.prepareVerification(steps)
	if firstRuns == nil {
		steps[0].Limit = executor.BatchLimit{Duration: max(minBatchTimeout, 2*p.getTargetTime(p.lastChecksumTime)), ByteCount: maxBatchBytes}
	}
	p.isBusy, p.callStartTime = true, task.env.Clock.Now()
	p.instance.Process(steps, func(results []executor.Result, err error) {
		p.isBusy = false
		if errors.Is(err, executor.ErrEndedWhileIdle) {
			task.supervisor.handleInstanceError("call the task", err)
			return
		}
		task.scheduleAdvance()
		if firstRuns != nil && !task.supervisor.interrupted.finishVerification(firstRuns, results, err) {
			task.supervisor.stop()
			return
		}
		if hasUncoveredEffects(results) {
			task.supervisor.withholdBatch(steps, results, err)
			return
		}
		handlerTime := task.env.Clock.Now() - p.callStartTime
		p.inputs.addHandlerTime(batch[0].step, handlerTime)
		p.checksumTime = 0
		completed := make([]*pendingStep, 0, len(results))
		for index, result := range results {
			if result.IsSkipped && batch[index].timer == nil {
				p.inputs.requeueMessages(batch[index:])
				break
			} else if result.IsSkipped { // The changes of the completed steps apply to its timer when they are logged.
				p.inputs.timers.insert(batch[index].timer)
				continue
			}
			completed = append(completed, batch[index])
			p.checksumTime += result.Evidence.ChecksumDuration
			p.encoder.encodeResult(batch[index].step, steps[index], result)
			task.cancelTimersOfOtherKind(batch[index].step)
			task.assignTimerIDs(batch[index].step, steps[index].Message.ID)
			batch[index].step.TokenOffset = steps[index].Epoch - task.log.Epoch()
			batch[index].writes = encodeKeyedWrites(steps[index].Message.Key, result.Writes)
		}
		if needsSnapshot && err == nil {
			p.takeSnapshot(batch[0], math.MaxInt, func(taken snapshot) {
				p.appendWhenAdmitted(batch, len(taken.firstChunk), func() { p.appendCheckpoint(batch[0].step, taken) })
			})
			return
		}
		p.appendWhenAdmitted(completed, 0, func() {
			p.appendBatch(completed, handlerTime-p.checksumTime)
			if errors.Is(err, executor.ErrBatchTooLarge) {
				task.supervisor.stop()
			} else if err != nil {
				p.appendFailure(batch[len(results)], err)
			}
		})
		if p.unlogged != nil && err == nil && batch[0].step.GetTimer() == nil {
			p.unlogged.messages = completed
		}
	})
}

func (p *processor) appendBatch(batch []*pendingStep, handlerTime time.Duration) {
	if len(batch) == 0 {
		return
	}
	inputBytes := 0
	for _, pending := range batch {
		inputBytes += getMessageSize(pending.message)
		if pending.step.GetPublished() != nil && pending.step.UnixNanoseconds == 0 { // No code has run, but the producer needs a time.
			pending.step.UnixNanoseconds = p.task.env.Clock.WallTime().UnixNano()
		}
	}
	loggedBytes := p.appendSteps(batch)
	p.task.compactor.stepBytes += int64(loggedBytes)
	p.task.throttle.lastBatchIndex = p.task.log.LastIndex()
	p.task.throttle.timerPriority.finishBatch(p.task.keyed.CountLiveBytes())

	p.task.log.AddLoad(int64(loggedBytes) + p.task.checkpointer.computeAmortizedBytes(max(inputBytes, loggedBytes)))
	if p.instance.traits.IsStateless {
		if inbox := p.task.inbox; inbox.HasUpstream() {
			consumed := p.task.writer.State().CopyInputs()
			p.unannouncedBytes += int64(inputBytes)
			isUrgent := p.unannouncedBytes >= p.task.log.MeasureDiskSpace().CapacityBytes/unannouncedDiskDivisor
			if isUrgent {
				p.unannouncedBytes = 0
			}
			p.task.writer.AfterCommit(func() { inbox.Release(consumed, isUrgent) })
		}
	} else {
		p.backlog.add(p.instance.revision, len(batch), inputBytes, handlerTime)
		p.task.checkpointer.addChunkCredit(max(inputBytes, loggedBytes))
	}

	p.updateBatchSteps(batch, handlerTime, loggedBytes)
}

// appendSteps returns the size of the records of batch. Steps that share a state checksum share a record too, so that
// no failover leaves some of them without it.
func (p *processor) appendSteps(batch []*pendingStep) (loggedBytes int) {
	task := p.task
	if len(batch) > 1 && batch[len(batch)-1].step.StateChecksum != 0 {
		steps := make([]*steplogpb.Step, len(batch))
		for index, pending := range batch {
			steps[index] = pending.step
		}
		return task.writer.AppendBatch(task.timerClock.addElapsedTime(steplog.NewBatchRecord(steps)), p.inputs.markLogged).EncodedBytes
	}
	for _, pending := range batch {
		record, byteCount := task.keyed.appendRecord(task.timerClock.addElapsedTime(&steplogpb.Record{Step: pending.step}), pending.writes)
		p.inputs.markLogged(record)
		loggedBytes += byteCount
	}
	return loggedBytes
}

// updateBatchSteps sizes the next batches by batch, whose steps took handlerTime and loggedBytes.
func (p *processor) updateBatchSteps(batch []*pendingStep, handlerTime time.Duration, loggedBytes int) {
	computeLimit := func(previousLimit int, targetTime time.Duration) int {
		stepCount := int64(len(batch))
		limitByTime := stepCount * int64(targetTime) / max(1, int64(handlerTime))
		limitByBytes := stepCount * maxBatchBytes / int64(loggedBytes)
		return int(max(1, min(limitByTime, limitByBytes, 8*int64(previousLimit), maxBatchSteps)))
	}
	p.lastChecksumTime = cmp.Or(p.checksumTime, p.lastChecksumTime)
	if batch[len(batch)-1].step.GetTimer() != nil {
		p.timerBatchSteps = computeLimit(p.timerBatchSteps, p.getTargetTime(p.lastChecksumTime))
		if p.inputs.isInTimerRound || len(batch) > 1 {
			return // The duration of timer steps does not predict that of a batch of messages.
		}
	}
	p.batchSteps = computeLimit(p.batchSteps, max(targetBatchTime, p.getTargetTime(p.checksumTime)))
}

// getTargetTime returns how long a batch should run to amortize a checksum of checksumTime.
func (*processor) getTargetTime(checksumTime time.Duration) time.Duration {
	return min(checksumTimeFactor*checksumTime, max(maxBatchTime, checksumTime))
}

func (p *processor) appendDeadLetter(pending *pendingStep) {
	p.task.env.Logger.Warn("dead letter", "task", p.task.id.String(), "message", pending.message.ID)
	encodeDeadLetter(pending.step, pending.message)
	p.appendBatch([]*pendingStep{pending}, 0)
	releaseClientEdge(p.task, steplog.DeadLetterEdge)
	p.task.scheduleAdvance()
}

// appendFailure logs an attempt only when its handler has failed, so the loss of a node uses no attempt.
func (p *processor) appendFailure(pending *pendingStep, err error) {
	text := err.Error()
	failure := &steplogpb.Failure{
		MessageId:    pending.message.ID,
		AttemptCount: pending.attemptCount + 1,
		Revision:     p.instance.revision,
		IsKeyed:      p.instance.traits.IsKeyed,
		IsStateless:  p.instance.traits.IsStateless,
		Error:        strings.ToValidUTF8(text[:min(len(text), maxErrorBytes)], "?"),
	}
	p.task.writer.Append(&steplogpb.Record{Failure: failure})
	p.task.supervisor.handleMessageFailure(failure)
}

// takeSnapshot passes the instance's state to done, unless that fails. If pending is not nil, the snapshot is a part of
// that step, and a failure uses one of its attempts.
func (p *processor) takeSnapshot(pending *pendingStep, maxFirstBytes int, done func(snapshot)) {
	if p.instance.traits.IsStateless {
		done(snapshot{})
		return
	}
	p.isBusy, p.callStartTime = true, p.task.env.Clock.Now()
	p.instance.Snapshot(func(buffer *executor.SnapshotBuffer, err error) {
		p.isBusy = false
		var taken snapshot
		if err == nil {
			taken, err = splitSnapshot(buffer, maxFirstBytes)
		}
		switch {
		case err == nil:
			done(taken)
		case pending != nil:
			p.appendFailure(pending, err)
		default:
			p.task.supervisor.handleInstanceError("take a snapshot", err)
		}
	})
}

// appendCheckpoint starts a checkpoint. If step is not nil, the snapshot follows it, and both commit together.
func (p *processor) appendCheckpoint(step *steplogpb.Step, taken snapshot) {
	record := p.task.checkpointer.startCheckpoint(step, taken, p.instance)
	if step != nil {
		p.inputs.markLogged(record)
	}
	p.isInitialCheckpoint, p.backlog = p.backlog.lacksInitialState, backlog{}
	p.task.supervisor.errorCount = 0
	p.task.scheduleAdvance()
}
