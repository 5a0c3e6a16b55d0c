// Package connlimit bounds the number and the lifetime of a server's connections that have presented no valid token.
package connlimit

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"
)

// Limiter closes unauthenticated connections. It never refuses a new one, which would let idle connections lock out
// real clients. It closes the oldest connection of the host that has the most instead.
type Limiter struct {
	MaxCount int
	Timeout  time.Duration

	mutex sync.Mutex
	// pending holds the unauthenticated connections, oldest first.
	pending []*connection
}

type connection struct {
	limiter *Limiter
	host    string
	close   func()

	// The limiter's mutex guards these. timer is set while the connection is pending, and stopWatching while it is
	// authenticated.
	timer        *time.Timer
	stopWatching func() bool
	// streamCount and admission belong to AdmitStream, and the same mutex guards them. admission is set while a stream waits.
	streamCount int
	admission   chan struct{}
}

type connectionKey struct{}

// AddConnection tracks a new connection until ctx ends, and returns the base context of its requests.
func (l *Limiter) AddConnection(ctx context.Context, remote net.Addr, closeConnection func()) context.Context {
	host, _, _ := net.SplitHostPort(remote.String())
	c := &connection{limiter: l, host: host, close: closeConnection}
	l.runLocked(c.markPending)
	context.AfterFunc(ctx, func() { l.runLocked(c.stopTracking) })
	return context.WithValue(ctx, connectionKey{}, c)
}

// MarkAuthenticated exempts the connection of a request from the limits, until the validity of its token ends.
func MarkAuthenticated(request, validity context.Context) {
	c, found := request.Value(connectionKey{}).(*connection)
	if !found {
		return
	}
	c.limiter.runLocked(func() {
		if c.timer != nil {
			c.stopTracking()
			c.admitWaitingStream()
			c.stopWatching = context.AfterFunc(validity, func() { c.limiter.runLocked(c.handleRevocation) })
		}
	})
}

func (l *Limiter) runLocked(function func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	function()
}

func selectEvicted(candidates []*connection) *connection {
	counts := map[string]int{}
	for _, c := range candidates {
		counts[c.host]++
	}
	return slices.MaxFunc(candidates, func(a, b *connection) int { return counts[a.host] - counts[b.host] })
}

func (c *connection) markPending() {
	l := c.limiter
	if len(l.pending) >= l.MaxCount {
		selectEvicted(l.pending).closeIfPending()
	}
	l.pending = append(l.pending, c)
	c.timer = time.AfterFunc(l.Timeout, func() { l.runLocked(c.closeIfPending) })
}

func (c *connection) handleRevocation() {
	if c.stopWatching != nil {
		c.stopTracking()
		c.markPending()
	}
}

func (c *connection) closeIfPending() {
	if c.timer != nil {
		c.stopTracking()
		go c.close()
	}
}

func (c *connection) stopTracking() {
	if c.timer != nil {
		c.timer.Stop()
		c.limiter.pending = slices.DeleteFunc(c.limiter.pending, func(other *connection) bool { return other == c })
	}
	if c.stopWatching != nil {
		c.stopWatching()
	}
	c.timer, c.stopWatching = nil, nil
}
