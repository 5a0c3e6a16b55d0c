package udpbatch

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// receiveSlotCount trains are read with one system call.
	receiveSlotCount = 4
	// maxReceiveCallCount bounds one event of the loop, so that a flood of packets does not starve its timers.
	maxReceiveCallCount = 64
)

// receiveSlot is the memory that one MessageHeader points to.
type receiveSlot struct {
	source SocketAddress
	vector unix.Iovec
	// UDP_GRO is the only control message that the socket has enabled.
	control struct {
		unix.Cmsghdr
		segmentBytes int32
	}
	buffer *[64 << 10]byte
}

type batchReader struct {
	socket   *offloadSocket
	loop     Loop
	handle   func([]Packet)
	messages [receiveSlotCount]MessageHeader
	slots    [receiveSlotCount]receiveSlot
	packets  []Packet
	isPosted bool
}

func (s *offloadSocket) StartReading(loop Loop, handle func([]Packet)) error {
	r := &batchReader{socket: s, loop: loop, handle: handle}
	for index := range r.slots {
		slot := &r.slots[index]
		slot.buffer = new([64 << 10]byte)
		slot.vector = unix.Iovec{Base: &slot.buffer[0], Len: 64 << 10}
		r.resetSlot(index)
	}
	return loop.WatchDescriptor(s.descriptor, r.readPackets)
}

func (r *batchReader) resetSlot(index int) {
	slot, message := &r.slots[index], &r.messages[index]
	slot.source = SocketAddress{}
	message.Msghdr = unix.Msghdr{
		Name: &slot.source[0], Namelen: uint32(len(slot.source)), Iov: &slot.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&slot.control)),
	}
	message.SetControllen(int(unsafe.Sizeof(slot.control)))
}

func (r *batchReader) readPackets() {
	if r.isPosted {
		return
	}
	for range maxReceiveCallCount {
		count := ReceiveMessages(r.socket.descriptor, r.messages[:])
		r.packets = r.packets[:0]
		for index := range count {
			r.splitTrain(&r.messages[index], &r.slots[index])
			r.resetSlot(index)
		}
		if r.handle(r.packets); count < receiveSlotCount {
			return
		}
	}
	r.isPosted = true
	r.loop.Post(func() {
		r.isPosted = false
		r.readPackets()
	})
}

func (r *batchReader) splitTrain(message *MessageHeader, slot *receiveSlot) {
	source, segmentBytes := r.socket.zones.decodeAddress(&slot.source), int(message.Length)
	if int(message.Controllen) >= unix.CmsgLen(4) {
		segmentBytes = int(slot.control.segmentBytes)
	}
	for segment := range slices.Chunk(slot.buffer[:message.Length], max(1, segmentBytes)) {
		r.packets = append(r.packets, Packet{segment, source})
	}
}
