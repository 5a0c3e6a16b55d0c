package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
)

func TestProgressFollowsThePartsOfLargeMessages(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		idle := platform.Progress{SendIdleTime: platform.MaxIdleTime, ReceiveIdleTime: platform.MaxIdleTime}
		a.deliverMessage(t, b, platform.ClassData, 1000)
		time.Sleep(time.Second)
		require.Equal(t, idle, a.MeasureProgress("b", platform.ClassData))
		require.Equal(t, idle, b.MeasureProgress("a", platform.ClassData))

		receiptCount := len(b.listReceipts())
		large := a.sendMessage("b", platform.ClassData, 500<<10)
		time.Sleep(150 * time.Millisecond)
		require.Len(t, b.listReceipts(), receiptCount)
		require.True(t, a.MeasureProgress("b", platform.ClassData).IsSending)
		require.Less(t, a.MeasureProgress("b", platform.ClassData).SendIdleTime, 100*time.Millisecond)
		require.Less(t, b.MeasureProgress("a", platform.ClassData).ReceiveIdleTime, 100*time.Millisecond)
		require.Equal(t, idle, b.MeasureProgress("a", platform.ClassBulk))

		b.waitForMessage(t, a, large)
		time.Sleep(2 * time.Second)
		require.False(t, a.MeasureProgress("b", platform.ClassData).IsSending)
		require.Greater(t, a.MeasureProgress("b", platform.ClassData).SendIdleTime, time.Second)
	})
}
