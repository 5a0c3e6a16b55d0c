package worker

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"
)

const (
	// A node has three consecutive ports: a lease, the port for other nodes, and the API port.
	portsPerNode = 3
	// Random port bases lie well below the ephemeral ports, so that no outgoing socket takes the port of a stopped node.
	minRandomPortBase = 5_001
	maxRandomPortBase = 13_000
)

// portAllocator finds free ports for nodes. It keeps each node's lease port bound for the whole run, so that other
// testbeds on the machine skip the node's ports even while its process is stopped.
type portAllocator struct {
	host     netip.Addr
	nextPort int
	leases   []*net.UDPConn
}

func newPortAllocator(host netip.Addr, portBase int) *portAllocator {
	if portBase == 0 {
		portBase = minRandomPortBase + rand.IntN(maxRandomPortBase-minRandomPortBase)
	}
	// All testbeds must agree on which ports are leases.
	return &portAllocator{host: host, nextPort: (portBase + portsPerNode - 1) / portsPerNode * portsPerNode}
}

func (a *portAllocator) reserveAddresses() (NodeAddresses, error) {
	for a.nextPort+portsPerNode <= math.MaxUint16 {
		port := uint16(a.nextPort)
		a.nextPort += portsPerNode
		addresses := NodeAddresses{Peer: netip.AddrPortFrom(a.host, port+1), API: netip.AddrPortFrom(a.host, port+2)}
		lease, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(a.host, port)))
		if err == nil {
			a.leases = append(a.leases, lease)
			err = errors.Join(checkPortIsFree(addresses.Peer), checkPortIsFree(addresses.API))
		}
		if !errors.Is(err, syscall.EADDRINUSE) {
			return addresses, err
		}
	}
	return NodeAddresses{}, fmt.Errorf("no free ports are left on %v", a.host)
}

func checkPortIsFree(address netip.AddrPort) error {
	socket, err := net.ListenPacket("udp", address.String())
	if err != nil {
		return err
	}
	defer socket.Close()
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		return err
	}
	return listener.Close()
}

func (a *portAllocator) close() (err error) {
	for _, lease := range a.leases {
		err = errors.Join(err, lease.Close())
	}
	return err
}

// listenForClient returns a socket on an ephemeral port that cannot be that of a stopped node, on a host whose
// ephemeral range includes the ports of nodes.
func listenForClient(local *net.UDPAddr) (*net.UDPConn, error) {
	for {
		socket, err := net.ListenUDP("udp", local)
		if err != nil || socket.LocalAddr().(*net.UDPAddr).Port%portsPerNode == 0 {
			return socket, err
		}
		if err := socket.Close(); err != nil {
			return nil, err
		}
	}
}
