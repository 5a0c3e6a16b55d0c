package radio

import (
	"encoding/binary"
	"math"
	"net/netip"
	"sync"
	"time"
)

const (
	headerMagic = 0x52_44_49_4f
	headerBytes = 25
	// maxTrainLength packets to one address share a datagram of the underlying socket, each behind its own header.
	maxTrainLength = 6
	datagramBytes  = maxTrainLength * (headerBytes + MTU)
)

// header precedes each payload on the underlying socket, and tells the receiver about the sender's end of the path.
// It holds only durations, so the two clocks need not agree. It is not counted as traffic.
type header struct {
	queueDelay    time.Duration
	roundTripTime time.Duration
	jitter        time.Duration
	loss          float64
	payloadBytes  int
	isLocal       bool
	// cell is that of the sender, in a mesh.
	cell int
}

func (h header) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, headerMagic)
	for _, duration := range [...]time.Duration{h.queueDelay, h.roundTripTime, h.jitter} {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(duration.Microseconds()))
	}
	buffer = binary.BigEndian.AppendUint32(buffer, math.Float32bits(float32(h.loss)))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(h.payloadBytes))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(h.cell))
	if h.isLocal {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

func parseHeader(data []byte) (parsed header, ok bool) {
	if len(data) < headerBytes || binary.BigEndian.Uint32(data) != headerMagic {
		return header{}, false
	}
	parsed = header{
		queueDelay:    time.Duration(binary.BigEndian.Uint32(data[4:])) * time.Microsecond,
		roundTripTime: time.Duration(binary.BigEndian.Uint32(data[8:])) * time.Microsecond,
		jitter:        time.Duration(binary.BigEndian.Uint32(data[12:])) * time.Microsecond,
		loss:          float64(math.Float32frombits(binary.BigEndian.Uint32(data[16:]))),
		payloadBytes:  int(binary.BigEndian.Uint16(data[20:])),
		cell:          int(binary.BigEndian.Uint16(data[22:])),
		isLocal:       data[24] == 1,
	}
	return parsed, parsed.payloadBytes <= min(MTU, len(data)-headerBytes)
}

// packet is a received payload.
type packet struct {
	port   *port
	source netip.AddrPort
	// due is when the packet reaches the downlink queue and, once it is in that queue, when it leaves it.
	due time.Duration
	// isFollowed means that a later packet of the same train will arrive, whose wakeup this one waits for.
	isFollowed bool
	length     int
	buffer     [MTU]byte
}

var packetPool = sync.Pool{New: func() any { return new(packet) }}

func newPacket(payload []byte, source netip.AddrPort) *packet {
	p := packetPool.Get().(*packet)
	p.source, p.length, p.isFollowed = source, copy(p.buffer[:], payload), false
	return p
}

func (p *packet) release() {
	p.port = nil
	packetPool.Put(p)
}

func (p *packet) payload() []byte { return p.buffer[:p.length] }

func (p *packet) wireSize() int { return computeWireSize(len(p.payload()), p.source) }

// computeWireSize adds the IP and UDP headers to payloadSize.
func computeWireSize(payloadSize int, peer netip.AddrPort) int {
	if peer.Addr().Is6() {
		return payloadSize + 40 + 8
	}
	return payloadSize + 20 + 8
}

// packetHeap implements heap.Interface, earliest packet first.
type packetHeap []*packet

func (h *packetHeap) Len() int           { return len(*h) }
func (h *packetHeap) Less(i, j int) bool { return (*h)[i].due < (*h)[j].due }
func (h *packetHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *packetHeap) Push(value any)     { *h = append(*h, value.(*packet)) }

func (h *packetHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return last
}
