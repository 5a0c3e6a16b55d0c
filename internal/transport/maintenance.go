package transport

import (
	"slices"
	"time"
)

const (
	maintenanceInterval = time.Second

	idleTimeout = 30 * time.Second
	// Above softConnectionLimit connections, they are released after shortIdleTimeout.
	softConnectionLimit = 96
	shortIdleTimeout    = 12 * time.Second
	// keepaliveInterval is below both idle timeouts, so that the peer leaves a kept connection open.
	keepaliveInterval = 9 * time.Second
	// retiredTimeout lets the last frames of a retired connection arrive, even through a fade.
	retiredTimeout = 2 * time.Second

	// For contactDuration after a drop, a peer is pinged or, without a session, dialed every contactInterval. So the
	// reconnect listeners run even if neither node sends anything.
	contactInterval = 15 * time.Second
	contactDuration = 5 * time.Minute

	// maxSessionCount bounds the keys that are kept for nodes which have left.
	maxSessionCount = 4096
)

// runMaintenance serves all timeouts that need no precision with one timer.
func (t *Transport) runMaintenance() {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			t.maintainPeers()
		case <-t.ctx.Done():
			return
		}
	}
}

func (t *Transport) maintainPeers() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	var recentRTTs []time.Duration
	var leastRecent *peer
	for _, p := range t.peers {
		p.maintain(now)
		if p.smoothedRTT > 0 && now.Sub(p.lastHeardTime) < 2*maintenanceInterval {
			recentRTTs = append(recentRTTs, p.smoothedRTT)
		}
		if len(p.sessions) > 0 && (leastRecent == nil || p.lastHeardTime.Before(leastRecent.lastHeardTime)) {
			leastRecent = p
		}
	}
	if len(recentRTTs) > 0 {
		slices.Sort(recentRTTs)
		t.typicalRTT = recentRTTs[len(recentRTTs)/2]
	}
	if len(t.sessions) > maxSessionCount {
		leastRecent.removeSessions(func(*session) bool { return true })
	}
}

func (p *peer) maintain(now time.Time) {
	for _, c := range p.connections {
		c.maintain(now)
	}
	if p.current == nil && p.queuedBytes > 0 {
		p.discardLanes(now.Add(-queueTimeout))
	}
	if p.dropTime.IsZero() || now.Sub(p.dropTime) > contactDuration {
		return
	}
	p.sendPing()
	if !p.hasHealthySession() && now.Sub(p.dialer.lastDialTime) >= contactInterval {
		p.dialer.needsContact = true
		p.dialIfNeeded()
	}
}

func (c *connection) maintain(now time.Time) {
	p, idleTime := c.peer, now.Sub(c.activityTime)
	timeout := idleTimeout
	if p.transport.stats.ConnectionCount > softConnectionLimit {
		timeout = shortIdleTimeout
	}
	switch {
	case c != p.current:
		if c.session.isConfirmed() && idleTime >= retiredTimeout && c.isQuiet() {
			c.close(closeIdle)
		}
	case idleTime < maintenanceInterval || c.transferCount > 0:
		p.recordRTT(c.conn.ConnectionStats().SmoothedRTT)
	case now.Before(p.keepConnectedUntil):
		if idleTime >= keepaliveInterval {
			c.sendKeepalive()
		}
	case idleTime >= timeout:
		c.activityTime = now
		c.retire()
	}
}
