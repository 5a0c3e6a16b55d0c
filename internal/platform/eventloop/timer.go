package eventloop

import "time"

// wakeupTimer calls a function, possibly also before its deadline, on another goroutine.
type wakeupTimer interface {
	// setDelay replaces the deadline. delay must be positive.
	setDelay(delay time.Duration)
	close()
}

// runtimeTimer is a wakeupTimer that works on every system, and in virtual time.
type runtimeTimer struct{ timer *time.Timer }

func newRuntimeTimer(callback func()) wakeupTimer { return runtimeTimer{time.AfterFunc(0, callback)} }

func (t runtimeTimer) setDelay(delay time.Duration) { t.timer.Reset(delay) }

func (t runtimeTimer) close() { t.timer.Stop() }
