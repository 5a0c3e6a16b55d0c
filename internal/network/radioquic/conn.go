package radioquic

import (
	"context"
	"fmt"
	"time"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/monotime"

	"furrow.example/furrow/internal/network/congestion"
)

const (
	// StallTimeout is how long packets may go unacknowledged before their connection is closed.
	StallTimeout = 8 * time.Second
	// stallErrorCode is outside the ranges of HTTP/3 and of the node protocol.
	stallErrorCode = 0x4000
)

// probePayload makes a probe large enough that a restarted peer answers it with a stateless reset.
var probePayload [32]byte

// Conn is a QUIC connection that uses the endpoint's congestion controller.
//
// QUIC doubles its probe timeout during a fade, and so can stay silent for as long again after it. A stalled Conn
// sends probes at a steady rate instead. The first acknowledgement makes QUIC retransmit everything that was lost.
type Conn struct {
	*quic.Conn
	controller controller
	probeTimer *time.Timer // guarded by the controller's mutex
}

func (e *Endpoint) newConn(quicConn *quic.Conn) *Conn {
	c := &Conn{Conn: quicConn}
	c.controller = controller{
		mutex:      &e.uplinkMutex,
		path:       e.uplink.NewPath(),
		pacedUntil: monotime.Now(),
		onStall:    func() { c.scheduleProbe(congestion.ComputeProbeInterval(0)) },
		// quic-go never reduces the packet size of a connection, so the client has to dial again.
		onReducedMTU: func() { go c.closeStalled("the path MTU has decreased") },
	}
	quicConn.SetCongestionControl(&c.controller)
	context.AfterFunc(quicConn.Context(), c.releaseUplink)
	return c
}

func (c *Conn) scheduleProbe(delay time.Duration) {
	if c.probeTimer == nil {
		c.probeTimer = time.AfterFunc(delay, c.sendProbe)
	} else {
		c.probeTimer.Reset(delay)
	}
}

func (c *Conn) sendProbe() {
	silence, isStalled := c.allowProbe()
	if !isStalled {
		return
	}
	if silence >= StallTimeout {
		c.closeStalled(fmt.Sprintf("no acknowledgement for %v", StallTimeout))
	} else {
		// This fails only if the connection is closed, or if the peer is a foreign client without QUIC datagrams.
		_ = c.SendDatagram(probePayload[:])
	}
}

func (c *Conn) closeStalled(reason string) {
	_ = c.CloseWithError(stallErrorCode, reason) // It always returns nil.
}

func (c *Conn) allowProbe() (silence time.Duration, isStalled bool) {
	c.controller.mutex.Lock()
	defer c.controller.mutex.Unlock()
	if !c.controller.path.IsStalled() || c.controller.isClosed {
		return 0, false
	}
	silence = monotime.Since(c.controller.progressTime)
	c.controller.isProbeAllowed = true
	c.scheduleProbe(congestion.ComputeProbeInterval(silence))
	return silence, true
}

func (c *Conn) releaseUplink() {
	c.controller.mutex.Lock()
	defer c.controller.mutex.Unlock()
	c.controller.isClosed = true
	c.controller.path.SetBytesInFlight(0)
}
