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

// Alarm is a reusable timer with a fixed callback and at most one pending deadline.
type Alarm struct {
	clock    Clock
	expire   func()
	timer    Timer
	deadline time.Duration
}

// NewAlarm returns an Alarm without a deadline.
func NewAlarm(clock Clock, callback func()) *Alarm {
	alarm := &Alarm{clock: clock}
	alarm.expire = func() {
		alarm.timer = nil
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
}
