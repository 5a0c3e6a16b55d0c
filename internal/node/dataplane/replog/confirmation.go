package replog

import (
	"slices"
	"time"
)

// confirmation waits until both followers have accepted a write with at least its version counter.
type confirmation struct {
	counter uint64
	// retryTime is when such a write counts as lost.
	retryTime time.Duration
	done      func()
}

// ConfirmOwnership runs done once both followers have accepted a write that was sent after this call. Like the commit of a
// new entry, that proves that no later owner had committed anything at the time of the call. It adds no entry.
func (l *Log) ConfirmOwnership(done func()) {
	retryTime := l.env.Clock.Now() + computeRetryDelay(l.env, 0)
	l.confirmations = append(l.confirmations, confirmation{counter: l.nextVersion().Counter, retryTime: retryTime, done: done})
	for _, f := range l.listRequiredFollowers() {
		f.needsWrite = true
	}
	l.scheduleAdvance()
}

func (l *Log) advanceConfirmations() {
	for len(l.confirmations) > 0 && l.phase == phaseOpen {
		oldest, isConfirmed := &l.confirmations[0], true
		for _, f := range l.listRequiredFollowers() {
			if f.answeredCounter < oldest.counter {
				isConfirmed = false
				f.needsWrite = f.needsWrite || !f.isAwaited() && l.hasPassed(oldest.retryTime)
			}
		}
		if !isConfirmed {
			return
		}
		done := oldest.done
		l.confirmations = slices.Delete(l.confirmations, 0, 1)
		done()
	}
}
