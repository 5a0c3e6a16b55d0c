package eventloop

import "time"

// A wakeup costs more CPU time than the event that it serves. Where messages take long anyway, the loop therefore lets a
// timer wait for another event, and if it is short of CPU, it wakes up only on a tick. See journal/decisions/reactor.md.
const (
	// The delays are at most maxTimerSlack and maxTickInterval, which they reach at a round trip of fullDelayRoundTripTime.
	maxTimerSlack          = 2 * time.Millisecond
	maxTickInterval        = 5 * time.Millisecond
	fullDelayRoundTripTime = 40 * time.Millisecond
	// minDelay is the least that saves a wakeup.
	minDelay = 200 * time.Microsecond

	// The loop ticks for tickDuration after a measurementInterval in which that would have saved minSavedCoreShare.
	measurementInterval = 500 * time.Millisecond
	tickDuration        = 5 * time.Second
	minSavedCoreShare   = 0.08
	// tickSuspension covers the round trip in which an urgent message is answered.
	tickSuspension = 4 * fullDelayRoundTripTime
)

// moderation decides when an idle loop wakes up. The zero value delays nothing.
type moderation struct {
	timerSlack, tickInterval time.Duration
	// The loop ticks before tickEndTime, but not before suspensionEndTime.
	tickEndTime, suspensionEndTime time.Duration

	// These describe the time since measurementStartTime.
	measurementStartTime, busyTime time.Duration
	wakeupCount                    int
}

// SetRoundTripTime lets the loop delay events by a small part of roundTripTime. It must be called on the loop.
func (l *Loop) SetRoundTripTime(roundTripTime time.Duration) {
	scaleDelay := func(maxDelay time.Duration) time.Duration {
		if delay := maxDelay * min(roundTripTime, fullDelayRoundTripTime) / fullDelayRoundTripTime; delay >= minDelay {
			return delay
		}
		return 0
	}
	l.moderation.timerSlack, l.moderation.tickInterval = scaleDelay(maxTimerSlack), scaleDelay(maxTickInterval)
}

// SuspendTick follows each urgent message, so that no later step of a failover waits for a tick. It must be called on the loop.
func (l *Loop) SuspendTick() { l.moderation.suspensionEndTime = l.batchStartTime + tickSuspension }

// recordWork takes the events from startTime to now. isPosted means that another goroutine has woken the loop, which no tick prevents.
func (m *moderation) recordWork(startTime, now time.Duration, isPosted bool) {
	if now < m.tickEndTime {
		return
	}
	if m.busyTime += now - startTime; !isPosted {
		m.wakeupCount++
	}
	elapsed := now - m.measurementStartTime
	if elapsed < measurementInterval {
		return
	}
	if m.tickInterval > 0 && m.wakeupCount > 0 {
		savedShare := (1 - float64(elapsed/m.tickInterval)/float64(m.wakeupCount)) * m.busyTime.Seconds() / elapsed.Seconds()
		if savedShare >= minSavedCoreShare {
			m.tickEndTime = now + tickDuration
		}
	}
	m.measurementStartTime, m.busyTime, m.wakeupCount = max(now, m.tickEndTime), 0, 0
}

// computeWakeupTime takes the deadline of the next timer. With isTick, descriptors wait for that time too.
func (m *moderation) computeWakeupTime(now, deadline time.Duration) (wakeupTime time.Duration, isTick bool) {
	if m.suspensionEndTime <= now && now < m.tickEndTime && m.tickInterval > 0 {
		return (now/m.tickInterval + 1) * m.tickInterval, true
	}
	return min(deadline, now+maxWaitTime) + m.timerSlack, false
}
