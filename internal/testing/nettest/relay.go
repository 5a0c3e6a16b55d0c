package nettest

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const relayBufferBytes = 4 << 20

// Link is one direction between two nodes, which are named by their listen addresses.
type Link struct{ Sender, Receiver string }

// RelayNetwork carries all packets between nodes. Each node advertises a loopback socket of the test, its relay. A packet
// for one relay leaves from the relay of its sender, so no node learns the listen address of another.
type RelayNetwork struct {
	// relays is keyed by listen address.
	relays map[string]*net.UDPConn

	mutex sync.Mutex
	// dropCounts has an entry for each blocked link.
	dropCounts map[Link]int
}

// StartRelayNetwork relays between listenAddresses until the test ends.
func StartRelayNetwork(t testing.TB, listenAddresses []string) *RelayNetwork {
	n := &RelayNetwork{relays: map[string]*net.UDPConn{}}
	for _, address := range listenAddresses {
		relay, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(t, err)
		t.Cleanup(func() { _ = relay.Close() })
		require.NoError(t, relay.SetReadBuffer(relayBufferBytes))
		n.relays[address] = relay
	}
	for _, address := range listenAddresses {
		go n.forwardPackets(address)
	}
	return n
}

// RewriteArgv makes the agent that listens on listenAddress advertise its relay, and join through those of the others.
func (n *RelayNetwork) RewriteArgv(listenAddress string, argv []string) []string {
	argv = slices.Clone(argv)
	for index, argument := range argv {
		if argument == "--join" {
			argv[index+1] = n.relays[argv[index+1]].LocalAddr().String()
		}
	}
	return append(argv, "--advertise", n.relays[listenAddress].LocalAddr().String())
}

// forwardPackets runs until the relay of receiver is closed.
func (n *RelayNetwork) forwardPackets(receiver string) {
	packet, destination := make([]byte, 1<<16), netip.MustParseAddrPort(receiver)
	for {
		size, source, err := n.relays[receiver].ReadFromUDPAddrPort(packet)
		if err != nil {
			return
		}
		if sender := source.String(); n.relays[sender] != nil && n.admitPacket(Link{sender, receiver}) {
			_, _ = n.relays[sender].WriteToUDPAddrPort(packet[:size], destination) // A failed write is a lost packet.
		}
	}
}

func (n *RelayNetwork) admitPacket(link Link) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	_, isBlocked := n.dropCounts[link]
	if isBlocked {
		n.dropCounts[link]++
	}
	return !isBlocked
}

// SetBlockedLinks replaces the blocked links, and returns the number of packets that the previous ones dropped.
func (n *RelayNetwork) SetBlockedLinks(links []Link) (dropCount int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, count := range n.dropCounts {
		dropCount += count
	}
	n.dropCounts = map[Link]int{}
	for _, link := range links {
		n.dropCounts[link] = 0
	}
	return dropCount
}
