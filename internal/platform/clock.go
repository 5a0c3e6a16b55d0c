package platform

import "time"

// Clock provides time and timers. No safety property may depend on it.
type Clock interface {
	// Now returns monotonic time since an arbitrary origin. It advances while the process is paused.
	Now() time.Duration
	// WallTime returns the node's calendar time, which may be wrong by years and may jump.
	WallTime() time.Time
	// AfterFunc runs callback once, after delay. With a delay of zero it runs after the events that are already
	// queued, which lets a state machine combine their effects into one message.
	AfterFunc(delay time.Duration, callback func()) Timer
}

// Timer is a pending callback.
type Timer interface {
	// Stop guarantees that the callback does not run afterwards.
	Stop()
}

// Alarm.ResetTimeout recomputes a timeout every timeoutSampleInterval during an overload, and otherwise every idleSampleInterval.
const (
	timeoutSampleInterval = 250 * time.Millisecond
	idleSampleInterval    = time.Second
)

// Alarm is a reusable timer with a fixed callback and at most one pending deadline.
type Alarm struct {
	clock    Clock
	expire   func()
	timer    Timer
	deadline time.Duration
	// sampleTimer is pending while ResetTimeout may still advance the deadline.
	sampleTimer Timer
}

// NewAlarm returns an Alarm without a deadline.
func NewAlarm(clock Clock, callback func()) *Alarm {
	alarm := &Alarm{clock: clock}
	alarm.expire = func() {
		alarm.timer = nil
		alarm.Stop()
		callback()
	}
	return alarm
}

// Reset replaces the pending deadline, if any, with one after delay.
func (a *Alarm) Reset(delay time.Duration) {
	a.Stop()
	a.deadline = a.clock.Now() + delay
	a.timer = a.clock.AfterFunc(delay, a.expire)
}

// ResetTimeout is Reset for a timeout that follows the response time. An overload of this node, of a peer or of a link
// raises that to seconds, so the deadline moves to each lower result of computeTimeout.
func (a *Alarm) ResetTimeout(network Network, computeTimeout func() time.Duration) {
	a.Reset(computeTimeout())
	a.sampleTimeout(network, a.clock.Now(), computeTimeout)
}

func (a *Alarm) sampleTimeout(network Network, startTime time.Duration, computeTimeout func() time.Duration) {
	interval := idleSampleInterval
	if GetExcessQueueDelay(network) > 0 {
		interval = timeoutSampleInterval
	}
	if a.deadline-a.clock.Now() <= interval {
		return
	}
	a.sampleTimer = a.clock.AfterFunc(interval, func() {
		a.sampleTimer = nil
		a.FireWithin(max(0, startTime+computeTimeout()-a.clock.Now()))
		a.sampleTimeout(network, startTime, computeTimeout)
	})
}

// RunAfterTimeout is Clock.AfterFunc with the timeout of Alarm.ResetTimeout.
func RunAfterTimeout(env Env, computeTimeout func() time.Duration, callback func()) Timer {
	alarm := NewAlarm(env.Clock, callback)
	alarm.ResetTimeout(env.Network, computeTimeout)
	return alarm
}

// FireWithin sets a deadline after delay, unless an earlier one is pending.
func (a *Alarm) FireWithin(delay time.Duration) {
	if a.timer == nil || a.clock.Now()+delay < a.deadline {
		a.Reset(delay)
	}
}

// IsPending reports whether a deadline is set.
func (a *Alarm) IsPending() bool { return a.timer != nil }

// Stop cancels the pending deadline, if any.
func (a *Alarm) Stop() {
	if a.timer != nil {
		a.timer.Stop()
		a.timer = nil
	}
	if a.sampleTimer != nil {
		a.sampleTimer.Stop()
		a.sampleTimer = nil
	}
}
