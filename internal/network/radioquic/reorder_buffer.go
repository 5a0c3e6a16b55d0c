package radioquic

import (
	"bytes"
	"net"
	"slices"
	"time"
)

const (
	// maxReorderWindow bounds the time by which a reorderBuffer delays the detection of a loss.
	maxReorderWindow = 250 * time.Millisecond
	// maxHeldCount bounds its memory.
	maxHeldCount = 2048
	// maxGapCount is the number of skipped ranges whose late arrival a flow recognizes.
	maxGapCount = 16
	// reorderWindowDecay is the inverse of the fraction by which each skipped range shortens a window.
	reorderWindowDecay = 64
)

// receivedPacket is a datagram with its control messages.
type receivedPacket struct {
	data, control []byte
	source        net.Addr
}

// reorderBuffer restores the order of each flow's packets. quic-go takes a packet for lost once three later ones are
// acknowledged, so it would send most packets of a path with several routes again and again.
//
// A flow waits for a missing packet only after one has arrived late, so a path that keeps the order gets no delay.
type reorderBuffer struct {
	flows flowTable[receivedFlow]
	// waiting lists the flows that hold packets, and heldCount is the number of those.
	waiting   []*receivedFlow
	heldCount int
}

type receivedFlow struct {
	isStarted    bool
	nextSequence uint16
	// source is that of the packet before nextSequence.
	source net.Addr
	// window is how long a packet waits for earlier ones.
	window time.Duration
	// held is in the order of sequence numbers.
	held []heldPacket
	gaps []sequenceGap
}

type heldPacket struct {
	receivedPacket
	sequence uint16
	// deadline is the earliest one of this packet and its successors in receivedFlow.held.
	deadline time.Time
}

// sequenceGap is a range of packets that a flow has skipped.
type sequenceGap struct {
	start, end    uint16
	detectionTime time.Time
}

func compareSequences(a, b uint16) int { return int(int16(a - b)) }

// holdPacket removes the sequence number from packet. It keeps a copy and returns true if the packet has to wait.
// A late packet gets the source of the newest, so that it does not move the connection back to an earlier address.
func (b *reorderBuffer) holdPacket(packet *receivedPacket, now time.Time) bool {
	id, sequence, found := removeSequence(packet.data)
	if !found {
		return false
	}
	flow := b.flows.getEntry(id)
	if !flow.isStarted {
		flow.isStarted, flow.nextSequence = true, sequence
	}
	switch distance := compareSequences(sequence, flow.nextSequence); {
	case distance < 0:
		if flow.recordLatePacket(sequence, now) {
			packet.source = flow.source
		}
		return false
	case distance == 0 || flow.window == 0 || b.heldCount >= maxHeldCount:
		flow.advancePast(sequence, packet.source, now)
		return false
	}
	if len(flow.held) == 0 {
		b.waiting = append(b.waiting, flow)
	}
	index, _ := slices.BinarySearchFunc(flow.held, sequence, func(held heldPacket, sequence uint16) int {
		return compareSequences(held.sequence, sequence)
	})
	added := heldPacket{receivedPacket{bytes.Clone(packet.data), bytes.Clone(packet.control), packet.source}, sequence, now.Add(flow.window)}
	if index < len(flow.held) {
		added.deadline = flow.held[index].deadline
	}
	flow.held = slices.Insert(flow.held, index, added)
	b.heldCount++
	return true
}

// takePacket returns a held packet that is next in its flow, or whose wait has ended. If there is none, deadline is the
// end of the first wait, or zero.
func (b *reorderBuffer) takePacket(now time.Time) (packet receivedPacket, deadline time.Time) {
	for index, flow := range b.waiting {
		first := flow.held[0]
		distance := compareSequences(first.sequence, flow.nextSequence)
		if distance > 0 && now.Before(first.deadline) {
			if deadline.IsZero() || first.deadline.Before(deadline) {
				deadline = first.deadline
			}
			continue
		}
		if distance >= 0 {
			flow.advancePast(first.sequence, first.source, first.deadline.Add(-flow.window))
		}
		b.heldCount--
		if flow.held[0], flow.held = (heldPacket{}), flow.held[1:]; len(flow.held) == 0 {
			b.waiting = slices.Delete(b.waiting, index, index+1)
		}
		return first.receivedPacket, time.Time{}
	}
	return receivedPacket{}, deadline
}

// advancePast skips the missing packets before sequence, which have been missing since detectionTime.
func (f *receivedFlow) advancePast(sequence uint16, source net.Addr, detectionTime time.Time) {
	if sequence != f.nextSequence {
		f.gaps = append(f.gaps[max(0, len(f.gaps)+1-maxGapCount):], sequenceGap{f.nextSequence, sequence, detectionTime})
		f.window -= f.window / reorderWindowDecay
	}
	f.nextSequence, f.source = sequence+sequenceStep, source
}

// recordLatePacket lengthens the window so that it would have covered the packet. It returns false for a packet that
// is in no gap, such as a duplicate.
func (f *receivedFlow) recordLatePacket(sequence uint16, now time.Time) bool {
	for _, gap := range f.gaps {
		if sequence-gap.start < gap.end-gap.start {
			f.window = max(f.window, min(now.Sub(gap.detectionTime)*5/4, maxReorderWindow))
			return true
		}
	}
	return false
}
