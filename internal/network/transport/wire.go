package transport

import (
	"encoding/binary"
	"math"
	"time"

	"furrow.example/furrow/internal/network/congestion"
	"furrow.example/furrow/internal/platform"
)

// The plaintext of a sealed packet. Sizes are in bytes, and a field without one is a uvarint.
//
//	content:    flags (1) | ack, if flagAck | heartbeat, if flagHeartbeat, or else fragment ...
//	ack:        timestamp (2) | delay in microseconds | interval count | (distance from the previous interval | length) ...
//	heartbeat:  service (1) | payload
//	fragment:   lane | service (1) | first sequence | sequence - first sequence | message size | offset | length (2) | data
const (
	flagAck = 1 << iota
	// flagPaused accompanies an ack while the sender's event loop is behind. It stops all but urgent messages.
	flagPaused
	// flagAckRequest asks for an ack without delay. That of a heartbeat has the usual delay, so that a reply can carry it.
	flagAckRequest
	flagHeartbeat
	// flagBulkThrottled accompanies an ack while the sender needs its downlink. It limits ClassBulk to one packet in flight.
	flagBulkThrottled
	// flagAckDeferred lets the ack of the packet's fragments wait for a second or more. The receiver may ignore it.
	// Without fragments, it means that the sender holds no message, so that a gap before the packet needs no ack.
	flagAckDeferred
	// The two highest bits are an ackDelayCode. The receiver may ignore it.
	ackDelayShift   = iota
	maxAckDelayCode = 3

	// paddingService has no handler. An MTU probe is a heartbeat for it.
	paddingService platform.Service = 255

	// maxFragmentHeaderBytes allows four bytes for each of the values below 2^28.
	maxFragmentHeaderBytes = 2 + binary.MaxVarintLen64 + 3*4 + 2
	// maxCounter bounds packet and message numbers, so that sums of them do not overflow.
	maxCounter = 1 << 56
)

// content is a decoded packet. Its byte slices are parts of the packet.
type content struct {
	flags     byte
	ack       ack
	heartbeat encodedMessage
	fragments []fragment
}

// isProbe reports whether the sender waits for the ack of this packet.
func (c *content) isProbe() bool { return c.flags&(flagAckRequest|flagHeartbeat) == flagAckRequest }

// ack lists received packet numbers.
type ack struct {
	packets rangeSet
	// delay is the time since the arrival of the newest packet that had fragments or flagAckRequest.
	delay    time.Duration
	sendTime congestion.Timestamp
}

// fragment is a part of a message. Each one describes the whole message, so that they can arrive in any order.
type fragment struct {
	lane    laneID
	service platform.Service
	// sequence counts the messages of the lane. The sender will never again send those below firstSequence.
	sequence, firstSequence uint64
	messageSize, offset     uint64
	data                    []byte
}

func (a ack) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(a.sendTime))
	buffer = binary.AppendUvarint(buffer, uint64(min(a.delay.Microseconds(), math.MaxUint32)))
	buffer = binary.AppendUvarint(buffer, uint64(len(a.packets)))
	var previousEnd uint64
	for _, packets := range a.packets {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, packets.start-previousEnd), packets.end-packets.start)
		previousEnd = packets.end
	}
	return buffer
}

// appendTo encodes as much of f.data as fits in the capacity of buffer, which must have room for the header.
func (f *fragment) appendTo(buffer []byte) (extended []byte, dataBytes int) {
	buffer = append(buffer, byte(f.lane), byte(f.service))
	for _, value := range [...]uint64{f.firstSequence, f.sequence - f.firstSequence, f.messageSize, f.offset} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	dataBytes = min(len(f.data), cap(buffer)-len(buffer)-2)
	return append(binary.BigEndian.AppendUint16(buffer, uint16(dataBytes)), f.data[:dataBytes]...), dataBytes
}

// decode replaces c, whose memory it reuses, and reports whether plaintext is well formed.
func (c *content) decode(plaintext []byte) bool {
	d := decoder{rest: plaintext}
	*c = content{flags: d.readByte(), ack: ack{packets: c.ack.packets[:0]}, fragments: c.fragments[:0]}
	if c.flags&flagAck != 0 {
		c.ack.sendTime = congestion.Timestamp(d.readByte())<<8 | congestion.Timestamp(d.readByte())
		c.ack.delay = time.Duration(d.readUvarint(math.MaxUint32)) * time.Microsecond
		for range d.readUvarint(maxAckIntervals) {
			start := c.ack.packets.end() + d.readUvarint(maxCounter)
			c.ack.packets = append(c.ack.packets, interval{start, start + d.readUvarint(maxCounter)})
		}
	}
	if c.flags&flagHeartbeat != 0 {
		c.heartbeat.service = platform.Service(d.readByte())
		c.heartbeat.payload = d.readBytes(len(d.rest))
	}
	for len(d.rest) > 0 {
		c.fragments = append(c.fragments, d.readFragment())
	}
	return !d.isMalformed
}

// decoder returns zero values after its first failure.
type decoder struct {
	rest        []byte
	isMalformed bool
}

func (d *decoder) require(condition bool) bool {
	if !condition {
		d.rest, d.isMalformed = nil, true
	}
	return condition
}

func (d *decoder) readBytes(count int) (value []byte) {
	if d.require(count <= len(d.rest)) {
		value, d.rest = d.rest[:count], d.rest[count:]
	}
	return value
}

func (d *decoder) readByte() byte {
	if value := d.readBytes(1); value != nil {
		return value[0]
	}
	return 0
}

func (d *decoder) readUvarint(limit uint64) uint64 {
	value, length := binary.Uvarint(d.rest)
	if !d.require(length > 0 && value <= limit) {
		return 0
	}
	d.rest = d.rest[length:]
	return value
}

func (d *decoder) readFragment() (f fragment) {
	f.lane = laneID(d.readUvarint(uint64(laneCount - 1)))
	f.service = platform.Service(d.readByte())
	f.firstSequence = d.readUvarint(maxCounter)
	f.sequence = f.firstSequence + d.readUvarint(laneWindowBytes/messageOverheadBytes)
	f.messageSize = d.readUvarint(uint64(laneSettings[f.lane].maxMessageBytes))
	f.offset = d.readUvarint(f.messageSize)
	f.data = d.readBytes(int(d.readByte())<<8 | int(d.readByte()))
	d.require(f.offset+uint64(len(f.data)) <= f.messageSize)
	return f
}
