// Package udpbatch sends and receives several UDP packets with one system call, where the system supports that.
package udpbatch

import (
	"net"
	"net/netip"
	"slices"

	"furrow.example/furrow/internal/network/pathmtu"
)

const (
	// MaxSegmentCount full-size packets fit in the 64 KiB of one write.
	MaxSegmentCount = 44

	socketBufferBytes = 7 << 20
)

// Packet is one received UDP payload.
type Packet struct {
	Data []byte
	// Source is never an IPv4-mapped IPv6 address.
	Source netip.AddrPort
}

// Socket is the batched form of a net.PacketConn. It supports one reader and one writer at a time.
type Socket interface {
	// ReadPackets waits for at least one packet. The caller may use and modify the packets until its next call.
	ReadPackets() ([]Packet, error)
	// WriteSegments sends data as packets of segmentBytes each, of which the last may be shorter.
	WriteSegments(data []byte, segmentBytes int, destination netip.AddrPort) error
}

// Adapt returns the most efficient Socket that conn supports.
func Adapt(conn net.PacketConn) Socket {
	switch conn := conn.(type) {
	case Socket:
		return conn
	case *net.UDPConn:
		// Smaller buffers work, with more loss in bursts.
		_, _ = conn.SetReadBuffer(socketBufferBytes), conn.SetWriteBuffer(socketBufferBytes)
		return adaptUDP(conn)
	default:
		return &plainSocket{conn: conn}
	}
}

// ConvertAddress returns address, which must be a *net.UDPAddr, in the form of Packet.Source.
func ConvertAddress(address net.Addr) netip.AddrPort {
	udpAddress, _ := address.(*net.UDPAddr)
	return UnmapAddress(udpAddress.AddrPort())
}

// UnmapAddress replaces an IPv4-mapped IPv6 address by the IPv4 address.
func UnmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

// plainSocket makes one call for each packet.
type plainSocket struct {
	conn    net.PacketConn
	buffer  [pathmtu.Max]byte
	packets [1]Packet
}

func (s *plainSocket) ReadPackets() ([]Packet, error) {
	length, source, err := s.conn.ReadFrom(s.buffer[:])
	if err != nil {
		return nil, err
	}
	s.packets[0] = Packet{s.buffer[:length], ConvertAddress(source)}
	return s.packets[:], nil
}

func (s *plainSocket) WriteSegments(data []byte, segmentBytes int, destination netip.AddrPort) error {
	return writeEachSegment(s.conn, data, segmentBytes, destination)
}

func writeEachSegment(conn net.PacketConn, data []byte, segmentBytes int, destination netip.AddrPort) error {
	address := net.UDPAddrFromAddrPort(destination)
	for segment := range slices.Chunk(data, segmentBytes) {
		if _, err := conn.WriteTo(segment, address); err != nil {
			return err
		}
	}
	return nil
}
