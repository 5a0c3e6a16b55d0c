package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/apernet/quic-go"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/network/radioquic"
	"furrow.example/furrow/internal/network/udpbatch"
)

// After the TLS handshake, the dialer sends its hello on a stream, the acceptor answers with its own, and the dialer
// closes the connection. The dialer sends messages without waiting for the answer. The acceptor ignores a connection
// until the hello arrives, so the surplus connections of a hedged dial have no effect.
//
// The functions in this file take the mutex.

// The TLS handshake negotiates one of these versions of the hellos and the sealed packets, and fails if the two nodes
// have none in common.
const protocolVersion2 = "furrow/2"

// protocolVersions is in order of preference.
var protocolVersions = []string{protocolVersion2}

const helloTimeout = 5 * time.Second

// The QUIC application error codes with which a connection ends. The values are part of the wire format.
const (
	closeFinished quic.ApplicationErrorCode = iota
	closeFailed
	closeRevoked
)

var (
	errDialedSelf      = errors.New("the peer has this node's name")
	errRevoked         = errors.New("node credentials are revoked, and so is their name; enroll the machine under another name")
	errSessionReplaced = errors.New("later handshakes have replaced the session")
)

// hello is encoded as two big-endian integers.
type hello struct{ Disk, Incarnation uint64 }

// connectPeer dials the node expectedName, or any node if that is empty, and returns its name after its hello.
func (t *Transport) connectPeer(ctx context.Context, expectedName string, plan dialPlan) (name string, err error) {
	conn, err := t.endpoint.Dial(ctx, plan.addresses, plan.hedgeInterval, t.buildTLSConfig(expectedName))
	if err != nil {
		return "", err
	}
	return t.establishSession(conn, true)
}

func (t *Transport) acceptConnections() {
	for {
		conn, err := t.endpoint.Accept(t.ctx)
		if err != nil {
			if t.ctx.Err() == nil {
				t.logger.Error("node socket failed", "address", t.socket.LocalAddr(), "error", err)
			}
			return
		}
		t.goroutines.Go(func() {
			if _, err := t.establishSession(conn, false); err != nil {
				t.logger.Debug("inbound handshake failed", "address", conn.RemoteAddr(), "error", err)
			}
		})
	}
}

// establishSession exchanges hellos on conn, and closes it.
func (t *Transport) establishSession(conn *radioquic.Conn, isDialer bool) (name string, err error) {
	t.connectionCount.Add(1)
	defer t.connectionCount.Add(-1)
	defer func() { closeConn(conn, err) }()
	ctx, cancel := context.WithTimeout(t.ctx, helloTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { closeConn(conn, ctx.Err()) })()

	state := conn.ConnectionState().TLS
	if name = pki.GetPeerName(state); name == t.self.Name {
		return "", errDialedSelf
	}
	suite := selectCipherSuite(state)
	secret, err := state.ExportKeyingMaterial(sessionExporterLabel, nil, suite.computeSecretBytes())
	if err != nil {
		return "", fmt.Errorf("export the session keys for node %q: %w", name, err)
	}
	var s *session
	t.updatePeer(name, func(p *peer) { s = newSession(p, udpbatch.ConvertAddress(conn.RemoteAddr()), suite, secret, isDialer) })
	if isDialer {
		err = t.greetAcceptor(conn, s)
	} else {
		err = t.greetDialer(conn, s)
	}
	if err != nil {
		t.updatePeer(name, func(p *peer) { p.removeSessions(func(other *session) bool { return other == s }) })
		return "", fmt.Errorf("exchange hellos with node %q: %w", name, err)
	}
	return name, nil
}

func (t *Transport) greetAcceptor(conn *radioquic.Conn, s *session) error {
	stream, err := conn.OpenStream()
	if err != nil {
		return err
	}
	if err := binary.Write(stream, binary.BigEndian, hello{t.self.Disk, t.self.Incarnation}); err != nil {
		return err
	}
	if err := t.addSession(s, conn.ConnectionStats().MinRTT); err != nil {
		return err
	}
	var received hello
	if err := binary.Read(stream, binary.BigEndian, &received); err != nil {
		return err
	}
	return t.confirmSession(s, received)
}

func (t *Transport) greetDialer(conn *radioquic.Conn, s *session) error {
	stream, err := conn.AcceptStream(context.Background())
	if err != nil {
		return err
	}
	var received hello
	if err := binary.Read(stream, binary.BigEndian, &received); err != nil {
		return err
	}
	if err := t.addSession(s, conn.ConnectionStats().MinRTT); err != nil {
		return err
	}
	if err := t.confirmSession(s, received); err != nil {
		return err
	}
	if err := binary.Write(stream, binary.BigEndian, hello{t.self.Disk, t.self.Incarnation}); err != nil {
		return err
	}
	<-conn.Context().Done()
	return nil
}

// addSession lets the peer send on s.
func (t *Transport) addSession(s *session, roundTripTime time.Duration) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := s.peer
	if p.isRevoked {
		return errRevoked
	}
	if !p.hasHealthySession() {
		p.retransmitFlight()
	}
	if len(p.sessions) == maxSessionsPerPeer {
		oldest := p.sessions[0]
		p.removeSessions(func(other *session) bool { return other == oldest })
	}
	p.sessions = append(p.sessions, s)
	t.sessions[s.id] = s
	p.lastHeardTime = time.Now()
	if radioquic.IsMeasured(roundTripTime) {
		p.recordRTT(roundTripTime)
		p.path.RecordHandshake(roundTripTime)
	}
	p.activate()
	return nil
}

// confirmSession lets the peer receive on s. The hello proves that its sender holds the keys.
func (t *Transport) confirmSession(s *session, received hello) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sessions[s.id] != s {
		return errSessionReplaced
	}
	p := s.peer
	s.member = ident.Member{Name: p.name, Disk: received.Disk, Incarnation: received.Incarnation}
	p.setMember(s.member)
	p.latestAddress, p.dialer.needsContact = s.address.String(), false
	t.stats.HandshakeCount++
	t.handleEarlyPackets(s)
	p.activate()
	p.recordReachable()
	p.transport.setRevoked(false)
	p.restartDial() // ends a dial loop that has become redundant
	return nil
}

// closeConn tells the peer the result of the handshake, and returns when conn has ended.
func closeConn(conn *radioquic.Conn, result error) {
	code, reason := closeFinished, ""
	if errors.Is(result, errRevoked) {
		code, reason = closeRevoked, errRevoked.Error()
	} else if result != nil {
		code, reason = closeFailed, result.Error()
	}
	_ = conn.CloseWithError(code, reason) // It always returns nil.
}
