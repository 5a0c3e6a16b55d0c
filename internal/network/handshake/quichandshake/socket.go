package quichandshake

import (
	"bytes"
	"net"
	"time"

	"furrow.example/furrow/internal/network/udpbatch"
)

// maxUnreadPacketCount corresponds to the receive buffer of a socket.
const maxUnreadPacketCount = 1024

type receivedPacket struct {
	data   []byte
	source *net.UDPAddr
}

// loopSocket is the net.PacketConn that QUIC sees. The event loop reads and writes the real one.
type loopSocket struct {
	handshaker *Handshaker
	packets    chan receivedPacket
}

// HandlePacket implements handshake.Handshaker. It drops packet if QUIC is behind.
func (h *Handshaker) HandlePacket(packet udpbatch.Packet) {
	select {
	case h.socket.packets <- receivedPacket{bytes.Clone(packet.Data), net.UDPAddrFromAddrPort(packet.Source)}:
	default:
	}
}

func (s *loopSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case packet := <-s.packets:
		return copy(buffer, packet.data), packet.source, nil
	case <-s.handshaker.ctx.Done():
		return 0, nil, net.ErrClosed
	}
}

// WriteTo posts few events to a loop that is stuck, because QUIC then receives nothing and backs off.
func (s *loopSocket) WriteTo(packet []byte, address net.Addr) (int, error) {
	h, data, destination := s.handshaker, bytes.Clone(packet), udpbatch.ConvertAddress(address)
	h.config.Loop.Post(func() { h.transport.SendHandshakePacket(data, destination) })
	return len(packet), nil
}

func (s *loopSocket) LocalAddr() net.Addr { return s.handshaker.config.LocalAddress }

// QUIC sets a deadline only to end a read, which Handshaker.Close has done by then.

func (*loopSocket) Close() error                     { return nil }
func (*loopSocket) SetDeadline(time.Time) error      { return nil }
func (*loopSocket) SetReadDeadline(time.Time) error  { return nil }
func (*loopSocket) SetWriteDeadline(time.Time) error { return nil }
