package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMemoryLimitFollowsLiveHeap(t *testing.T) {
	for liveMiB, expectedMiB := range map[int64]int64{4: 52, 24: 52, 32: 54, 40: 78, 48: 118, 64: 198} {
		_, limitBytes := new(collectorPolicy).chooseSettings(heapSample{liveBytes: liveMiB << 20, overheadBytes: 6 << 20})
		require.Equal(t, expectedMiB<<20, limitBytes, "live heap of %d MiB", liveMiB)
	}
}

func TestSmallHeapMayFillTheBudgetWithGarbage(t *testing.T) {
	const liveBytes = 10 << 20
	percent, limitBytes := new(collectorPolicy).chooseSettings(heapSample{liveBytes: liveBytes})
	require.InDelta(t, limitBytes, liveBytes+liveBytes*int64(percent)/100, 4<<20)
}

func TestLargePayloadsDoNotRaiseTheAllowedGarbage(t *testing.T) {
	const liveBytes = 72 << 20
	_, limitBytes := new(collectorPolicy).chooseSettings(heapSample{liveBytes: liveBytes, pointerlessBytes: 64 << 20})
	require.EqualValues(t, liveBytes+minLargeGarbageBytes, limitBytes)
}

func TestOnlySustainedAllocationRaisesGCPercent(t *testing.T) {
	var policy collectorPolicy
	sample := heapSample{liveBytes: 2 * largeHeapBytes}
	for index, step := range []struct {
		elapsed         time.Duration
		allocatedMiB    int64
		expectedPercent int
	}{
		{50 * time.Millisecond, 50, defaultGCPercent},
		{time.Second, 50, defaultGCPercent},
		{time.Second, 500, highGCPercent},
		{time.Second, 100, highGCPercent},
		{time.Second, 10, defaultGCPercent},
	} {
		sample.time, sample.allocatedBytes = sample.time.Add(step.elapsed), sample.allocatedBytes+step.allocatedMiB<<20
		percent, _ := policy.chooseSettings(sample)
		require.Equal(t, step.expectedPercent, percent, "step %d", index)
	}
}

func TestDiskReadsDoNotCountAsAllocation(t *testing.T) {
	const readBytes = 1 << 30
	before := readHeapSample()
	recordDiskRead(readBytes) // Nothing was allocated for it, so the total falls.
	defer recordDiskRead(-readBytes)
	require.Less(t, readHeapSample().allocatedBytes, before.allocatedBytes-readBytes/2)
}

func TestMemoryLimitRisesWhileCollectionsRunBackToBack(t *testing.T) {
	var policy collectorPolicy
	sample := heapSample{liveBytes: 20 << 20}
	runCollections := func(count int, interval time.Duration) (limitBytes int64) {
		for range count {
			sample.time, sample.collectorTime = sample.time.Add(interval), sample.collectorTime+15*time.Millisecond
			_, limitBytes = policy.chooseSettings(sample)
		}
		return limitBytes
	}
	require.EqualValues(t, memoryBudgetBytes, runCollections(100, 200*time.Millisecond))
	require.EqualValues(t, memoryBudgetBytes, runCollections(3, 20*time.Millisecond))
	require.EqualValues(t, memoryBudgetBytes+7<<20, runCollections(7, 20*time.Millisecond))
	runCollections(10_000, 20*time.Millisecond)
	require.EqualValues(t, memoryBudgetBytes, runCollections(12, time.Second))
}
