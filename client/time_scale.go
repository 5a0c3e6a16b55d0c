package client

import (
	"sync/atomic"
	"time"

	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/server/api/wire"
)

// sharedScale is the time scale that a node has announced. It is safe for concurrent use, and its zero value is the shortest.
type sharedScale struct{ failureTimeoutMs atomic.Uint32 }

func (s *sharedScale) getScale() timescale.Scale {
	return wire.DecodeTimeScale(s.failureTimeoutMs.Load())
}

// announcement is a Route or a DiscoverResponse.
type announcement interface {
	GetFailureTimeoutMs() uint32
	GetIsDetached() bool
	GetHasCells() bool
	GetAcceptsRanges() bool
}

func (e *exchange) recordAnnouncement(announced announcement) {
	e.timeScale.failureTimeoutMs.Store(announced.GetFailureTimeoutMs())
	e.client.location.recordAnnouncement(announced)
	if announced.GetAcceptsRanges() {
		e.client.hasProtocol4.Store(true)
	}
	// A detached node may have learned nothing yet.
	if fleet := &e.client.timeScale.failureTimeoutMs; !announced.GetIsDetached() || fleet.Load() == 0 {
		fleet.Store(announced.GetFailureTimeoutMs())
	}
}

// getSilenceExtension is Client.getSilenceExtension, and also covers the keepalives of the exchange's node.
func (e *exchange) getSilenceExtension() time.Duration {
	return max(e.client.getSilenceExtension(), computeSilenceExtension(e.timeScale.getScale()))
}

// getSilenceExtension returns how much longer a live node of this fleet can be silent than one with the shortest time scale,
// for which the client's timeouts are stated.
func (c *Client) getSilenceExtension() time.Duration {
	return computeSilenceExtension(c.timeScale.getScale())
}

func computeSilenceExtension(scale timescale.Scale) time.Duration {
	return scale.FailureTimeout() - timescale.BaseTimeout + scale.KeepaliveInterval() - wire.KeepaliveInterval
}

// getHedgeDelay allows for a handshake and a request, unless the fleet's fades are longer.
func (c *Client) getHedgeDelay() time.Duration {
	return max(minHedgeDelay, c.timeScale.getScale().ComputeHedgeDelay(c.transport.GetRoundTripTime()))
}
