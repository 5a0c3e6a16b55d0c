// Package handshake is the contract between package transport and the protocol that authenticates its peers and agrees on
// session keys. A node process uses package quichandshake, and the simulator a protocol without cryptography.
//
// Unless a comment says otherwise, all methods and callbacks run on the event loop.
package handshake

import (
	"crypto/cipher"
	"errors"
	"net/netip"
	"time"

	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/network/udpbatch"
)

const (
	// HedgeCount attempts of one dial, with their retransmissions, cover the usual fades.
	HedgeCount = 4
	// TagBytes is the overhead of Session.Sealer.
	TagBytes = 16
	// NonceBytes is the size of its nonce.
	NonceBytes = 12
)

// The errors on which a Transport or a Handshaker acts.
var (
	ErrDialedSelf = errors.New("the peer has this node's name")
	// ErrRevoked is the result of Transport.AddSession for a revoked peer.
	ErrRevoked = errors.New("node credentials are revoked, and so is their name; enroll the machine under another name")
)

// RefusalError means that either node has rejected the other's credentials or protocol.
type RefusalError struct {
	Cause error
	// IsSelfRevoked means that the peer has refused this node as revoked.
	IsSelfRevoked bool
}

func (e *RefusalError) Error() string { return e.Cause.Error() }
func (e *RefusalError) Unwrap() error { return e.Cause }

// SessionID is the same at both ends of a session.
type SessionID [8]byte

// Session is the result of one handshake.
type Session struct {
	ID             SessionID
	PeerName       string
	Address        netip.AddrPort
	Sealer, Opener cipher.AEAD
	// RoundTripTime is 0 if the handshake has not measured it.
	RoundTripTime time.Duration
}

// Hello identifies the process at one end of a session. The dialer sends its own first, and the acceptor answers.
type Hello struct{ Disk, Incarnation uint64 }

// Dial describes the attempts to reach one node.
type Dial struct {
	// ExpectedName is empty to accept any node of the cluster.
	ExpectedName string
	// Addresses has one element for each attempt. The next one starts after a failure, or after HedgeInterval.
	Addresses     []string
	HedgeInterval time.Duration
}

// Handshaker makes handshakes, and passes their sessions to a Transport.
type Handshaker interface {
	// StartDial runs done after the peer's hello or after a failure, but not after cancel, and not from within the call.
	// A handshake whose peer is authenticated already outlives cancel.
	StartDial(dial Dial, done func(peerName string, err error)) (cancel func())
	// HandlePacket takes a packet that belongs to no session. It must not retain packet.Data.
	HandlePacket(packet udpbatch.Packet)
	// CountConnections returns the number of handshakes that are exchanging hellos.
	CountConnections() int
}

// Transport is what a Handshaker needs of package transport.
type Transport interface {
	SendHandshakePacket(data []byte, destination netip.AddrPort)
	// AddSession lets the node send on session. A dialer calls it after sending its hello, an acceptor after receiving one.
	AddSession(session Session) error
	// ConfirmSession lets the node receive on a session. The hello proves that its sender holds the keys.
	ConfirmSession(id SessionID, hello Hello) error
	// RemoveSession follows a failed handshake.
	RemoveSession(id SessionID)
	// TimeScale may be called from any goroutine.
	TimeScale() timescale.Scale
}
