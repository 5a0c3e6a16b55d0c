package sim

import (
	"time"

	"furrow.example/furrow/internal/platform"
)

const (
	// A handshake takes one round trip for TLS and one for the hello. It costs each end as much CPU time as
	// handshakeMessageCount messages, and as much airtime as handshakePacketCount full packets.
	handshakeRoundTripCount = 2
	handshakeMessageCount   = 30
	handshakePacketCount    = 3
	// dialTimeout is how long a process dials for a session that no message waits for.
	dialTimeout = 15 * time.Second
)

// dialer is the state of a session with one peer.
type dialer struct {
	// session is the process that shares the keys. The sender learns of its end only from the answer of a successor.
	session   *process
	isDialing bool
	// needsSessionUntil is how long a session is required although no message waits for it.
	needsSessionUntil time.Duration
}

func (p *peer) hasSession() bool { return p.session != nil || !p.world.Link.HasTransport }

// canDecrypt reports whether the peer's host can read a packet that was sealed for receiver.
func (p *peer) canDecrypt(receiver *process) bool {
	return p.path.to.IsRunning() && p.path.to.process == receiver
}

// dropStaleSession handles an answer of the peer's present process.
func (p *peer) dropStaleSession() {
	if p.session != nil && p.session != p.path.to.process {
		p.session, p.hasDropped = nil, true
	}
}

// requireSession obtains a session, or checks in one round trip that the peer still holds it.
func (p *peer) requireSession() {
	p.needsSessionUntil = p.world.now + dialTimeout
	p.dialIfNeeded()
	if p.session != nil && p.session.hasEnded {
		p.world.After(p.path.getIdleRoundTripTime(), func() {
			if p.drawAnswer() {
				p.dropStaleSession()
				p.dialIfNeeded()
			}
		})
	}
}

func (p *peer) dialIfNeeded() {
	if !p.hasSession() && !p.isDialing {
		p.continueHandshake(handshakeRoundTripCount)
	}
}

// continueHandshake repeats each of the remaining round trips until it succeeds, or the session is no longer needed.
func (p *peer) continueHandshake(roundTripCount int) {
	isNeeded := !p.isIdle() || p.world.now < p.needsSessionUntil
	if p.isDialing = isNeeded && !p.hasSession() && !p.isRevoked && !p.network.process.hasEnded; !p.isDialing {
		return
	}
	if roundTripCount == 0 {
		p.isDialing = false
		p.path.to.process.network.getPeer(p.path.from.Name).openSession()
		p.openSession()
		return
	}
	p.world.After(p.path.drawDelay()+p.path.drawDelay(), func() {
		if !p.path.drawLoss() && p.drawAnswer() && !p.path.to.process.network.getPeer(p.path.from.Name).isRevoked {
			roundTripCount--
		} else {
			p.expireMessages()
		}
		p.continueHandshake(roundTripCount)
	})
}

func (p *peer) openSession() {
	p.dropStaleSession()
	p.session = p.path.to.process
	p.window.RecordHandshake(p.path.getIdleRoundTripTime())
	p.network.processor.charge(handshakeMessageCount * p.path.from.MessageTime)
	for range handshakePacketCount {
		p.path.transmitPacket(packetPayloadBytes)
	}
	p.network.flush()
}

func (n *network) HasSession(name string) bool {
	return name == n.process.host.Name || n.getPeer(name).hasSession()
}

func (n *network) EnsureSession(name string) {
	if name != n.process.host.Name {
		n.getPeer(name).requireSession()
	}
}

func (n *network) ScheduleHandshake(name string) {
	if n.world.Link.HasTransport {
		n.world.After(n.world.DrawDuration(time.Duration(len(n.world.hostOrder))*n.timeScale.ScaleInterval(platform.HandshakeSpacing)), func() { n.EnsureSession(name) })
	}
}
