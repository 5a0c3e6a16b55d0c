package transport

import (
	"slices"
	"time"
)

const (
	// reorderingMemory is how long both ends tolerate reordering after its last occurrence.
	reorderingMemory = 10 * time.Second
	// maxLostPacketCount bounds the packets that are remembered as lost, in case their acks still arrive.
	maxLostPacketCount = 64
)

// reordering measures by how much packets arrive after later ones, as in RACK (RFC 8985). The zero value has seen none.
type reordering struct {
	delay      time.Duration
	sampleTime time.Time
	// lostPackets have no message.
	lostPackets []sentSpan
}

// getDelay returns how much longer than a round trip the ack of a passed packet may take, or 0 on an ordered path.
func (r *reordering) getDelay(now time.Time) time.Duration {
	if r.delay == 0 || now.Sub(r.sampleTime) > reorderingMemory {
		return 0
	}
	return r.delay
}

// recordLateAck takes the ack of a packet that was sent at sendTime, before another one that is acknowledged already.
func (r *reordering) recordLateAck(now, sendTime time.Time, roundTripTime time.Duration) {
	excess := min(max(now.Sub(sendTime)-roundTripTime, time.Millisecond), 2*roundTripTime)
	r.delay, r.sampleTime = max(r.getDelay(now)*255/256, excess*5/4), now
}

func (r *reordering) recordLoss(lost *sentSpan) {
	if len(r.lostPackets) == maxLostPacketCount {
		r.lostPackets = dropPrefix(r.lostPackets, 1)
	}
	r.lostPackets = append(r.lostPackets, sentSpan{packetNumber: lost.packetNumber, sendTime: lost.sendTime})
}

// reviseLosses finds the packets in acked that were taken for lost.
func (r *reordering) reviseLosses(now time.Time, acked rangeSet, roundTripTime time.Duration) {
	r.lostPackets = slices.DeleteFunc(r.lostPackets, func(lost sentSpan) bool {
		isAcked := acked.contains(lost.packetNumber)
		if isAcked {
			r.recordLateAck(now, lost.sendTime, roundTripTime)
		}
		return isAcked || now.Sub(lost.sendTime) > 4*roundTripTime
	})
}
