package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
)

func TestOverheadAccountsForEveryPacketAndByte(t *testing.T) {
	runInVirtualTime(t, degradedLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		for range 50 {
			a.deliverMessage(t, b, platform.ClassData, 5000)
			b.deliverMessage(t, a, platform.ClassUrgent, 100)
			a.sendMessage("b", platform.ClassHeartbeat, 50)
		}
		time.Sleep(time.Second)
		stats := a.Stats()
		total := PacketCounter{Bytes: 50 * (5000 + 50)}
		for purpose, counter := range stats.Overhead {
			require.Positive(t, counter.Packets, PurposeNames[purpose])
			total.Packets, total.Bytes = total.Packets+counter.Packets, total.Bytes+counter.Bytes
		}
		link := a.radio.Stats()
		require.Equal(t, PacketCounter{link.SentPackets, link.SentBytes}, total)
	})
}
