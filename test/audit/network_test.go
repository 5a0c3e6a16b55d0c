package audit

import (
	"net"
	"net/netip"
	"os"
	"sync"

	"github.com/stretchr/testify/require"
)

const relayBufferBytes = 4 << 20

// link is one direction between two nodes.
type link struct{ sender, receiver *node }

// relayNetwork carries all packets between nodes. Each node advertises a loopback socket of the test, its relay. A packet
// for one relay leaves from the relay of its sender, so no node learns the listen address of another.
type relayNetwork struct {
	relays         map[*node]*net.UDPConn
	nodesByAddress map[netip.AddrPort]*node

	mutex sync.Mutex
	// dropCounts has an entry for each blocked link.
	dropCounts map[link]int
}

// recreateBehindRelays founds a new cluster on empty disks, because the old disks hold the listen addresses.
func (c *devCluster) recreateBehindRelays() {
	c.killNodes(c.Nodes)
	c.network = &relayNetwork{relays: map[*node]*net.UDPConn{}, nodesByAddress: map[netip.AddrPort]*node{}}
	relayAddresses := map[string]string{}
	for _, member := range c.Nodes {
		relay, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(c.t, err)
		c.t.Cleanup(func() { relay.Close() })
		require.NoError(c.t, relay.SetReadBuffer(relayBufferBytes))
		c.network.relays[member], relayAddresses[member.Address] = relay, relay.LocalAddr().String()
		c.network.nodesByAddress[netip.MustParseAddrPort(member.Address)] = member
	}
	for _, member := range c.Nodes {
		go c.network.forwardPackets(member)
		for index, argument := range member.Argv {
			if argument == "--join" {
				member.Argv[index+1] = relayAddresses[member.Argv[index+1]]
			}
		}
		member.Argv = append(member.Argv, "--advertise", relayAddresses[member.Address])
		require.NoError(c.t, os.RemoveAll(member.DataDirectory))
	}
	c.startNodes(c.Nodes)
	require.NoError(c.t, c.runCommand("cluster", "bootstrap"))
	c.waitUntilHealthy()
}

// forwardPackets runs until the relay of receiver is closed.
func (n *relayNetwork) forwardPackets(receiver *node) {
	packet, destination := make([]byte, 1<<16), netip.MustParseAddrPort(receiver.Address)
	for {
		size, source, err := n.relays[receiver].ReadFromUDPAddrPort(packet)
		if err != nil {
			return
		}
		if sender := n.nodesByAddress[source]; sender != nil && n.admitPacket(link{sender, receiver}) {
			_, _ = n.relays[sender].WriteToUDPAddrPort(packet[:size], destination) // A failed write is a lost packet.
		}
	}
}

func (n *relayNetwork) admitPacket(path link) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	_, isBlocked := n.dropCounts[path]
	if isBlocked {
		n.dropCounts[path]++
	}
	return !isBlocked
}

// setBlockedLinks replaces the blocked links, and returns the number of packets that the previous ones dropped.
func (n *relayNetwork) setBlockedLinks(links []link) (dropCount int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, count := range n.dropCounts {
		dropCount += count
	}
	n.dropCounts = map[link]int{}
	for _, path := range links {
		n.dropCounts[path] = 0
	}
	return dropCount
}

func listOutboundLinks(side, others []*node) (links []link) {
	for _, sender := range side {
		for _, receiver := range others {
			links = append(links, link{sender, receiver})
		}
	}
	return links
}

func listInboundLinks(side, others []*node) []link { return listOutboundLinks(others, side) }

func listTwoWayLinks(side, others []*node) []link {
	return append(listOutboundLinks(side, others), listInboundLinks(side, others)...)
}
