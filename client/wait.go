package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"furrow.example/furrow/internal/base/backoff"
)

const (
	minRetryDelay = 25 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
)

// sleepUnlessCanceled reports whether duration passed before ctx ended.
func sleepUnlessCanceled(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// retrySchedule spaces the retries of one operation. The first retry is immediate, because it goes to another node.
type retrySchedule struct {
	client *Client
	delay  time.Duration
}

// waitForRetry returns nil when an operation that failed with cause should be tried again, or else its final error.
func (b *retrySchedule) waitForRetry(ctx context.Context, cause error) error {
	if b.client.lifetime.Err() != nil {
		return ErrClosed
	}
	if onRetry := b.client.config.OnRetry; onRetry != nil && ctx.Err() == nil {
		onRetry(cause)
	}
	if !sleepUnlessCanceled(ctx, backoff.AddJitter(b.delay, rand.Int64N)) {
		return explainCancellation(ctx, cause)
	}
	b.delay = backoff.DoubleDelay(b.delay, minRetryDelay, max(maxRetryDelay, b.client.timeScale.getScale().FailureTimeout()))
	return nil
}

// explainCancellation returns the error of ctx, with the error, if any, that delayed the operation until then.
func explainCancellation(ctx context.Context, lastError error) error {
	if lastError == nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w (%w)", lastError, ctx.Err())
}

// condition is a condition variable whose waits end with a context. All calls must hold the same mutex.
type condition struct{ changed chan struct{} }

func (c *condition) broadcast() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// waitUntil releases mutex while it waits. It reports whether isSatisfied held before ctx ended.
func (c *condition) waitUntil(ctx context.Context, mutex *sync.Mutex, isSatisfied func() bool) bool {
	for !isSatisfied() {
		if ctx.Err() != nil {
			return false
		}
		if c.changed == nil {
			c.changed = make(chan struct{})
		}
		changed := c.changed
		mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		mutex.Lock()
	}
	return true
}
