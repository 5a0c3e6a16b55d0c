package radio

import (
	"net"
	"net/netip"
	"sync"

	"furrow.example/furrow/internal/network/udpbatch"
)

// MemoryNetwork connects sockets within one process, without system calls. Radios that wrap its sockets run in the
// virtual time of testing/synctest. The zero value is an empty network.
type MemoryNetwork struct {
	sockets sync.Map // netip.AddrPort to *memorySocket
}

// Listen returns a socket that receives the packets for address from now on.
func (n *MemoryNetwork) Listen(address netip.AddrPort) net.PacketConn {
	socket := &memorySocket{receiveQueue: newReceiveQueue(), network: n, address: address}
	n.sockets.Store(address, socket)
	return socket
}

type memorySocket struct {
	*receiveQueue
	network *MemoryNetwork
	address netip.AddrPort
}

func (s *memorySocket) WriteTo(payload []byte, address net.Addr) (int, error) {
	if destination, ok := s.network.sockets.Load(udpbatch.ConvertAddress(address)); ok {
		sent := newPacket(payload, s.address)
		if !destination.(*memorySocket).offer(sent) {
			sent.release()
		}
	}
	return len(payload), nil
}

func (s *memorySocket) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(s.address) }

func (s *memorySocket) Close() error {
	s.network.sockets.CompareAndDelete(s.address, s)
	s.fail(net.ErrClosed)
	return nil
}
