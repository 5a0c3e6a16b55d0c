package udpbatch

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"

	"furrow.example/furrow/internal/network/pathmtu"
)

// maxQueuedPacketCount bounds the packets that wait for the loop. Further ones are lost, as in a full socket.
const maxQueuedPacketCount = socketBufferBytes / pathmtu.Max

// plainSocket makes one call for each packet, and reads on a goroutine.
type plainSocket struct {
	net.PacketConn
	reader sync.WaitGroup

	mutex   sync.Mutex
	packets []Packet
}

func (s *plainSocket) StartReading(loop Loop, handle func([]Packet)) error {
	handleQueued := func() { handle(s.takePackets()) }
	s.reader.Go(func() {
		buffer := make([]byte, pathmtu.Max)
		for {
			length, source, err := s.ReadFrom(buffer)
			if errors.Is(err, net.ErrClosed) { // Any other error concerns one packet.
				return
			}
			if err == nil && s.queuePacket(Packet{bytes.Clone(buffer[:length]), ConvertAddress(source)}) {
				loop.Post(handleQueued)
			}
		}
	})
	return nil
}

func (s *plainSocket) queuePacket(packet Packet) (isFirst bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.packets) < maxQueuedPacketCount {
		s.packets = append(s.packets, packet)
	}
	return len(s.packets) == 1
}

func (s *plainSocket) takePackets() (packets []Packet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	packets, s.packets = s.packets, nil
	return packets
}

func (s *plainSocket) WriteSegments(data []byte, segmentBytes int, destination netip.AddrPort) error {
	address := net.UDPAddrFromAddrPort(destination)
	for segment := range slices.Chunk(data, segmentBytes) {
		if _, err := s.WriteTo(segment, address); err != nil {
			return err
		}
	}
	return nil
}

func (s *plainSocket) Close() error {
	defer s.reader.Wait()
	return s.PacketConn.Close()
}
