package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestStreamsFollowAChangeOfPriorityWithoutAPause(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.streamCounts = map[string]int{}
		pause := measureLongestPause(t, cluster, func() {
			cluster.runLocked(func() { cluster.priority = furrowv1.Priority_PRIORITY_BULK })
		})
		require.Less(t, pause, 200*time.Millisecond)
		cluster.runLocked(func() {
			// Each partition has a consumer's stream, a producer's, and that one's backup.
			require.Equal(t, map[string]int{"": 3 * partitionCount, "u=5, i": 3 * partitionCount}, cluster.streamCounts)
		})
	})
}
