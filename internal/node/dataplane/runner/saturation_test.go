package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSaturatedLinkCarriesFewerCheckpoints(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number")
	countSnapshots := func(isSaturated bool) int {
		f.World.ReportsSaturation, f.snapshotCount = isSaturated, 0
		f.publish(300, 8000)
		f.requireResults()
		return f.snapshotCount
	}
	usualCount := countSnapshots(false)
	require.InDelta(t, usualCount/3, countSnapshots(true), 1)
	f.failOver(f.middle)
	require.InDelta(t, usualCount, countSnapshots(false), 2)
}

func TestStandbyThatYieldsRepeatedlyReturnsLater(t *testing.T) {
	t.Parallel()
	f := startHotChain(t)
	events := f.countEvents()
	measureReturn := func(saturationTime time.Duration) time.Duration {
		clear(events)
		f.setSyncDelay(300 * time.Millisecond)
		f.publish(400, 16_000)
		f.waitUntil("the standby yields", func() bool { return events["standby yields to an overloaded owner"] == 1 })
		start := f.World.Now()
		f.setSyncDelay(time.Millisecond)
		f.World.ReportsSaturation = true
		f.World.After(saturationTime, func() { f.World.ReportsSaturation = false })
		f.waitUntil("the standby is hot again", func() bool { return events["standby is hot"] > 0 })
		return f.World.Now() - start
	}
	require.InDelta(t, 11, measureReturn(10*time.Second).Seconds(), 1.5, "it waits for headroom")
	require.Greater(t, measureReturn(0), 15*time.Second)
	f.requireResults()
}
