package radioquic

import (
	"errors"
	"net"
	"slices"
	"syscall"

	"golang.org/x/net/ipv4"
)

// isDatagram reports whether packet lacks both the long-header bit and the fixed bit of QUIC.
func isDatagram(packet []byte) bool { return len(packet) > 0 && packet[0] < 0x40 }

// divertDatagrams returns a socket that passes non-QUIC packets to handle instead of returning them. quic-go's own
// ReadNonQUICPacket costs a goroutine switch per packet, and drops all but 32 packets of a burst.
func divertDatagrams(socket net.PacketConn, handle func(packet []byte, source net.Addr)) net.PacketConn {
	if handle == nil {
		handle = func([]byte, net.Addr) {}
	}
	if udpConn, ok := socket.(*net.UDPConn); ok {
		return &batchSocket{UDPConn: udpConn, reader: ipv4.NewPacketConn(udpConn), handle: handle}
	}
	return &plainSocket{PacketConn: socket, handle: handle}
}

type plainSocket struct {
	net.PacketConn
	handle func(packet []byte, source net.Addr)
}

func (s *plainSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		length, source, err := s.PacketConn.ReadFrom(buffer)
		if err != nil || !isDatagram(buffer[:length]) {
			return length, source, err
		}
		s.handle(buffer[:length], source)
	}
}

// batchSocket keeps the methods with which quic-go reads in batches and uses segmentation offload.
type batchSocket struct {
	*net.UDPConn
	reader *ipv4.PacketConn
	handle func(packet []byte, source net.Addr)
}

// ReadBatch returns at least one QUIC packet, or an error.
func (s *batchSocket) ReadBatch(messages []ipv4.Message, flags int) (int, error) {
	keptCount := 0
	for keptCount == 0 {
		count, err := s.reader.ReadBatch(messages, flags)
		if err != nil {
			return 0, err
		}
		for index, message := range messages[:count] {
			packet := message.Buffers[0][:message.N]
			if isDatagram(packet) {
				s.handle(packet, message.Addr)
				continue
			}
			if index != keptCount { // quic-go finds a buffer by its index, so the content must move.
				kept := &messages[keptCount]
				kept.N, kept.NN = copy(kept.Buffers[0], packet), copy(kept.OOB, message.OOB[:message.NN])
				kept.Addr = message.Addr
			}
			keptCount++
		}
	}
	return keptCount, nil
}

// WriteMsgUDP writes the packets one by one if the kernel refuses to segment them because they exceed the path's MTU.
// A single packet is fragmented instead.
func (s *batchSocket) WriteMsgUDP(packets, control []byte, address *net.UDPAddr) (length, controlLength int, err error) {
	length, controlLength, err = s.UDPConn.WriteMsgUDP(packets, control, address)
	if !errors.Is(err, syscall.EMSGSIZE) && !errors.Is(err, syscall.EINVAL) {
		return length, controlLength, err
	}
	for packet := range slices.Chunk(packets, MaxPacketBytes) {
		if _, err := s.WriteToUDP(packet, address); err != nil {
			return 0, 0, err
		}
	}
	return len(packets), len(control), nil
}
