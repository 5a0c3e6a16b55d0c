package transport

import (
	"time"

	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/platform"
)

const (
	// handshakeBytes is what the dialer of one handshake sends.
	handshakeBytes = 5000
	// dialBurst is how far the dials for queued messages may run ahead of their spacing. Those for urgent messages get half as
	// much more, and so go first. Those without a message get half of it.
	dialBurst = 200 * time.Millisecond
)

// dialPacer spaces the handshakes that a node starts. After a restart it needs one with every peer, and on a slow link
// concurrent handshakes lose each other's packets, and repeat them.
type dialPacer struct{ busyUntil time.Time }

// selectDialBurst returns the burst of the next dial to p.
func (p *peer) selectDialBurst() time.Duration {
	switch {
	case p.lanes[laneExpress].queuedBytes+p.lanes[laneUrgent].queuedBytes > 0:
		return dialBurst * 3 / 2
	case p.queuedBytes > 0:
		return dialBurst
	default:
		return dialBurst / 2
	}
}

// computeDelay returns how long a dial that may run ahead by burst must wait.
func (d *dialPacer) computeDelay(now time.Time, burst time.Duration) time.Duration {
	return max(burst, d.busyUntil.Sub(now)) - burst
}

// recordDial gives handshakes at most half of uplink, and reports whether enough is left for a hedged dial.
func (d *dialPacer) recordDial(now time.Time, scale timescale.Scale, uplink platform.Uplink) (mayHedge bool) {
	spacing := max(scale.ScaleInterval(platform.HandshakeSpacing), uplink.ComputeSendTime(2*handshakeBytes))
	d.busyUntil = now.Add(max(0, d.busyUntil.Sub(now)) + spacing)
	return d.computeDelay(now, dialBurst/2) == 0
}
