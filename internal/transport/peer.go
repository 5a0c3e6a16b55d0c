package transport

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/ident"
	"furrow.example/furrow/internal/platform"
)

const (
	defaultRTT = 50 * time.Millisecond
	// A longer round trip than maxRTTSample measures a paused process, not a path.
	maxRTTSample = 2 * time.Second
	// maxSessionsPerPeer covers two simultaneous handshakes and the session that they replace.
	maxSessionsPerPeer = 3
	// A peer that is heard after outageThreshold of silence has returned from an outage.
	outageThreshold = time.Second
)

// peer is everything known about one other node. Its methods need the transport's mutex, unless they say otherwise.
type peer struct {
	transport *Transport
	name      string
	// member is the incarnation that sent the last hello.
	member    ident.Member
	isRevoked bool

	// advertisedAddress comes from SetAddress. latestAddress comes from there or from a handshake, whichever was later.
	advertisedAddress, latestAddress string
	dialer                           dialer
	keepConnectedUntil               time.Time

	// connections includes the retired ones. current is the one on which lanes send, or nil.
	connections []*connection
	current     *connection
	lanes       [laneCount]lane
	queuedBytes int

	// sessions all receive. The last one sends.
	sessions []*session
	urgent   urgentQueue

	smoothedRTT   time.Duration
	lastHeardTime time.Time
	// dropTime is when a message was last dropped. It is zero once the reconnect listeners have been told.
	dropTime time.Time
}

// send reports whether it has accepted message, whose encoding has the given size.
func (p *peer) send(service platform.Service, class platform.Class, message platform.Message, size int) bool {
	defer p.dialIfNeeded()
	switch {
	case class == platform.ClassHeartbeat:
		p.sendHeartbeat(service, platform.Encode(message))
	case class == platform.ClassUrgent && p.urgent.hasCapacity(size):
		p.sendUrgent(service, platform.Encode(message))
	default:
		return p.enqueueFrame(selectLane(class, size), service, message, size)
	}
	return true
}

func (p *peer) setAddress(address string) {
	if address == p.advertisedAddress {
		return
	}
	hasMoved := p.advertisedAddress != "" && address != p.latestAddress
	p.advertisedAddress, p.latestAddress = address, address
	if hasMoved {
		// The old address may stay silent, so do not wait for it to fail.
		for _, s := range p.sessions {
			s.isSuspect = true
		}
		if p.current != nil {
			p.current.retire()
		}
		p.restartDial()
	}
	p.dialIfNeeded()
}

func (p *peer) revoke() {
	p.isRevoked = true
	p.dialer.stop()
	p.removeSessions(func(*session) bool { return true })
	for _, c := range p.connections {
		c.close(closeRevoked)
	}
	p.discardLanes(time.Now())
	p.urgent.removeMessages(func(*urgentMessage) bool { return true })
}

// recordHello handles the hello that member sent on c, which proves that the peer holds the session of c.
func (p *peer) recordHello(c *connection, member ident.Member) {
	c.session.member = member
	if member != p.member {
		// Incarnations have no order, but only a running process completes a handshake: the other one has ended.
		isObsolete := func(s *session) bool { return s.isConfirmed() && s.member != member }
		p.member = member
		p.removeSessions(isObsolete)
		for _, other := range p.connections {
			if isObsolete(other.session) {
				other.close(closeReplaced)
			}
		}
	}
	p.latestAddress = c.session.address.String()
	p.transport.stats.HandshakeCount++
}

// recordHeard notes authenticated traffic from the peer.
func (p *peer) recordHeard(now time.Time) {
	hasReturned := now.Sub(p.lastHeardTime) > outageThreshold
	p.lastHeardTime = now
	p.resumeUrgent()
	if hasReturned {
		p.skipDialBackoff()
	}
}

func (p *peer) recordDrop() {
	p.dropTime = time.Now()
	p.transport.stats.DropCount++
}

// recordReachable notes that the peer receives this node's traffic, and tells the listeners if messages were dropped.
func (p *peer) recordReachable() {
	if p.dropTime.IsZero() || p.hasCongestedLane() { // The listeners resend, which must not overflow a lane again.
		return
	}
	p.dropTime = time.Time{}
	listeners := p.transport.reconnectListeners
	p.transport.post(func() {
		for _, listener := range listeners {
			listener(p.name)
		}
	})
}

func (p *peer) recordRTT(sample time.Duration) {
	if sample <= 0 || sample > maxRTTSample {
		return
	}
	p.smoothedRTT = cmp.Or(p.smoothedRTT, sample)
	p.smoothedRTT += (sample - p.smoothedRTT) / 4
	p.transport.typicalRTT = cmp.Or(p.transport.typicalRTT, sample)
}

func (p *peer) estimateRTT() time.Duration {
	return cmp.Or(p.smoothedRTT, p.transport.typicalRTT, defaultRTT)
}

// sendingSession returns the session for new datagrams, or nil.
func (p *peer) sendingSession() *session {
	if len(p.sessions) == 0 {
		return nil
	}
	return p.sessions[len(p.sessions)-1]
}

func (p *peer) hasHealthySession() bool {
	s := p.sendingSession()
	return s != nil && !s.isSuspect && s.sentCount < rekeyPacketCount
}

func (p *peer) addSession(added *session) {
	if len(p.sessions) == maxSessionsPerPeer {
		oldest := p.sessions[0]
		p.removeSessions(func(s *session) bool { return s == oldest })
	}
	p.sessions = append(p.sessions, added)
	p.transport.sessions[added.id] = added
	p.lastHeardTime = time.Now()
	p.resendUrgent()
}

func (p *peer) removeSessions(isSelected func(*session) bool) {
	p.sessions = slices.DeleteFunc(p.sessions, func(s *session) bool {
		if !isSelected(s) {
			return false
		}
		s.isSuspect = true
		delete(p.transport.sessions, s.id)
		return true
	})
}
