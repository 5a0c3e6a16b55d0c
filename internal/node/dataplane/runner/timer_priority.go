package runner

import "furrow.example/furrow/internal/node/dataplane/keyedstate"

// timerPriority lets expired timers precede a message for which keyed state has left no space, because they may delete
// that state. It ends once such timers have added to the state instead.
type timerPriority struct {
	// isActive means that the next or running batch is such a timer. startBytes is the size of the state before it.
	isActive   bool
	startBytes int64
	// addedBytes is what those timers have added since the last other batch.
	addedBytes int64
}

// finishBatch follows the append of any batch, after which the state has liveBytes.
func (t *timerPriority) finishBatch(liveBytes int64) {
	if t.isActive {
		*t = timerPriority{addedBytes: max(0, t.addedBytes+liveBytes-t.startBytes)}
	} else {
		t.addedBytes = 0
	}
}

// prioritizeTimer follows a decision of the throttle, and reports whether the next batch is a timer with priority.
func (p *processor) prioritizeTimer() bool {
	task, priority := p.task, &p.task.throttle.timerPriority
	priority.isActive = task.throttle.isBlocked && p.instance.traits.IsKeyed && priority.addedBytes <= keyedstate.RecordBytes &&
		task.compactor.isActive() && task.compactor.isLogCompact() && !task.pipeline.IsPaused && p.inputs.hasRunnableTimer()
	priority.startBytes = task.keyed.CountLiveBytes()
	return priority.isActive
}

func (p *processor) selectBatchLimit() batchLimit {
	throttle := p.task.throttle
	// If the last timer has not started, the task does not block anew, which would schedule another advance at once.
	throttle.isBlocked, throttle.timerPriority.isActive = throttle.isBlocked || throttle.timerPriority.isActive, false
	if limit := throttle.getBatchLimit(p.inputs.countDeferredBytes()); !p.prioritizeTimer() {
		return limit
	}
	return throttle.getBatchLimit(0)
}
