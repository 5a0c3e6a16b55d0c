package chunkstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runPacer sends chunks for a minute into a link whose transport keeps up to maxQueue in flight. It returns the utilization
// and the mean queue of the second half. From the first second, the round trip includes otherDelay.
func runPacer(maxQueue, otherDelay time.Duration) (utilization float64, meanQueue time.Duration) {
	const chunkBytes, chunkTime, baseTime, duration = 62_500, 25 * time.Millisecond, 50 * time.Millisecond, time.Minute
	var p pacer
	var now, linkFreeTime, queueSum time.Duration
	chunkCount := 0
	for now < duration {
		queue := max(0, linkFreeTime-now)
		p.recordChunk(now, baseTime+queue+otherDelay*min(1, now/time.Second), chunkBytes)
		if linkFreeTime = max(linkFreeTime, now) + chunkTime; now >= duration/2 {
			chunkCount, queueSum = chunkCount+1, queueSum+queue
		}
		now = max(now, p.nextSendTime, linkFreeTime-maxQueue)
	}
	return float64(chunkCount) * float64(chunkTime) / float64(duration/2), queueSum / time.Duration(chunkCount)
}

func TestPacerDrainsTheQueueAndKeepsTheLinkBusy(t *testing.T) {
	t.Parallel()
	utilization, meanQueue := runPacer(90*time.Millisecond, 0)
	require.Greater(t, utilization, 0.9)
	require.Less(t, meanQueue, 45*time.Millisecond)
}

func TestPacerDoesNotStarveBehindTheDelayOfOtherTraffic(t *testing.T) {
	t.Parallel()
	utilization, _ := runPacer(90*time.Millisecond, 100*time.Millisecond)
	require.Greater(t, utilization, 0.5)
}
