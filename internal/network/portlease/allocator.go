// Package portlease finds ports for the nodes of clusters that share a machine.
package portlease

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

// NodeAddresses are the two addresses on which a node listens.
type NodeAddresses struct{ Peer, API netip.AddrPort }

// Allocator finds free ports for nodes. It keeps each node's lease port bound until Close, so that other
// clusters on the machine skip the node's ports even while its process is stopped.
type Allocator struct {
	host     netip.Addr
	nextPort int
	leases   []*net.UDPConn
}

// NewAllocator returns an Allocator that searches upward from portBase, or from a random port for 0.
func NewAllocator(host netip.Addr, portBase int) *Allocator {
	if portBase == 0 {
		portBase = minRandomPortBase + rand.IntN(maxRandomPortBase-minRandomPortBase)
	}
	// All clusters must agree on which ports are leases.
	return &Allocator{host: host, nextPort: (portBase + portsPerNode - 1) / portsPerNode * portsPerNode}
}

// ReserveAddresses leases the ports of one node.
func (a *Allocator) ReserveAddresses() (NodeAddresses, error) {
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

// Close ends all leases.
func (a *Allocator) Close() (err error) {
	for _, lease := range a.leases {
		err = errors.Join(err, lease.Close())
	}
	return err
}

// ListenForClient returns a socket on an ephemeral port that cannot be that of a stopped node, on a host whose
// ephemeral range includes the ports of nodes.
func ListenForClient(local *net.UDPAddr) (*net.UDPConn, error) {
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
