package transport

import (
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/network/pathmtu"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/nettest"
	"furrow.example/furrow/internal/testing/testbed/radio"
)

// runOnPath runs test with two nodes whose packets cross path.
func runOnPath(t *testing.T, conditions radio.Conditions, test func(t *testing.T, path *nettest.Path, a, b *testNode)) {
	runInVirtualTime(t, conditions, func(t *testing.T, cluster *testCluster) {
		path, listen := &nettest.Path{}, cluster.listen
		cluster.listen = func(link *radio.Radio, port uint16) net.PacketConn { return path.Wrap(listen(link, port)) }
		a, b := cluster.startPair()
		test(t, path, a, b)
	})
}

// streamMessages sends 4 KiB every 50 ms for duration, and requires every message to arrive.
func (n *testNode) streamMessages(t *testing.T, to *testNode, duration time.Duration) {
	const interval = 50 * time.Millisecond
	to.takeReceipts()
	for range duration / interval {
		n.sendMessage(to.self.Name, platform.ClassData, 4096)
		time.Sleep(interval)
	}
	waitUntil(t, func() bool { return len(to.listReceipts()) == int(duration/interval) })
}

func TestPacketsAdaptToAHopThatDropsLargeFrames(t *testing.T) {
	for mtu, expectedBytes := range map[int]int{1500: 1500, 1468: 1460, 1420: 1420, 1280: 1280} {
		t.Run(fmt.Sprint(mtu), func(t *testing.T) {
			runOnPath(t, cleanLink, func(t *testing.T, path *nettest.Path, a, b *testNode) {
				path.SetMTU(mtu)
				a.deliverMessage(t, b, platform.ClassUrgent, 4096)
				a.deliverMessage(t, b, platform.ClassHeartbeat, platform.MaxHeartbeatBytes)
				a.deliverMessage(t, b, platform.ClassData, 2<<20)
				counts := path.TakeCounts()
				require.Equal(t, expectedBytes, counts.LargestBytes)
				require.LessOrEqual(t, counts.DropCount, 5, "only the probes of one search may exceed the MTU")
			})
		})
	}
}

func TestPacketsFollowAChangingMTU(t *testing.T) {
	runOnPath(t, cleanLink, func(t *testing.T, path *nettest.Path, a, b *testNode) {
		for _, mtu := range []int{1500, 1420, 1280, 1500} {
			path.SetMTU(mtu)
			a.streamMessages(t, b, 35*time.Second)
			counts := path.TakeCounts()
			require.Equal(t, mtu, counts.LargestBytes)
			require.Less(t, counts.DropCount, counts.SentCount/20)
		}
	})
}

func TestSingleMessageOfAnySizeSurvivesAReducedMTU(t *testing.T) {
	for _, class := range []platform.Class{platform.ClassUrgent, platform.ClassData, platform.ClassBulk} {
		for _, size := range []int{1300, 1420, 2800, 4096, 100_000} {
			runOnPath(t, cleanLink, func(t *testing.T, path *nettest.Path, a, b *testNode) {
				a.streamMessages(t, b, time.Second)
				require.Equal(t, 1500, path.TakeCounts().LargestBytes)
				path.SetMTU(1280)
				require.Less(t, a.deliverMessage(t, b, class, size).latency, time.Second, "class %d, size %d", class, size)
			})
		}
	}
}

func TestRandomLossKeepsFullSizePackets(t *testing.T) {
	runOnPath(t, fieldLink, func(t *testing.T, _ *nettest.Path, a, b *testNode) {
		a.streamMessages(t, b, time.Minute)
		// A message needs 3 packets at an MTU of 1,500, and 4 at 1,280.
		require.Less(t, float64(a.radio.Stats().SentPackets)/float64(a.sentCount), 3.3)
	})
}

func TestHandshakeOutlastsSendErrors(t *testing.T) {
	runOnPath(t, cleanLink, func(t *testing.T, path *nettest.Path, a, b *testNode) {
		path.SetSendError(syscall.ENETUNREACH)
		a.SendToAddress(b.address(), platform.Service(platform.ClassUrgent), testMessage{size: 16})
		time.Sleep(time.Second)
		path.SetSendError(nil)
		b.waitForMessage(t, a, 0)
	})
}

func TestLargestHeartbeatFitsTheSmallestMTUDespiteTheLargestAck(t *testing.T) {
	// Path counts an IPv4 header, so this MTU admits the packets that fit 1,280 bytes with an IPv6 header.
	const mtu = 1280 - (pathmtu.IPv6HeaderBytes - pathmtu.IPv4HeaderBytes)
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		var network radio.MemoryNetwork
		path := &nettest.Path{}
		cluster.listen = func(link *radio.Radio, port uint16) net.PacketConn {
			return path.Wrap(link.Wrap(network.Listen(netip.AddrPortFrom(netip.IPv6Loopback(), port))))
		}
		a, b := cluster.startPair()
		a.deliverMessage(t, b, platform.ClassData, 100)
		path.SetMTU(mtu)
		// The ack grows through the size at which it no longer fits.
		for lastIndex := range uint64(maxAckIntervals) {
			a.updatePeer("b", func(p *peer) {
				p.nextPacketNumber = max(p.nextPacketNumber, maxCounter-1000)
				p.received = receivedPackets{arrivalTime: p.transport.now().Add(-1000 * time.Hour), ackDeadline: p.transport.now().Add(time.Hour)}
				for index := range lastIndex + 1 {
					const step = maxCounter / (2 * maxAckIntervals)
					p.received.numbers.add(interval{(2*index + 1) * step, (2*index + 2) * step})
					p.received.arrivals[0].add(interval{(2*index + 1) * step, (2*index + 2) * step})
				}
			})
			a.deliverMessage(t, b, platform.ClassHeartbeat, platform.MaxHeartbeatBytes)
		}
	})
}
