package runner

import "time"

// discardTimeout outlasts the replacement of a full follower, and a compaction that lags.
const discardTimeout = 10 * time.Second

// unloggedBatch is a batch that has run, and waits for its disk space. Only then is the size of its outputs known.
type unloggedBatch struct {
	inputBytes, stepBytes, firstStepBytes, maxStepBytes int64
	// isOversized means that the batch would not have been started if its size had been known.
	isOversized bool
	// mayNeedLessSpace means that another run would start with less: with only its first step, or as a timer with priority.
	mayNeedLessSpace bool
	discardDeadline  time.Duration
	appendSteps      func()
	// messages is the batch, if it has only messages and none has failed.
	messages []*pendingStep
}

// appendWhenAdmitted calls appendSteps once the disks have space for the steps of batch and for snapshotBytes.
func (p *processor) appendWhenAdmitted(batch []*pendingStep, snapshotBytes int, appendSteps func()) {
	if len(batch) == 0 {
		appendSteps()
		return
	}
	p.unlogged = &unloggedBatch{stepBytes: int64(snapshotBytes), discardDeadline: p.task.env.Clock.Now() + discardTimeout, appendSteps: appendSteps}
	for index, pending := range batch {
		p.unlogged.inputBytes += int64(getMessageSize(pending.message))
		stepBytes := int64(pending.step.SizeVT()) + measureKeyedWrites(pending.writes)
		p.unlogged.stepBytes, p.unlogged.maxStepBytes = p.unlogged.stepBytes+stepBytes, max(p.unlogged.maxStepBytes, stepBytes)
		if index == 0 {
			p.unlogged.firstStepBytes = p.unlogged.stepBytes
		}
	}
	p.unlogged.isOversized = p.task.throttle.exceedsAdmission(p.unlogged.inputBytes, p.unlogged.stepBytes)
	p.unlogged.mayNeedLessSpace = len(batch) > 1 ||
		batch[0].step.GetTimer() != nil && p.task.compactor.countSpareBytes() > 0
	p.advanceUnloggedBatch()
}

// advanceUnloggedBatch keeps a batch that does not fit in memory, until it fits or is discarded.
func (p *processor) advanceUnloggedBatch() {
	batch, task := p.unlogged, p.task
	switch {
	case task.throttle.admitSteps(batch.inputBytes, batch.stepBytes):
		p.unlogged = nil
		batch.appendSteps()
		task.scheduleAdvance()
	case batch.messages != nil && task.env.Clock.Now() >= batch.discardDeadline && p.prioritizeTimer():
		p.unlogged, task.throttle.discardedBytes = nil, batch.firstStepBytes
		p.inputs.requeueMessages(batch.messages)
		task.scheduleAdvance()
	case p.needsDiscard():
		task.env.Logger.Warn("steps discarded for lack of disk space", "task", task.id.String(), "step_bytes", batch.stepBytes)
		task.throttle.discardedBytes = batch.firstStepBytes
		task.throttle.maxDiscardedBytes, task.throttle.discardTime = batch.maxStepBytes, task.env.Clock.Now()
		task.supervisor.stop()
	case p.instance.traits.IsStateless:
		if checkpointer := task.checkpointer; task.throttle.isBlocked && checkpointer.canStart() && checkpointer.isDue(p.backlog) &&
			checkpointer.admitBytes(checkpointer.checkpointBytes) {
			p.appendCheckpoint(nil, snapshot{})
		}
	}
}

// needsDiscard reports whether the unlogged batch must run again in a new instance, whose first batch has one step. Either
// the log has no more space to free, or it needs a snapshot, which an instance cannot take while it is ahead of the log.
func (p *processor) needsDiscard() bool {
	batch, task := p.unlogged, p.task
	switch {
	case !batch.isOversized || !task.throttle.isBlocked || task.env.Clock.Now() < batch.discardDeadline:
		return false
	case task.throttle.isLogEmpty():
		return batch.mayNeedLessSpace
	}
	return !p.instance.traits.IsStateless && task.outbox.NeedsCheckpointToTrim()
}
