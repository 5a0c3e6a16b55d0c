// Package quichandshake implements handshake.Handshaker with a mutual TLS handshake over QUIC, from which both ends export
// the keys of their session. A peer's name comes from its certificate.
//
// Each handshake runs on goroutines, so that its public-key operations do not delay the event loop. Its packets pass the loop.
package quichandshake

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"github.com/apernet/quic-go"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/handshake"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/network/radioquic"
	"furrow.example/furrow/internal/platform/eventloop"
)

// The TLS handshake negotiates one of these versions of the hellos and the sealed packets, and fails if the two nodes
// have none in common.
const protocolVersion2 = "furrow/2"

// protocolVersions is in order of preference.
var protocolVersions = []string{protocolVersion2}

// dialSlotCount exceeds the number of peers that a node loses with one zone.
const dialSlotCount = 32

// Config is what a Handshaker needs from its process.
type Config struct {
	Self         ident.Member
	Credentials  *pki.Credentials
	LocalAddress net.Addr
	Loop         *eventloop.Loop
	Logger       *slog.Logger
}

// Handshaker implements handshake.Handshaker, once Listen has succeeded.
type Handshaker struct {
	config     Config
	transport  handshake.Transport
	socket     *loopSocket
	endpoint   *radioquic.Endpoint
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	connectionCount atomic.Int32
}

// New returns a handshaker without a transport.
func New(config Config) *Handshaker { return &Handshaker{config: config} }

// Listen starts to accept handshakes for transport. Unless it fails, the caller must call Close.
func (h *Handshaker) Listen(transport handshake.Transport) error {
	if name := h.config.Credentials.Name(); h.config.Self.Name != name {
		return fmt.Errorf("node name %q differs from the name %q in its credentials", h.config.Self.Name, name)
	}
	h.transport = transport
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.socket = &loopSocket{handshaker: h, packets: make(chan receivedPacket, maxUnreadPacketCount)}
	h.endpoint = radioquic.NewEndpoint(h.socket, radioquic.Options{
		ResetKey:      new(h.config.Credentials.DeriveSecret("furrow node stateless reset")),
		DialSlotCount: dialSlotCount,
		GetTimeScale:  transport.TimeScale,
	})
	if err := h.endpoint.Listen(h.buildTLSConfig("")); err != nil {
		return errors.Join(err, h.Close())
	}
	h.goroutines.Go(h.acceptConnections)
	return nil
}

// Close ends all handshakes and waits for their goroutines. The event loop must have stopped.
func (h *Handshaker) Close() error {
	h.cancel()
	h.goroutines.Wait()
	return h.endpoint.Close()
}

// CountConnections implements handshake.Handshaker.
func (h *Handshaker) CountConnections() int { return int(h.connectionCount.Load()) }

// StartDial implements handshake.Handshaker.
func (h *Handshaker) StartDial(dial handshake.Dial, done func(peerName string, err error)) (cancel func()) {
	ctx, cancel := context.WithCancel(h.ctx)
	h.goroutines.Go(func() {
		name, err := h.connectPeer(ctx, dial)
		h.config.Loop.Post(func() {
			if ctx.Err() == nil {
				cancel()
				done(name, classifyError(err))
			}
		})
	})
	return cancel
}

func (h *Handshaker) connectPeer(ctx context.Context, dial handshake.Dial) (name string, err error) {
	conn, err := h.endpoint.Dial(ctx, dial.Addresses, dial.HedgeInterval, h.buildTLSConfig(dial.ExpectedName))
	if err != nil {
		return "", err
	}
	return h.establishSession(conn, true)
}

// acceptConnections returns after Close, because loopSocket has no other failure.
func (h *Handshaker) acceptConnections() {
	for {
		conn, err := h.endpoint.Accept(h.ctx)
		if err != nil {
			return
		}
		h.goroutines.Go(func() {
			if _, err := h.establishSession(conn, false); err != nil {
				h.config.Logger.Debug("inbound handshake failed", "address", conn.RemoteAddr(), "error", err)
			}
		})
	}
}

// classifyError returns a *handshake.RefusalError if err is a refusal.
func classifyError(err error) error {
	const noApplicationProtocol = 0x100 + 120 // the TLS alert, as a QUIC error code
	if transportErr, ok := errors.AsType[*quic.TransportError](err); ok && transportErr.ErrorCode.IsCryptoError() {
		if transportErr.ErrorCode == noApplicationProtocol {
			err = fmt.Errorf("the peer supports none of the protocols %q: it runs an incompatible release, or this is its API address: %w",
				protocolVersions, err)
		}
		return &handshake.RefusalError{Cause: err}
	}
	if closeErr, ok := errors.AsType[*quic.ApplicationError](err); ok && closeErr.ErrorCode == closeRevoked {
		return &handshake.RefusalError{Cause: err, IsSelfRevoked: closeErr.Remote}
	}
	return err
}

func (h *Handshaker) buildTLSConfig(expectedName string) *tls.Config {
	config := h.config.Credentials.PeerTLS(expectedName)
	config.NextProtos = protocolVersions
	return config
}
