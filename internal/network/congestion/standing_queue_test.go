package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
)

func TestLoadFollowsOnlyAQueueThatDelaysAllPackets(t *testing.T) {
	var queue standingQueue
	now := ConvertTime(0)
	run := func(duration time.Duration, delays ...time.Duration) platform.LinkLoad {
		for index := range int(duration / time.Millisecond) {
			now = now.Add(time.Millisecond)
			queue.recordSample(now, delays[index%len(delays)], 2<<20)
		}
		return queue.getLoad(now)
	}
	const long, medium = 40 * time.Millisecond, 10 * time.Millisecond
	require.Zero(t, run(10*time.Second, long, long, long, 0), "one path has no queue")
	require.Equal(t, platform.LinkLoad{IsFull: true}, run(2*time.Second, long), "a burst")
	require.Zero(t, run(10*time.Second, 0))
	require.Equal(t, platform.LinkLoad{IsFull: true, IsSaturated: true}, run(4*time.Second, long))
	require.Equal(t, platform.LinkLoad{IsSaturated: true}, run(time.Minute, medium), "the relief must not end itself")
	require.Zero(t, queue.getLoad(now.Add(saturationTime)), "an idle link has no samples")
	require.Zero(t, run(5*time.Second, 0))
}
