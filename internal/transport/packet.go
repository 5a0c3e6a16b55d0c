package transport

import (
	"bytes"
	"net"
	"time"

	"furrow.example/furrow/internal/platform"
)

const (
	// pingInterval is how often a heartbeat measures the round-trip time.
	pingInterval = time.Second
	// heartbeatDialTimeout is how long one heartbeat without a healthy session keeps the dial loop running.
	heartbeatDialTimeout = time.Second
)

// handlePacket handles a packet that is not QUIC. It takes the mutex; the rest of this file needs it.
func (t *Transport) handlePacket(packet []byte, source net.Addr) {
	if len(packet) < sessionIDEnd {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s := t.sessions[sessionID(packet[1:sessionIDEnd])]
	switch {
	case packet[0] == packetSealed && s == nil:
		// The answer is no larger than the packet and is never answered, so it amplifies nothing.
		packet[0] = packetUnknownSession
		t.writePacket(packet[:sessionIDEnd], source)
	case packet[0] == packetSealed:
		if d, ok := s.open(packet); ok {
			s.address, s.isSuspect = source, false
			s.handleDatagram(d, time.Now())
		}
	case packet[0] == packetUnknownSession && s != nil && s.isConfirmed() && !s.isSuspect:
		// Before the hello, this answer means only that a datagram has overtaken the handshake.
		s.isSuspect = true
		s.peer.skipDialBackoff()
		s.peer.requireSession(heartbeatDialTimeout)
	}
}

func (s *session) handleDatagram(d datagram, now time.Time) {
	p := s.peer
	switch {
	case d.kind == kindAck || d.kind == kindEcho:
		if d.kind == kindAck {
			p.urgent.acknowledge(s, d.messageID)
		}
		p.recordRTT(time.Duration(p.transport.encodeTimestamp(now)-d.timestamp) * time.Microsecond)
		p.recordReachable()
	case !s.isConfirmed():
		return // The sender's incarnation is not known yet.
	case d.kind == kindFragment:
		s.handleFragment(d)
	default:
		if d.kind == kindHeartbeat {
			p.transport.inbox.offer(delivery{s.member, d.service, bytes.Clone(d.payload)}, platform.ClassHeartbeat, maxInboxBytes)
		}
		if d.timestamp != 0 {
			s.sendDatagram(datagram{kind: kindEcho, timestamp: d.timestamp})
		}
	}
	p.recordHeard(now)
}

func (s *session) handleFragment(d datagram) {
	if !s.reassembler.delivered.contains(d.messageID) {
		payload, isComplete := s.reassembler.addFragment(d)
		if !isComplete || !s.peer.transport.inbox.offer(delivery{s.member, d.service, payload}, platform.ClassUrgent, maxInboxBytes) {
			return
		}
		s.reassembler.delivered.add(d.messageID)
	} else if d.fragmentIndex != d.lastFragmentIndex {
		return // one acknowledgement for each copy of a message
	}
	s.sendDatagram(datagram{kind: kindAck, messageID: d.messageID, timestamp: d.timestamp})
}

func (p *peer) sendHeartbeat(service platform.Service, payload []byte) {
	if !p.hasHealthySession() {
		p.requireSession(heartbeatDialTimeout)
	}
	s := p.sendingSession()
	if s == nil {
		return
	}
	heartbeat := datagram{kind: kindHeartbeat, service: service, payload: payload}
	if now := time.Now(); now.Sub(s.lastPingTime) >= pingInterval {
		s.lastPingTime, heartbeat.timestamp = now, p.transport.encodeTimestamp(now)
	}
	s.sendDatagram(heartbeat)
}

// sendPing asks for an echo, if there is a session. A peer that has restarted answers that it has lost the keys.
func (p *peer) sendPing() {
	if s := p.sendingSession(); s != nil {
		s.sendDatagram(datagram{kind: kindPing, timestamp: p.transport.encodeTimestamp(time.Now())})
	}
}

func (s *session) sendDatagram(d datagram) {
	t := s.peer.transport
	t.writePacket(s.seal(t.packetBuffer[:], d), s.address)
}

func (t *Transport) writePacket(packet []byte, address net.Addr) {
	if t.ctx.Err() == nil {
		_, _ = t.socket.WriteTo(packet, address) // An error, such as a missing route, is packet loss.
	}
}

func (t *Transport) encodeTimestamp(now time.Time) uint32 {
	return max(1, uint32(now.Sub(t.startTime).Microseconds()))
}
