package runner

// unloggedBatch is a batch that has run, and waits for its disk space. Only then is the size of its outputs known.
type unloggedBatch struct {
	inputBytes, stepBytes, firstStepBytes int64
	appendSteps                           func()
}

// appendWhenAdmitted calls appendSteps once the disks have space for the steps of batch and for snapshotBytes.
func (p *processor) appendWhenAdmitted(batch []*pendingStep, snapshotBytes int, appendSteps func()) {
	if len(batch) == 0 {
		appendSteps()
		return
	}
	p.unlogged = &unloggedBatch{stepBytes: int64(snapshotBytes), appendSteps: appendSteps}
	for index, pending := range batch {
		p.unlogged.inputBytes += int64(getMessageSize(pending.message))
		p.unlogged.stepBytes += int64(pending.step.SizeVT()) + measureKeyedWrites(pending.writes)
		if index == 0 {
			p.unlogged.firstStepBytes = p.unlogged.stepBytes
		}
	}
	p.advanceUnloggedBatch()
}

// advanceUnloggedBatch discards a batch that does not fit, together with its instance. While the instance is ahead of
// the log, it cannot take the checkpoint that may be necessary to free the space.
func (p *processor) advanceUnloggedBatch() {
	batch, task := p.unlogged, p.task
	switch {
	case task.throttle.admitSteps(batch.inputBytes, batch.stepBytes):
		p.unlogged = nil
		batch.appendSteps()
		task.scheduleAdvance()
	case task.isLogOpen && task.log.UncommittedBytes() == 0 && !task.log.IsReservationPending():
		task.throttle.discardedBytes = batch.firstStepBytes
		task.supervisor.stop()
	}
}
