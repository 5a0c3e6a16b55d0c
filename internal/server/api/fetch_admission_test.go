package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFetchAdmitsOnlyThePartitionsWhoseResultsFit(t *testing.T) {
	for resultBytes, expectedCount := range map[int]int{100: defaultFetchCount, 100_000: 42, 16 << 20: minSenderCount} {
		f := &fetch{remainingCount: defaultFetchCount, remainingBytes: maxFetchBytes}
		for range 192 {
			f.partitions = append(f.partitions, fetchedPartition{queue: &resultQueue{isOpen: true}})
		}
		admittedCount := 0
		for admitted := f.admitSenders(); len(admitted) > 0; admitted = f.admitSenders() {
			admittedCount += len(admitted)
			for _, queue := range admitted {
				queue.firstResultBytes = resultBytes
			}
		}
		require.Equal(t, expectedCount, admittedCount, "resultBytes %d", resultBytes)
	}
}

func TestFetchWaitsForALivePartitionWithLongRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, changed := &resultQueue{}, newSignal()
		f := &fetch{remainingCount: 1, remainingBytes: 1, startTime: time.Now()}
		f.partitions = []fetchedPartition{{queue: queue, hasLiveOwner: true, isResumed: true, taken: &fetchShare{}}}
		time.AfterFunc(3500*time.Millisecond, func() {
			queue.mutex.Lock()
			defer queue.mutex.Unlock()
			queue.hasStarted = true
			changed.notify()
		})
		require.NoError(t, f.waitForResults(t.Context(), changed, 0))
	})
}

func TestFetchWaitsForALivePartitionBeyondTheFixedTimeout(t *testing.T) {
	// Opening the cursor and the first transfer each take responseDelay. Only their sum exceeds livePartitionTimeout.
	const responseDelay = livePartitionTimeout * 3 / 4
	synctest.Test(t, func(t *testing.T) {
		queue, changed := &resultQueue{}, newSignal()
		f := &fetch{remainingCount: 1, remainingBytes: 1, startTime: time.Now()}
		f.partitions = []fetchedPartition{{queue: queue, hasLiveOwner: true, isResumed: true, taken: &fetchShare{}}}
		for delay, flag := range map[time.Duration]*bool{responseDelay: &queue.isOpen, 2 * responseDelay: &queue.hasStarted} {
			time.AfterFunc(delay, func() {
				queue.mutex.Lock()
				defer queue.mutex.Unlock()
				*flag = true
				changed.notify()
			})
		}
		require.NoError(t, f.waitForResults(t.Context(), changed, 0))
	})
}

func TestFetchFailsWhenALivePartitionMakesNoProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fetch{remainingCount: 1, remainingBytes: 1, startTime: time.Now()}
		f.partitions = []fetchedPartition{{queue: &resultQueue{}, hasLiveOwner: true, isResumed: true, taken: &fetchShare{}}}
		require.ErrorContains(t, f.waitForRegistration(t.Context(), newSignal(), "reader"), "has not confirmed")
		require.ErrorContains(t, f.waitForResults(t.Context(), newSignal(), 0), "did not answer")
		require.LessOrEqual(t, time.Since(f.startTime), livePartitionTimeout+partitionTimeout)
	})
}
