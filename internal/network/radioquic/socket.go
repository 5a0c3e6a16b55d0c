package radioquic

import (
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"

	"furrow.example/furrow/internal/network/udpbatch"
)

// radioSocket is the socket that quic-go sees.
//
// A failed write is a lost packet. Routes and addresses vanish for moments on a mesh, and quic-go would close the
// connection, or after EINVAL repeat the write without end.
//
// It numbers the packets that it sends, and sorts those that it receives.
type radioSocket struct {
	net.PacketConn
	sequences sequenceWriter
	// received belongs to the one reader. It is nil if the endpoint's connection IDs have no marker.
	received *reorderBuffer

	deadlineMutex sync.Mutex
	// callerDeadline takes precedence over reorderDeadline. quic-go sets it only to stop its reader.
	callerDeadline, reorderDeadline time.Time
}

func wrapSocket(socket net.PacketConn, restoresOrder bool) net.PacketConn {
	wrapped := &radioSocket{PacketConn: socket}
	if restoresOrder {
		wrapped.received = &reorderBuffer{}
	}
	if udpConn, ok := socket.(*net.UDPConn); ok {
		return &radioUDPSocket{wrapped, udpConn, udpbatch.NewMessageConn(udpConn)}
	}
	return wrapped
}

func (s *radioSocket) WriteTo(packet []byte, address net.Addr) (int, error) {
	s.sequences.writeSequence(packet)
	_, _ = s.PacketConn.WriteTo(packet, address)
	return len(packet), nil
}

// ReadFrom returns an empty packet, which quic-go ignores, in place of one that has to wait.
func (s *radioSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	if packet, found := s.takeHeldPacket(); found {
		return copy(buffer, packet.data), packet.source, nil
	}
	length, source, err := s.PacketConn.ReadFrom(buffer)
	if s.isReorderTimeout(err) {
		return 0, nil, nil
	}
	if err == nil {
		length, source = s.admitPacket(receivedPacket{data: buffer[:length], source: source})
	}
	return length, source, err
}

// admitPacket returns a length of 0 for a packet that has to wait.
func (s *radioSocket) admitPacket(packet receivedPacket) (length int, source net.Addr) {
	if s.received != nil && s.received.holdPacket(&packet, time.Now()) {
		return 0, packet.source
	}
	return len(packet.data), packet.source
}

// takeHeldPacket sets the deadline of the next read if it finds none.
func (s *radioSocket) takeHeldPacket() (packet receivedPacket, found bool) {
	if s.received == nil {
		return packet, false
	}
	packet, deadline := s.received.takePacket(time.Now())
	if packet.data == nil && deadline != s.reorderDeadline {
		s.deadlineMutex.Lock()
		defer s.deadlineMutex.Unlock()
		if s.reorderDeadline = deadline; s.callerDeadline.IsZero() {
			_ = s.PacketConn.SetReadDeadline(deadline) // The read reports a closed socket.
		}
	}
	return packet, packet.data != nil
}

func (s *radioSocket) isReorderTimeout(err error) bool {
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	s.deadlineMutex.Lock()
	defer s.deadlineMutex.Unlock()
	return s.callerDeadline.IsZero()
}

func (s *radioSocket) SetReadDeadline(deadline time.Time) error {
	s.deadlineMutex.Lock()
	defer s.deadlineMutex.Unlock()
	s.callerDeadline = deadline
	return s.PacketConn.SetReadDeadline(deadline)
}

// radioUDPSocket adds the methods with which quic-go batches packets.
type radioUDPSocket struct {
	*radioSocket
	conn        *net.UDPConn
	messageConn *udpbatch.MessageConn
}

func (s *radioUDPSocket) SyscallConn() (syscall.RawConn, error) { return s.conn.SyscallConn() }
func (s *radioUDPSocket) SetReadBuffer(size int) error          { return s.conn.SetReadBuffer(size) }
func (s *radioUDPSocket) SetWriteBuffer(size int) error         { return s.conn.SetWriteBuffer(size) }

// ReadMsgUDP only completes quic.OOBCapablePacketConn. quic-go reads with ReadBatch.
func (s *radioUDPSocket) ReadMsgUDP(buffer, _ []byte) (length, controlLength, flags int, source *net.UDPAddr, err error) {
	length, address, err := s.ReadFrom(buffer)
	source, _ = address.(*net.UDPAddr)
	return length, 0, 0, source, err
}

// ReadBatch is ReadFrom for several packets.
func (s *radioUDPSocket) ReadBatch(messages []ipv4.Message, _ int) (int, error) {
	if packet, found := s.takeHeldPacket(); found {
		message := &messages[0]
		message.N, message.NN, message.Addr = copy(message.Buffers[0], packet.data), copy(message.OOB, packet.control), packet.source
		return 1, nil
	}
	count, err := s.messageConn.ReadBatch(messages)
	if s.isReorderTimeout(err) {
		messages[0].N, messages[0].NN = 0, 0
		return 1, nil
	}
	for index := range max(0, count) {
		message := &messages[index]
		message.N, message.Addr = s.admitPacket(receivedPacket{message.Buffers[0][:message.N], message.OOB[:message.NN], message.Addr})
	}
	return count, err
}

// WriteMsgUDP reports only a refusal to segment packets, after which quic-go writes them one by one.
func (s *radioUDPSocket) WriteMsgUDP(packets, control []byte, address *net.UDPAddr) (length, controlLength int, err error) {
	for packet := range slices.Chunk(packets, udpbatch.GetSegmentBytes(control)) {
		s.sequences.writeSequence(packet)
	}
	if err := s.messageConn.WriteMessage(packets, control, address); udpbatch.IsSegmentationError(err, control) {
		return 0, 0, err
	}
	return len(packets), len(control), nil
}
