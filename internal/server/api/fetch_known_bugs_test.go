package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/knownbug"
)

func TestFetchWaitsForALivePartitionBeyondTheFixedTimeout(t *testing.T) {
	// Opening the cursor and the first transfer each take responseDelay. Only their sum exceeds livePartitionTimeout.
	const responseDelay = livePartitionTimeout * 3 / 4
	var err error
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
		err = f.waitForResults(t.Context(), changed, 0)
	})
	if err != nil {
		require.ErrorContains(t, err, "some partitions did not answer")
	}
	knownbug.ExpectFailure(t, "HANG-48", err == nil)
}
