package connlimit

import (
	"context"
	"slices"
)

const (
	// maxStreamCount streams of an unauthenticated connection are handled at a time.
	maxStreamCount = 16
	// maxWaitingCount such connections may have more. One QUIC frame opens thousands, which take memory while they wait.
	maxWaitingCount = 16
)

// AdmitStream blocks until another stream of the connection in ctx may be handled, and returns nil if ctx ends first. The caller
// runs release after the stream's handler. The calls for one connection must not overlap.
func AdmitStream(ctx context.Context) (release func()) {
	c, found := ctx.Value(connectionKey{}).(*connection)
	if !found {
		return func() {}
	}
	var admission chan struct{}
	c.limiter.runLocked(func() {
		if c.streamCount++; c.stopWatching != nil || c.streamCount <= maxStreamCount {
			return
		}
		waiting := slices.DeleteFunc(slices.Clone(c.limiter.pending), func(other *connection) bool { return other.admission == nil })
		if len(waiting) >= maxWaitingCount {
			selectEvicted(waiting).closeIfPending()
		}
		admission = make(chan struct{})
		c.admission = admission
	})
	if admission != nil {
		select {
		case <-admission:
		case <-ctx.Done():
			return nil
		}
	}
	return func() {
		c.limiter.runLocked(func() {
			if c.streamCount--; c.streamCount <= maxStreamCount {
				c.admitWaitingStream()
			}
		})
	}
}

func (c *connection) admitWaitingStream() {
	if c.admission != nil {
		close(c.admission)
		c.admission = nil
	}
}
