package transport

import (
	"time"

	"furrow.example/furrow/internal/platform"
)

// A reply usually shares its packet with the first ack of its request. If that packet is lost, the requester misses the
// ack and probes, and the answer to the probe repeats the reply. So the reply needs no timely ack of its own: it has
// flagAckDeferred, and its ack waits for the next packet in that direction.

const (
	// maxDeferredBytes fits in a packet of the smallest MTU, together with the largest ack.
	maxDeferredBytes = 512
	// deferredAckDelay is how long a deferred ack waits for a packet that can carry it, at the base time scale.
	deferredAckDelay = time.Second
)

// computeDeferredDuration replaces computeDuration for a packet with flagAckDeferred. It is well below the queue timeout.
func (c ackDelayCode) computeDeferredDuration() time.Duration {
	if c == maxAckDelayCode {
		return 3 * deferredAckDelay
	}
	return deferredAckDelay
}

// deferral is the sender's state of deferred acks.
type deferral struct {
	// queuedBytes is the size of the messages in the unacknowledged packets with flagAckDeferred.
	queuedBytes int
	// isAnswered means that the peer answered the last reply at once. A reply then leaves the deferral to its answer,
	// which ends the exchange.
	isAnswered bool
}

// isIdle reports whether no message needs a timely ack.
func (p *peer) isIdle() bool {
	return p.queuedBytes == 0 || p.queuedBytes <= p.flight.deferral.queuedBytes && !p.path.IsStalled()
}

// hasOnlyReplies reports whether all that the peer lacks are new, small messages for the packet with its awaited ack.
func (p *peer) hasOnlyReplies() bool {
	if !p.received.isAckAwaited || p.queuedBytes > p.flight.deferral.queuedBytes+maxDeferredBytes || p.path.IsStalled() {
		return false
	}
	unsentBytes := 0
	for _, l := range p.lanes {
		if len(l.repeats) > 0 {
			return false
		}
		// An express message may need its second copy.
		if l.class == platform.ClassData || l.id == laneExpress && !p.isCopyUseful() {
			unsentBytes += l.countUnsentBytes()
		}
	}
	return p.queuedBytes == p.flight.deferral.queuedBytes+unsentBytes && p.sendingSession().isConfirmed()
}

// recordReplyAck notes whether the packet that has acknowledged reply answers it.
func (p *peer) recordReplyAck(reply *sentSpan, hasFragments bool, now time.Time) {
	maxDelay := ackDelays[p.transport.selectPromptAckDelay()+1]
	p.flight.deferral.isAnswered = hasFragments && now.Sub(reply.sendTime) <= p.estimateRTT()+p.rttVariation+maxDelay
}

// repeatDeferredSpans adds the replies that a probing peer lacks to the ack of its probe.
func (p *peer) repeatDeferredSpans() {
	if p.flight.deferral.queuedBytes == 0 {
		return
	}
	for _, sent := range p.flight.spans {
		if sent.isAckDeferred {
			p.repeatSpan(sent.span, true)
		}
	}
}
