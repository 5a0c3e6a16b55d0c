package transport

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/network/congestion"
)

const (
	maintenanceInterval = time.Second

	// reassemblyTimeout is the silence after which a peer has long discarded the messages that it had started.
	reassemblyTimeout = 4 * queueTimeout

	// For contactDuration after a drop, a peer is pinged or, without a session, dialed every contactInterval. So the
	// reconnect listeners run even if neither node sends anything.
	contactInterval = 15 * time.Second
	contactDuration = 5 * time.Minute

	// maxNonMemberSessionCount bounds the keys that are kept for nodes which have left, or have never joined. A voter needs those
	// of all members.
	maxNonMemberSessionCount = 4096
)

// maintainPeers serves all timeouts that need no precision with one timer.
func (t *Transport) maintainPeers() {
	t.loop.AfterFunc(maintenanceInterval, t.maintainPeers)
	now := t.now()
	t.orderedPeers = slices.DeleteFunc(t.orderedPeers, func(p *peer) bool { return p.deleteIfExpired(now) })
	var recentRTTs, minRTTs []time.Duration
	var leastRecent *peer
	nonMemberSessionCount := 0
	for _, p := range t.orderedPeers {
		p.maintainSession(now)
		if p.smoothedRTT > 0 && now.Sub(p.lastHeardTime) < 2*maintenanceInterval {
			recentRTTs, minRTTs = append(recentRTTs, p.smoothedRTT), append(minRTTs, p.path.GetMinRTT())
		}
		if p.retention == memberRetention || len(p.sessions) == 0 {
			continue
		}
		if nonMemberSessionCount += len(p.sessions); leastRecent == nil || p.lastHeardTime.Before(leastRecent.lastHeardTime) {
			leastRecent = p
		}
	}
	if len(recentRTTs) > 0 {
		t.typicalRTT = findMedian(recentRTTs)
		t.loop.SetRoundTripTime(findMedian(minRTTs)) // A delay of events must not justify itself.
	}
	if nonMemberSessionCount > maxNonMemberSessionCount {
		leastRecent.removeSessions(func(*session) bool { return true })
	}
}

// findMedian sorts values.
func findMedian(values []time.Duration) time.Duration {
	slices.Sort(values)
	return values[len(values)/2]
}

func (p *peer) maintainSession(now time.Time) {
	scale := p.transport.TimeScale()
	if now.Sub(p.flight.progressTime) >= congestion.ComputeQueueTimeout(scale) {
		p.expireMessages(now)
	}
	if silence := now.Sub(p.lastHeardTime); silence >= reassemblyTimeout && !p.member.IsZero() {
		for id := range p.reassemblers {
			p.reassemblers[id].discardMessages()
		}
	}
	if p.dropTime.IsZero() || now.Sub(p.dropTime) > contactDuration {
		return
	}
	// The peer's first packet shows its return sooner, so these pings matter only if it has nothing to send.
	if silence := now.Sub(p.lastHeardTime); now.Sub(p.lastPingTime) >= min(silence/8, scale.ScaleInterval(pingInterval))-maintenanceInterval/2 {
		p.sendProbe(nil, now)
	}
	if !p.hasHealthySession() && now.Sub(p.dialer.lastDialTime) >= contactInterval {
		p.dialer.needsContact = true
		p.dialIfNeeded()
	}
}

// expireMessages releases what is kept for a peer that acknowledges nothing.
func (p *peer) expireMessages(now time.Time) {
	if p.queuedBytes == 0 { // Only unanswered pings are left.
		p.removeSpans(p.nextPacketNumber, func(sent *sentSpan) bool { return now.Sub(sent.sendTime) > maxRTTSample })
		return
	}
	p.startStall(now)
	p.discardLanes()
	p.recordDrop()
	if s := p.sendingSession(); s != nil && s.address.String() != p.advertisedAddress {
		p.suspectSessions() // A dial also tries the advertised address.
	}
}
