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
