// Package eventloop runs the state machines of a node process on one goroutine.
package eventloop

import (
	"context"
	"errors"
	"sync"
	"time"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/timerqueue"
)

// ErrStopped is returned by Call when the loop has ended.
var ErrStopped = errors.New("event loop has stopped")

// Loop runs posted events and timers, one at a time. It implements platform.Clock.
type Loop struct {
	origin   time.Time
	wallTime func() time.Time
	newTimer func(callback func()) wakeupTimer
	timers   timerqueue.Queue
	wakeup   chan struct{}
	stopped  chan struct{}

	mutex  sync.Mutex
	posted []func()
}

// New returns a loop whose calendar time comes from wallTime.
func New(wallTime func() time.Time) *Loop {
	return &Loop{origin: time.Now(), wallTime: wallTime, newTimer: newRuntimeTimer, wakeup: make(chan struct{}, 1), stopped: make(chan struct{})}
}

// NewWithSystemTimer is New for a loop that needs fewer wakeups, and cannot run in the virtual time of testing/synctest.
func NewWithSystemTimer(wallTime func() time.Time) *Loop {
	l := New(wallTime)
	l.newTimer = newSystemTimer
	return l
}

// Now returns the monotonic time since New. Any goroutine may call it.
func (l *Loop) Now() time.Duration { return time.Since(l.origin) }

// WallTime returns the calendar time. Any goroutine may call it.
func (l *Loop) WallTime() time.Time { return l.wallTime() }

// AfterFunc runs callback on the loop after delay. It must be called on the loop, or before Run.
func (l *Loop) AfterFunc(delay time.Duration, callback func()) platform.Timer {
	return l.timers.Add(l.Now()+max(0, delay), callback)
}

// Post queues event from any goroutine. It never blocks, so each caller bounds what it has outstanding.
func (l *Loop) Post(event func()) {
	l.mutex.Lock()
	l.posted = append(l.posted, event)
	l.mutex.Unlock()
	l.wake()
}

func (l *Loop) wake() {
	select {
	case l.wakeup <- struct{}{}:
	default:
	}
}

// Call runs event on the loop and waits for it. If it returns an error, event may still run.
func (l *Loop) Call(ctx context.Context, event func()) error {
	done := make(chan struct{})
	l.Post(func() {
		event()
		close(done)
	})
	select {
	case <-done:
		return nil
	case <-l.stopped:
		return ErrStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Run processes events until ctx ends. Posted events precede timers, so that a timeout never expires while the
// awaited message is already queued.
func (l *Loop) Run(ctx context.Context) {
	defer close(l.stopped)
	defer context.AfterFunc(ctx, l.wake)()
	timer := l.newTimer(l.wake)
	defer timer.close()
	l.wake()

	var events []func()
	var armedDeadline time.Duration
	for ctx.Err() == nil {
		<-l.wakeup
		l.mutex.Lock()
		events, l.posted = l.posted, events[:0]
		l.mutex.Unlock()
		for _, event := range events {
			event()
		}
		clear(events)

		deadline, found := l.runExpiredTimers()
		switch now := l.Now(); {
		case !found:
		case deadline <= now:
			l.wake()
		case deadline != armedDeadline:
			armedDeadline = deadline
			timer.setDelay(deadline - now)
		}
	}
}

// runExpiredTimers runs the timers that had expired when it was called, and returns the next deadline.
func (l *Loop) runExpiredTimers() (deadline time.Duration, found bool) {
	for now := l.Now(); ; l.timers.RunNext() {
		if deadline, found = l.timers.NextDeadline(); !found || deadline > now {
			return deadline, found
		}
	}
}
