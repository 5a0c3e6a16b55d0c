package transport

import (
	"bytes"
	"encoding/binary"
	"slices"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/radioquic"
)

const (
	datagramFixedBytes = 7
	// maxFragmentBytes is the largest payload of one datagram.
	maxFragmentBytes = radioquic.MaxPacketBytes - sealedHeaderBytes - tagBytes - datagramFixedBytes - binary.MaxVarintLen64
	maxFragmentCount = 4
	// maxPartialMessages exceeds the number of fragmented messages that a sender can have unacknowledged.
	maxPartialMessages = maxUrgentQueueBytes/maxFragmentBytes + 1
)

// datagramKind values are part of the wire format.
type datagramKind uint8

const (
	// kindHeartbeat is a whole message. It is answered by kindEcho if it has a timestamp.
	kindHeartbeat datagramKind = iota
	// kindFragment is a part of an urgent message.
	kindFragment
	// kindAck confirms a whole urgent message, and returns the timestamp of the fragment that caused it.
	kindAck
	// kindPing asks for kindEcho.
	kindPing
	// kindEcho returns a timestamp.
	kindEcho
	kindCount
)

// datagram is the plaintext of a sealed packet:
//
//	kind (1) | service (1) | fragment index, last fragment index (4 bits each) | timestamp (4) | message id (uvarint) | payload
type datagram struct {
	kind                             datagramKind
	service                          platform.Service
	fragmentIndex, lastFragmentIndex uint8
	// timestamp is in microseconds, modulo 2^32, on the clock of the node that measures. Zero means none.
	timestamp uint32
	messageID uint64
	payload   []byte
}

func (d datagram) appendTo(buffer []byte) []byte {
	buffer = append(buffer, byte(d.kind), byte(d.service), d.fragmentIndex<<4|d.lastFragmentIndex)
	buffer = binary.BigEndian.AppendUint32(buffer, d.timestamp)
	return append(binary.AppendUvarint(buffer, d.messageID), d.payload...)
}

// parseDatagram returns a datagram whose payload is a part of encoded.
func parseDatagram(encoded []byte) (d datagram, ok bool) {
	if len(encoded) < datagramFixedBytes {
		return datagram{}, false
	}
	messageID, idBytes := binary.Uvarint(encoded[datagramFixedBytes:])
	if idBytes <= 0 {
		return datagram{}, false
	}
	d = datagram{
		kind:              datagramKind(encoded[0]),
		service:           platform.Service(encoded[1]),
		fragmentIndex:     encoded[2] >> 4,
		lastFragmentIndex: encoded[2] & 0xf,
		timestamp:         binary.BigEndian.Uint32(encoded[3:]),
		messageID:         messageID,
		payload:           encoded[datagramFixedBytes+idBytes:],
	}
	return d, d.kind < kindCount && d.fragmentIndex <= d.lastFragmentIndex && d.lastFragmentIndex < maxFragmentCount
}

// reassembler joins the fragments of one session's urgent messages, and remembers which messages were delivered.
type reassembler struct {
	delivered replayWindow
	partials  []*partialMessage
}

type partialMessage struct {
	id        uint64
	fragments [maxFragmentCount][]byte
}

// addFragment returns the payload of the message if fragment completes it.
func (r *reassembler) addFragment(fragment datagram) (payload []byte, isComplete bool) {
	if fragment.lastFragmentIndex == 0 {
		return bytes.Clone(fragment.payload), true
	}
	index := slices.IndexFunc(r.partials, func(partial *partialMessage) bool { return partial.id == fragment.messageID })
	if index < 0 {
		if len(r.partials) == maxPartialMessages {
			r.partials = slices.Delete(r.partials, 0, 1) // Safe, because a retransmission has all fragments.
		}
		index = len(r.partials)
		r.partials = append(r.partials, &partialMessage{id: fragment.messageID})
	}
	fragments := r.partials[index].fragments[:fragment.lastFragmentIndex+1]
	fragments[fragment.fragmentIndex] = bytes.Clone(fragment.payload)
	if slices.ContainsFunc(fragments, func(received []byte) bool { return received == nil }) {
		return nil, false
	}
	r.partials = slices.Delete(r.partials, index, index+1)
	return slices.Concat(fragments...), true
}
