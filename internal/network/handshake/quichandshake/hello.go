package quichandshake

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/apernet/quic-go"

	"furrow.example/furrow/internal/network/handshake"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/network/radioquic"
	"furrow.example/furrow/internal/network/udpbatch"
)

// After the TLS handshake, the dialer sends its hello on a stream, the acceptor answers with its own, and the dialer
// closes the connection. The dialer sends messages without waiting for the answer. The acceptor ignores a connection
// until the hello arrives, so the surplus connections of a hedged dial have no effect.
//
// A hello is two big-endian integers. The functions in this file run on the goroutine of one handshake.

const helloTimeout = 5 * time.Second

// The QUIC application error codes with which a connection ends. The values are part of the wire format.
const (
	closeFinished quic.ApplicationErrorCode = iota
	closeFailed
	closeRevoked
)

// establishSession exchanges hellos on conn, and closes it.
func (h *Handshaker) establishSession(conn *radioquic.Conn, isDialer bool) (name string, err error) {
	h.connectionCount.Add(1)
	defer h.connectionCount.Add(-1)
	defer func() { closeConn(conn, err) }()
	ctx, cancel := context.WithTimeout(h.ctx, helloTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { closeConn(conn, ctx.Err()) })()

	state := conn.ConnectionState().TLS
	if name = pki.GetPeerName(state); name == h.config.Self.Name {
		return "", handshake.ErrDialedSelf
	}
	session := handshake.Session{PeerName: name, Address: udpbatch.ConvertAddress(conn.RemoteAddr())}
	if err := exportKeys(&session, state, isDialer); err != nil {
		return "", fmt.Errorf("export the session keys for node %q: %w", name, err)
	}
	if isDialer {
		err = h.greetAcceptor(conn, session)
	} else {
		err = h.greetDialer(conn, session)
	}
	if err != nil {
		h.config.Loop.Post(func() { h.transport.RemoveSession(session.ID) })
		return "", fmt.Errorf("exchange hellos with node %q: %w", name, err)
	}
	return name, nil
}

func (h *Handshaker) greetAcceptor(conn *radioquic.Conn, session handshake.Session) error {
	stream, err := conn.OpenStream()
	if err != nil {
		return err
	}
	if err := h.writeHello(stream); err != nil {
		return err
	}
	if err := h.addSession(conn, session); err != nil {
		return err
	}
	var received handshake.Hello
	if err := binary.Read(stream, binary.BigEndian, &received); err != nil {
		return err
	}
	return h.confirmSession(session.ID, received)
}

func (h *Handshaker) greetDialer(conn *radioquic.Conn, session handshake.Session) error {
	stream, err := conn.AcceptStream(context.Background())
	if err != nil {
		return err
	}
	var received handshake.Hello
	if err := binary.Read(stream, binary.BigEndian, &received); err != nil {
		return err
	}
	if err := h.addSession(conn, session); err != nil {
		return err
	}
	if err := h.confirmSession(session.ID, received); err != nil {
		return err
	}
	if err := h.writeHello(stream); err != nil {
		return err
	}
	<-conn.Context().Done()
	return nil
}

func (h *Handshaker) writeHello(stream *quic.Stream) error {
	return binary.Write(stream, binary.BigEndian, handshake.Hello{Disk: h.config.Self.Disk, Incarnation: h.config.Self.Incarnation})
}

func (h *Handshaker) addSession(conn *radioquic.Conn, session handshake.Session) error {
	if roundTripTime := conn.ConnectionStats().MinRTT; radioquic.IsMeasured(roundTripTime) {
		session.RoundTripTime = roundTripTime
	}
	return h.callOnLoop(func() error { return h.transport.AddSession(session) })
}

func (h *Handshaker) confirmSession(id handshake.SessionID, received handshake.Hello) error {
	return h.callOnLoop(func() error { return h.transport.ConfirmSession(id, received) })
}

func (h *Handshaker) callOnLoop(function func() error) error {
	var result error
	if err := h.config.Loop.Call(h.ctx, func() { result = function() }); err != nil {
		return err
	}
	return result
}

// closeConn tells the peer the result of the handshake, and returns when conn has ended.
func closeConn(conn *radioquic.Conn, result error) {
	code, reason := closeFinished, ""
	if errors.Is(result, handshake.ErrRevoked) {
		code, reason = closeRevoked, handshake.ErrRevoked.Error()
	} else if result != nil {
		code, reason = closeFailed, result.Error()
	}
	_ = conn.CloseWithError(code, reason) // It always returns nil.
}
