//go:build !linux

package udpbatch

import (
	"net"

	"golang.org/x/net/ipv4"
)

// MessageConn has the calls with which QUIC reads and writes a socket.
type MessageConn struct {
	conn      *net.UDPConn
	batchConn *ipv4.PacketConn
}

// NewMessageConn does not take ownership of conn.
func NewMessageConn(conn *net.UDPConn) *MessageConn {
	return &MessageConn{conn: conn, batchConn: ipv4.NewPacketConn(conn)}
}

// ReadBatch waits for at least one packet.
func (c *MessageConn) ReadBatch(messages []ipv4.Message) (count int, err error) {
	return c.batchConn.ReadBatch(messages, 0)
}

// WriteMessage waits while the socket's buffer is full.
func (c *MessageConn) WriteMessage(data, control []byte, destination *net.UDPAddr) error {
	_, _, err := c.conn.WriteMsgUDP(data, control, destination)
	return err
}
