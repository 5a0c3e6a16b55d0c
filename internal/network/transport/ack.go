package transport

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/network/congestion"
)

const (
	// maxAckIntervals limits the largest ack to a third of a packet.
	maxAckIntervals = 24
	// maxAckDelay exceeds the time that a peer takes to answer after an fsync, so that the answer carries the ack.
	maxAckDelay = 25 * time.Millisecond
	minAckDelay = 2 * time.Millisecond
)

func computeAckDelay(roundTripTime time.Duration) time.Duration {
	return min(max(roundTripTime/2, minAckDelay), maxAckDelay)
}

// receivedPackets records the packet numbers from one process, to reject replays and to acknowledge them.
type receivedPackets struct {
	numbers rangeSet
	// forgottenEnd bounds the numbers that are too old to tell whether they are replays.
	forgottenEnd uint64
	// reportedEnds has the end of numbers at each of the last acks, oldest first. An interval is repeated in that many.
	reportedEnds [3]uint64
	// arrivalTime is the origin of ack.delay.
	arrivalTime time.Time
	// ackDeadline is zero unless the peer awaits an ack.
	ackDeadline time.Time
	// isAckAwaited means that the peer will probe unless it receives the next ack.
	isAckAwaited bool
}

func (r *receivedPackets) isReplay(number uint64) bool {
	return number < r.forgottenEnd || r.numbers.contains(number)
}

// add records a packet, and sets the deadline for its ack.
func (r *receivedPackets) add(number uint64, c *content, now time.Time, ackDelay time.Duration) {
	expected, needsAck := r.numbers.end(), c.flags&flagAckRequest != 0 || len(c.fragments) > 0
	if needsAck && number >= expected {
		r.arrivalTime = now
	}
	isDeferred := c.flags&flagAckDeferred != 0
	r.isAckAwaited = r.isAckAwaited || len(c.fragments) > 0 && !isDeferred
	switch {
	case c.isProbe() || number > expected: // A gap is reported at once, so that the peer retransmits.
		r.ackDeadline = now
	case isDeferred:
		r.ackDeadline = selectEarlier(r.ackDeadline, now.Add(deferredAckDelay))
	case needsAck:
		r.ackDeadline = selectEarlier(r.ackDeadline, now.Add(ackDelay))
	}
	if r.numbers.add(interval{number, number + 1}); len(r.numbers) > maxAckIntervals {
		r.forgottenEnd = r.numbers[0].end
		r.numbers = slices.Delete(r.numbers, 0, 1)
	}
}

// takeAck returns the ack for a packet that is about to be sent.
func (r *receivedPackets) takeAck(now time.Time) ack {
	first := len(r.numbers)
	for first > 0 && r.numbers[first-1].end >= r.reportedEnds[0] {
		first--
	}
	r.reportedEnds = [...]uint64{r.reportedEnds[1], r.reportedEnds[2], r.numbers.end()}
	r.ackDeadline, r.isAckAwaited = time.Time{}, false
	return ack{packets: r.numbers[first:], delay: now.Sub(r.arrivalTime), sendTime: congestion.NewTimestamp(now)}
}
