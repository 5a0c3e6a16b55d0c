package radioquic

import (
	"net"

	"furrow.example/furrow/internal/network/udpbatch"
)

// ignoreSendErrors returns a socket on which a failed write is a lost packet. Routes and addresses vanish for moments on a
// mesh, and quic-go would close the connection, or after EINVAL repeat the write without end.
func ignoreSendErrors(socket net.PacketConn) net.PacketConn {
	if udpConn, ok := socket.(*net.UDPConn); ok {
		return lossyUDPConn{udpConn}
	}
	return lossyPacketConn{socket}
}

type lossyPacketConn struct{ net.PacketConn }

func (c lossyPacketConn) WriteTo(packet []byte, address net.Addr) (int, error) {
	_, _ = c.PacketConn.WriteTo(packet, address)
	return len(packet), nil
}

// lossyUDPConn keeps the methods with which quic-go batches packets. quic-go then writes only with WriteMsgUDP.
type lossyUDPConn struct{ *net.UDPConn }

// WriteMsgUDP reports only a refusal to segment packets, after which quic-go writes them one by one.
func (c lossyUDPConn) WriteMsgUDP(packets, control []byte, address *net.UDPAddr) (length, controlLength int, err error) {
	if _, _, err := c.UDPConn.WriteMsgUDP(packets, control, address); udpbatch.IsSegmentationError(err, control) {
		return 0, 0, err
	}
	return len(packets), len(control), nil
}
