package executor

import (
	"sync"
	"time"
)

// A countdown measures its timeout in at least countdownIntervalCount intervals.
const countdownIntervalCount = 8

// maxTimerLatency is the delay of a timer that is not taken for a pause.
const maxTimerLatency = 5 * time.Millisecond

// countdown is a timer for which a pause of the whole process counts as one interval at most. Such a pause would
// otherwise use an attempt of a healthy message.
type countdown struct {
	interval time.Duration
	expire   func()

	mutex     sync.Mutex
	timer     *time.Timer
	isRunning bool
	// remaining is the time to the expiry, as of startTime.
	remaining time.Duration
	startTime time.Time
}

func newCountdown(timeout time.Duration, expire func()) *countdown {
	c := &countdown{interval: timeout / countdownIntervalCount, expire: expire}
	c.setRemaining(timeout)
	return c
}

func (c *countdown) setRemaining(remaining time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRunning, c.remaining, c.startTime = true, remaining, time.Now()
	if c.timer == nil {
		c.timer = time.AfterFunc(c.interval, func() { c.finishInterval(time.Now()) })
	} else {
		c.timer.Reset(c.interval)
	}
}

func (c *countdown) stop() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRunning = false
	c.timer.Stop()
}

func (c *countdown) finishInterval(now time.Time) {
	c.mutex.Lock()
	c.remaining -= min(now.Sub(c.startTime), c.interval+maxTimerLatency)
	c.startTime = now
	hasExpired := c.isRunning && c.remaining <= 0
	if c.isRunning = c.isRunning && !hasExpired; c.isRunning {
		c.timer.Reset(c.interval)
	}
	c.mutex.Unlock()
	if hasExpired {
		c.expire()
	}
}
