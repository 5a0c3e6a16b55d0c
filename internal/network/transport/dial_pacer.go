package transport

import (
	"time"

	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/platform"
)

const (
	// handshakeBytes is what the dialer of one handshake sends.
	handshakeBytes = 5000
	// dialBurst is how far the dials for queued messages may run ahead of their spacing. Other dials get half of it.
	dialBurst = 200 * time.Millisecond
)

// dialPacer spaces the handshakes that a node starts. After a restart it needs one with every peer, and on a slow link
// concurrent handshakes lose each other's packets, and repeat them.
type dialPacer struct{ busyUntil time.Time }

// computeDelay returns how long a dial must wait.
func (d *dialPacer) computeDelay(now time.Time, isMessageQueued bool) time.Duration {
	burst := dialBurst
	if !isMessageQueued {
		burst /= 2
	}
	return max(burst, d.busyUntil.Sub(now)) - burst
}

// recordDial gives handshakes at most half of uplink, and reports whether enough is left for a hedged dial.
func (d *dialPacer) recordDial(now time.Time, scale timescale.Scale, uplink platform.Uplink) (mayHedge bool) {
	spacing := max(scale.ScaleInterval(platform.HandshakeSpacing), uplink.ComputeSendTime(2*handshakeBytes))
	d.busyUntil = now.Add(max(0, d.busyUntil.Sub(now)) + spacing)
	return d.computeDelay(now, false) == 0
}
