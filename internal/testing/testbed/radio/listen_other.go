//go:build !linux

package radio

import "net"

// ListenPacket opens a UDP socket whose traffic crosses the radio.
func (r *Radio) ListenPacket(address string) (net.PacketConn, error) {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	return r.Wrap(conn), nil
}
