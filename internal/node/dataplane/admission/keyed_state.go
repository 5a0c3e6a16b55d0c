package admission

import (
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
)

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

// SelectLimit returns which inputs the task may process now. nextInputBytes is the size of the next input, or 0 if that
// is unknown. hasKeyedTimer reports whether the task is keyed, and could run an expired timer.
func (t *Throttle) SelectLimit(nextInputBytes int64, hasKeyedTimer func() bool) Limit {
	// If the last timer has not started, the task does not block anew, which would schedule another advance at once.
	t.isBlocked, t.timerPriority.isActive = t.isBlocked || t.timerPriority.isActive, false
	if limit := t.getBatchLimit(nextInputBytes); !t.prioritizeTimer(hasKeyedTimer) {
		return limit
	}
	limit := t.getBatchLimit(0)
	limit.IsTimerOnly = true
	return limit
}

// prioritizeTimer follows a decision of the throttle, and reports whether the next batch is a timer with priority.
func (t *Throttle) prioritizeTimer(hasKeyedTimer func() bool) bool {
	priority := &t.timerPriority
	priority.isActive = t.isBlocked && priority.addedBytes <= keyedstate.RecordBytes && t.Retention.IsCompacting() && hasKeyedTimer() && t.Retention.IsLogCompact()
	priority.startBytes = t.Keyed.CountLiveBytes()
	return priority.isActive
}

// countSpareBytes returns the free space that a step must leave, so that compaction can follow it. A state that grows
// must also leave the headroom of working sets.
func (t *Throttle) countSpareBytes() int64 {
	if !t.Retention.IsCompacting() || t.timerPriority.isActive {
		return 0
	}
	space := t.admittedSpace
	if space.AvailableBytes > 0 || t.maxLiveBytes == 0 {
		t.maxLiveBytes = t.Keyed.CountLiveBytes() + keyedstate.RecordBytes
	}
	if t.hasStateGrown() {
		return max(t.Keyed.CountMaxRecordBytes(), space.FreeBytes-space.AvailableBytes)
	}
	return t.Keyed.CountMaxRecordBytes()
}

// hasStateGrown reports whether the state has grown since a disk became nearly full. It is false for a timer with priority.
func (t *Throttle) hasStateGrown() bool {
	return t.Retention.IsCompacting() && !t.timerPriority.isActive && t.Keyed.CountLiveBytes() > t.maxLiveBytes
}
