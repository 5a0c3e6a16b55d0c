package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
)

func TestSilenceLastsUntilTheNextAck(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		a.deliverMessage(t, b, platform.ClassData, 100)
		time.Sleep(time.Second)
		require.Zero(t, a.MeasureDelivery("b"))

		b.radio.SetConnected(false)
		a.sendMessage("b", platform.ClassData, 400<<10)
		time.Sleep(time.Second)
		require.Equal(t, time.Second, a.MeasureDelivery("b").Silence)
		require.True(t, a.MeasureDelivery("b").IsHolding(platform.ClassData))
		require.False(t, a.MeasureDelivery("b").IsHolding(platform.ClassUrgent))
		require.Zero(t, a.MeasureUplink().Backlog, "a silent peer says nothing about the uplink")

		time.Sleep(2 * queueTimeout)
		require.Equal(t, platform.Delivery{Silence: time.Second + 2*queueTimeout}, a.MeasureDelivery("b"))
		b.radio.SetConnected(true)
		time.Sleep(3 * time.Second)
		require.Zero(t, a.MeasureDelivery("b"))
	})
}

func TestUplinkIsBehindOnlyUnderOverload(t *testing.T) {
	link := fieldLink
	link.BitsPerSecond = 2e6
	runInVirtualTime(t, link, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		a.deliverMessage(t, b, platform.ClassData, 100)
		require.False(t, a.MeasureUplink().IsBehind())
		for range 100 {
			a.sendMessage("b", platform.ClassData, 10<<10)
		}
		time.Sleep(2 * time.Second)
		require.True(t, a.MeasureUplink().IsBehind())
		require.InEpsilon(t, link.BitsPerSecond/8, a.MeasureUplink().BytesPerSecond, 0.6)
		time.Sleep(5 * time.Second)
		require.False(t, a.MeasureUplink().IsBehind())
	})
}

func TestSlowPeerDoesNotPutTheUplinkBehind(t *testing.T) {
	runOnStar(t, fieldLink, 3, false, func(t *testing.T, flows []flow, sleep func(time.Duration)) {
		hub, slowPeer, slowLink := flows[0].from, flows[0].to, fieldLink
		slowLink.BitsPerSecond = 500e3
		slowPeer.radio.SetConditions(slowLink)
		for range 10 {
			hub.sendMessage(slowPeer.self.Name, platform.ClassData, 100<<10)
		}
		for stepIndex := range 200 {
			hub.sendMessage(flows[1+stepIndex%2].to.self.Name, platform.ClassData, 4096)
			sleep(20 * time.Millisecond)
		}
		require.Greater(t, hub.QueuedBytes(slowPeer.self.Name), 700<<10)
		require.False(t, hub.MeasureUplink().IsBehind())
	})
}
