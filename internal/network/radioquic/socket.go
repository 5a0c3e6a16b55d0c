package radioquic

import (
	"errors"
	"net"
	"slices"
	"syscall"
)

// fragmentingSocket is a UDP socket whose full-size packets also cross a path with a smaller MTU.
type fragmentingSocket struct{ *net.UDPConn }

// WriteMsgUDP writes the packets one by one if the kernel refuses to segment them because they exceed the path's MTU.
// A single packet is fragmented instead.
func (s fragmentingSocket) WriteMsgUDP(packets, control []byte, address *net.UDPAddr) (length, controlLength int, err error) {
	length, controlLength, err = s.UDPConn.WriteMsgUDP(packets, control, address)
	if !errors.Is(err, syscall.EMSGSIZE) && !errors.Is(err, syscall.EINVAL) {
		return length, controlLength, err
	}
	for packet := range slices.Chunk(packets, maxPacketBytes) {
		if _, err := s.WriteToUDP(packet, address); err != nil {
			return 0, 0, err
		}
	}
	return len(packets), len(control), nil
}
