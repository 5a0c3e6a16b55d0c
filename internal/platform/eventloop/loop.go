// Package eventloop runs the state machines of a node process on one goroutine.
package eventloop

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/timerqueue"
)

const (
	// MaxBatchTime is how long a busy loop postpones its descriptors and the callbacks of RunBeforeIdle.
	MaxBatchTime = time.Millisecond
	// YieldTime is the age of a batch from which ShouldYield reports true.
	YieldTime = 5 * time.Millisecond
	// maxWaitTime fits the 32-bit seconds of a system timer.
	maxWaitTime = 24 * time.Hour

	noDeadline = time.Duration(math.MaxInt64)
)

// ErrStopped is returned by Call when the loop has ended.
var ErrStopped = errors.New("event loop has stopped")

// Loop runs posted events, timers and the handlers of descriptors, one at a time. It implements platform.Clock.
type Loop struct {
	origin   time.Time
	wallTime func() time.Time
	poller   poller
	timers   timerqueue.Queue
	stopped  chan struct{}

	moderation moderation
	onWakeup   func(now, delay time.Duration)
	isTicking  bool
	// spareEvents is the array of the last batch, which the next one reuses.
	spareEvents, idleCallbacks              []func()
	batchStartTime, idleTime, armedDeadline time.Duration

	mutex  sync.Mutex
	posted []func()
	// isWaiting means that the next Post must wake the poller.
	isWaiting bool
}

// New returns a loop whose calendar time comes from wallTime. It needs no Close, and can run in the virtual time of
// testing/synctest, but does not support WatchDescriptor.
func New(wallTime func() time.Time) *Loop { return newLoop(wallTime, newChannelPoller()) }

// Open is New for a loop that needs fewer wakeups, and supports WatchDescriptor on Linux.
func Open(wallTime func() time.Time) (*Loop, error) {
	opened, err := openSystemPoller()
	if err != nil {
		return nil, err
	}
	return newLoop(wallTime, opened), nil
}

func newLoop(wallTime func() time.Time, poller poller) *Loop {
	return &Loop{origin: time.Now(), wallTime: wallTime, poller: poller, stopped: make(chan struct{}), onWakeup: func(_, _ time.Duration) {}}
}

// Close releases the descriptors of a loop that is not running.
func (l *Loop) Close() error { return l.poller.close() }

// Now returns the monotonic time since New. Any goroutine may call it.
func (l *Loop) Now() time.Duration { return time.Since(l.origin) }

// WallTime returns the calendar time. Any goroutine may call it.
func (l *Loop) WallTime() time.Time { return l.wallTime() }

// AfterFunc runs callback on the loop after delay. It must be called on the loop, or before Run.
func (l *Loop) AfterFunc(delay time.Duration, callback func()) platform.Timer {
	return l.timers.Add(l.Now()+max(0, delay), callback)
}

// WatchDescriptor runs onReadable on the loop whenever descriptor has new input, until it is closed. It is edge-triggered,
// so onReadable must consume all input or post an event that does. It may also run without input. WatchDescriptor must be
// called on the loop, or before Run. It returns errors.ErrUnsupported unless the loop comes from Open on Linux.
func (l *Loop) WatchDescriptor(descriptor int, onReadable func()) error {
	return l.poller.watchDescriptor(descriptor, onReadable)
}

// RunBeforeIdle runs callback once when no other event is ready, or after MaxBatchTime. So one system call can serve a
// whole chain of events. It must be called on the loop, or before Run.
func (l *Loop) RunBeforeIdle(callback func()) { l.idleCallbacks = append(l.idleCallbacks, callback) }

// ShouldYield reports whether an event that works through a queue should post the rest, so that descriptors and timers
// get their turn. It must be called on the loop.
func (l *Loop) ShouldYield() bool { return l.Now()-l.batchStartTime >= YieldTime }

// Post queues event from any goroutine. It never blocks, so each caller bounds what it has outstanding.
func (l *Loop) Post(event func()) {
	l.mutex.Lock()
	l.posted = append(l.posted, event)
	wasWaiting := l.isWaiting
	l.isWaiting = false
	l.mutex.Unlock()
	if wasWaiting {
		l.poller.wake()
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

// Run processes events until ctx ends. Descriptors and posted events precede timers, so that a timeout never expires
// while the awaited message is already queued.
func (l *Loop) Run(ctx context.Context) {
	defer close(l.stopped)
	defer context.AfterFunc(ctx, func() { l.Post(func() {}) })()
	l.poller.run(func() (isDone bool) {
		startTime, isPosted := l.finishWait()
		for now := startTime; ctx.Err() == nil; now = l.Now() {
			if l.runBatch(now) && l.prepareWait() {
				l.moderation.recordWork(startTime, l.idleTime, isPosted)
				return ctx.Err() != nil
			}
		}
		return true
	})
}

// runBatch polls the descriptors once, and runs events until none is ready or MaxBatchTime has passed. It reports whether
// none is ready.
func (l *Loop) runBatch(now time.Duration) (isIdle bool) {
	l.batchStartTime = now
	l.poller.handleDescriptors()
	for !isIdle && now-l.batchStartTime < MaxBatchTime {
		l.mutex.Lock()
		events := l.posted
		l.posted = l.spareEvents
		l.mutex.Unlock()
		l.runEvents(events)
		// A timer that has expired during a long event waits for the next poll.
		for expiry := min(l.Now(), l.batchStartTime+MaxBatchTime); l.findDeadline() <= expiry; {
			l.timers.RunNext()
		}
		now = l.Now()
		isIdle = l.findDeadline() > now && !l.hasPostedEvents()
	}
	callbacks := l.idleCallbacks
	l.idleCallbacks = l.spareEvents
	l.runEvents(callbacks)
	return isIdle
}

func (l *Loop) runEvents(events []func()) {
	for _, event := range events {
		event()
	}
	clear(events)
	l.spareEvents = events[:0]
}

func (l *Loop) hasPostedEvents() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.posted) > 0
}

func (l *Loop) findDeadline() time.Duration {
	if deadline, found := l.timers.NextDeadline(); found {
		return deadline
	}
	return noDeadline
}

// prepareWait sets the poller's timer, unless it finds an event that is ready and reports false.
func (l *Loop) prepareWait() bool {
	deadline, now := l.findDeadline(), l.Now()
	if deadline <= now || len(l.idleCallbacks) > 0 {
		return false
	}
	l.idleTime = now
	deadline, isTicking := l.moderation.computeWakeupTime(now, deadline)
	if isTicking != l.isTicking {
		l.isTicking = isTicking
		l.poller.setMasked(isTicking)
	}
	if deadline != l.armedDeadline {
		l.armedDeadline = deadline
		l.poller.setTimer(deadline - now)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isWaiting = len(l.posted) == 0
	return l.isWaiting
}

// finishWait reports whether Post has ended the wait.
func (l *Loop) finishWait() (now time.Duration, isPosted bool) {
	l.mutex.Lock()
	isPosted, l.isWaiting = !l.isWaiting, false
	l.mutex.Unlock()
	now = l.Now()
	l.onWakeup(now, max(0, now-l.armedDeadline))
	return now, isPosted
}

// OnWakeup sets the listener that runs whenever the loop has been idle. delay is how long the loop has then waited for a
// processor although a timer had expired. It must be called before Run.
func (l *Loop) OnWakeup(listener func(now, delay time.Duration)) { l.onWakeup = listener }
