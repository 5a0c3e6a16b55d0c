package transport

import (
	"time"

	"furrow.example/furrow/internal/base/timescale"
)

// The sender of a packet states how long its ack may wait for a packet that can carry it. A long wait saves most packets
// that have only an ack. It costs time only if the last packet to a peer is lost, because a gap is reported at once.

const (
	// baseAckDelay exceeds the time that a peer takes to answer after an fsync.
	baseAckDelay = 25 * time.Millisecond
	// Acks are prompt while more than maxLazyQueuedBytes are unacknowledged or unsent, and while the recent lossSampleCount
	// spans had more than maxLazyLossShare of repetitions.
	maxLazyQueuedBytes = 16 << 10
	lossSampleCount    = 64
	maxLazyLossShare   = 0.05
)

// ackDelayCode is an index into ackDelays.
type ackDelayCode byte

// ackDelays grows by a factor that lets the ack of a reply wait for the commit, which needs the other follower's reply too.
var ackDelays = [maxAckDelayCode + 1]time.Duration{1: baseAckDelay, 3 * baseAckDelay, 9 * baseAckDelay}

// computeDuration needs roundTripTime for a sender that states no delay, as protocol 3 does.
func (c ackDelayCode) computeDuration(roundTripTime time.Duration) time.Duration {
	if c == 0 {
		return min(roundTripTime/2, baseAckDelay)
	}
	return ackDelays[c]
}

// selectPromptAckDelay allows about a heartbeat interval: a lost packet then costs little beside a fade. A full channel
// allows more. Other packets have the next code.
func (t *Transport) selectPromptAckDelay() ackDelayCode {
	if max(t.TimeScale().HeartbeatInterval(), channelAckDelayFactor*t.MeasureChannelDelay()) >= 2*baseAckDelay {
		return 2
	}
	return 1
}

// needsPromptAck reports whether the next span of l must not be late, may fill a window, or is likely to be lost. The first
// data after an urgent message usually ends a failover.
func (p *peer) needsPromptAck(l *lane, now time.Time) bool {
	isUrgent := l.rank == rankUrgent || now.Sub(p.urgentTime) < timescale.BaseTimeout || l.isRealtimeFlow()
	mayFillWindow := !p.path.IsLight() || p.queuedBytes > min(maxLazyQueuedBytes, p.path.WindowBytes()/2)
	return isUrgent || mayFillWindow || len(l.repeats) > 0 || p.repetitionShare > maxLazyLossShare
}

// limitAckDelay adapts the unfinished packet to a span of l, and returns its delay.
func (w *trainWriter) limitAckDelay(l *lane) time.Duration {
	p, code := w.peer, ackDelayCode(w.plaintext[0]>>ackDelayShift)
	if w.plaintext[0]&flagAckDeferred != 0 {
		return code.computeDeferredDuration()
	}
	if p.needsPromptAck(l, w.now) {
		code = p.transport.selectPromptAckDelay()
		w.plaintext[0] = w.plaintext[0]&(1<<ackDelayShift-1) | byte(code)<<ackDelayShift
	}
	if p.repetitionShare -= p.repetitionShare / lossSampleCount; len(l.repeats) > 0 && !l.repeats[0].isCopy {
		p.repetitionShare += 1.0 / lossSampleCount
	}
	// The ack also covers the earlier packets.
	for index := len(p.flight.spans) - 1; index >= 0; index-- {
		sent := &p.flight.spans[index]
		limit := w.now.Sub(sent.sendTime) + ackDelays[code]
		if sent.message != nil && sent.ackDelay <= limit {
			break
		}
		sent.ackDelay = min(sent.ackDelay, limit)
	}
	return ackDelays[code]
}
