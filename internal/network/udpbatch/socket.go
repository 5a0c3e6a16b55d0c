// Package udpbatch sends and receives several UDP packets with one system call, where the system supports that.
package udpbatch

import (
	"net"
	"net/netip"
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

// Loop is the part of *eventloop.Loop that reads a Socket.
type Loop interface {
	Post(event func())
	WatchDescriptor(descriptor int, onReadable func()) error
}

// Writer is the sending half of a Socket.
type Writer interface {
	// WriteSegments sends data as packets of segmentBytes each, of which the last may be shorter.
	WriteSegments(data []byte, segmentBytes int, destination netip.AddrPort) error
}

// Socket is the batched form of a net.PacketConn, for one event loop.
type Socket interface {
	Writer
	// StartReading makes loop pass all received packets to handle, which may modify them but must not retain them.
	StartReading(loop Loop, handle func([]Packet)) error
	// Close must follow the end of the loop.
	Close() error
}

// Adapt returns the most efficient Socket that conn supports. It takes ownership of conn, unless it fails.
func Adapt(conn net.PacketConn) (Socket, error) {
	switch conn := conn.(type) {
	case Socket:
		return conn, nil
	case *net.UDPConn:
		// Smaller buffers work, with more loss in bursts.
		_, _ = conn.SetReadBuffer(socketBufferBytes), conn.SetWriteBuffer(socketBufferBytes)
		return adaptUDP(conn)
	default:
		return &plainSocket{PacketConn: conn}, nil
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
