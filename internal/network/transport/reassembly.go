package transport

import (
	"bytes"
	"maps"
	"slices"

	"furrow.example/furrow/internal/platform"
)

// incomingMessage is a message that is incomplete, or that follows an incomplete one.
type incomingMessage struct {
	encodedMessage
	receivedBytes rangeSet
	isDelivered   bool
}

func (m *incomingMessage) isComplete() bool {
	return m.receivedBytes.covers(interval{0, uint64(len(m.payload))})
}

// reassembler is the receiving end of a lane. It delivers each message at most once: an urgent one as soon as it is
// complete, and the others in order.
type reassembler struct {
	// nextSequence is the first message that has been neither delivered nor abandoned.
	nextSequence  uint64
	messages      map[uint64]*incomingMessage
	bufferedBytes int
}

// addFragment reports false if f contradicts an earlier fragment or exceeds the lane's window.
func (r *reassembler) addFragment(f *fragment, deliver func(encodedMessage)) bool {
	if f.firstSequence > r.nextSequence {
		r.skipTo(f.firstSequence, deliver)
	}
	message := r.messages[f.sequence]
	switch {
	case f.sequence < r.nextSequence:
	case f.sequence == r.nextSequence && message == nil && uint64(len(f.data)) == f.messageSize:
		r.nextSequence++
		deliver(encodedMessage{f.service, bytes.Clone(f.data)})
	default:
		if message == nil {
			message = r.startMessage(f)
		}
		if message == nil || uint64(len(message.payload)) != f.messageSize {
			return false
		}
		if !message.isDelivered { // Otherwise its handler owns the payload.
			copy(message.payload[f.offset:], f.data)
			message.receivedBytes.add(interval{f.offset, f.offset + uint64(len(f.data))})
		}
		if laneSettings[f.lane].class == platform.ClassUrgent {
			message.deliverIfComplete(deliver)
		}
	}
	for ; r.messages[r.nextSequence] != nil && r.messages[r.nextSequence].isComplete(); r.nextSequence++ {
		r.removeMessage(r.nextSequence).deliverIfComplete(deliver)
	}
	return true
}

func (m *incomingMessage) deliverIfComplete(deliver func(encodedMessage)) {
	if !m.isDelivered && m.isComplete() {
		m.isDelivered = true
		deliver(m.encodedMessage)
	}
}

// startMessage returns nil if the lane's window has no room for the message of f.
func (r *reassembler) startMessage(f *fragment) *incomingMessage {
	if r.bufferedBytes+int(f.messageSize) > laneWindowBytes+laneSettings[f.lane].maxMessageBytes {
		return nil
	}
	if r.messages == nil {
		r.messages = map[uint64]*incomingMessage{}
	}
	started := &incomingMessage{encodedMessage: encodedMessage{f.service, make([]byte, f.messageSize)}}
	r.messages[f.sequence] = started
	r.bufferedBytes += len(started.payload) + messageOverheadBytes
	return started
}

func (r *reassembler) removeMessage(sequence uint64) *incomingMessage {
	removed := r.messages[sequence]
	delete(r.messages, sequence)
	r.bufferedBytes -= len(removed.payload) + messageOverheadBytes
	return removed
}

// skipTo stops waiting for the messages below sequence. The sender has discarded them, or sent them to an earlier
// process of this node.
func (r *reassembler) skipTo(sequence uint64, deliver func(encodedMessage)) {
	for _, buffered := range slices.Sorted(maps.Keys(r.messages)) {
		if buffered < sequence {
			r.removeMessage(buffered).deliverIfComplete(deliver)
		}
	}
	r.nextSequence = sequence
}

func (r *reassembler) discardMessages() { *r = reassembler{nextSequence: r.nextSequence} }
