package transport

import (
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	runOnPath(t, cleanLink, func(t *testing.T, path *nettest.Path, a, b *testNode) {
		path.SetMTU(1280)
		a.streamMessages(t, b, time.Second)
		a.updatePeer("b", func(p *peer) {
			p.received = receivedPackets{arrivalTime: time.Now()}
			for index := range uint64(maxAckIntervals) {
				const step = maxCounter / (2 * maxAckIntervals)
				p.received.numbers.add(interval{(2*index + 1) * step, (2*index + 2) * step})
			}
		})
		a.deliverMessage(t, b, platform.ClassHeartbeat, platform.MaxHeartbeatBytes)
	})
}
