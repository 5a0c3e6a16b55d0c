package transport

import (
	"errors"
	"net/netip"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/handshake"
)

var errSessionReplaced = errors.New("later handshakes have replaced the session")

// SendHandshakePacket implements handshake.Transport.
func (t *Transport) SendHandshakePacket(data []byte, destination netip.AddrPort) {
	t.stats.Overhead[PurposeHandshake].addPacket(len(data) + getIPHeaderBytes(destination))
	t.writePackets(data, len(data), destination)
}

// AddSession implements handshake.Transport.
func (t *Transport) AddSession(added handshake.Session) error {
	p := t.getPeer(added.PeerName)
	if p.isRevoked {
		return handshake.ErrRevoked
	}
	if !p.hasHealthySession() {
		p.retransmitFlight()
	}
	if len(p.sessions) == maxSessionsPerPeer {
		t.RemoveSession(p.sessions[0].id)
	}
	s := &session{id: added.ID, peer: p, address: added.Address, sealer: added.Sealer, opener: added.Opener}
	p.sessions, t.sessions[s.id] = append(p.sessions, s), s
	p.lastHeardTime = t.now()
	if added.RoundTripTime > 0 {
		p.recordRTT(added.RoundTripTime)
		p.path.RecordHandshake(added.RoundTripTime)
	}
	p.activate()
	return nil
}

// ConfirmSession implements handshake.Transport.
func (t *Transport) ConfirmSession(id handshake.SessionID, hello handshake.Hello) error {
	s := t.sessions[id]
	if s == nil {
		return errSessionReplaced
	}
	p := s.peer
	s.member = ident.Member{Name: p.name, Disk: hello.Disk, Incarnation: hello.Incarnation}
	p.setMember(s.member)
	p.latestAddress, p.dialer.needsContact = s.address.String(), false
	t.stats.HandshakeCount++
	t.handleEarlyPackets(s)
	p.activate()
	p.recordReachable()
	t.setRevoked(false)
	p.restartDial() // ends a dial that has become redundant
	return nil
}

// RemoveSession implements handshake.Transport.
func (t *Transport) RemoveSession(id handshake.SessionID) {
	if s := t.sessions[id]; s != nil {
		s.peer.removeSessions(func(other *session) bool { return other == s })
	}
}
