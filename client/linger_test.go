package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
)

// publishSteadily returns the number of requests for 200 messages, the longest time until an acknowledgement, and that of the final Flush.
func publishSteadily(t *testing.T, cluster *fakeCluster, payloadBytes int, interval time.Duration) (requestCount int, maxLatency, flushTime time.Duration) {
	producer, err := cluster.newClient().NewProducer(cluster.ctx, client.ProducerConfig{})
	require.NoError(t, err)
	message := client.Message{Key: "key", Payload: make([]byte, payloadBytes)}
	require.NoError(t, producer.Publish(cluster.ctx, message, nil))
	require.NoError(t, producer.Flush(cluster.ctx))
	cluster.runLocked(func() { cluster.batchCount = 0 })
	for range 200 {
		time.Sleep(interval)
		startTime := time.Now()
		require.NoError(t, producer.Publish(cluster.ctx, message, func(error) { maxLatency = max(maxLatency, time.Since(startTime)) }))
	}
	startTime := time.Now()
	require.NoError(t, producer.Flush(cluster.ctx))
	cluster.runLocked(func() { requestCount = cluster.batchCount })
	return requestCount, maxLatency, time.Since(startTime)
}

func TestSteadySmallMessagesShareRequests(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		requestCount, maxLatency, flushTime := publishSteadily(t, cluster, 100, roundTripTime/5)
		require.Less(t, requestCount, 70)
		require.Less(t, maxLatency, roundTripTime*9/4)
		require.Less(t, flushTime, roundTripTime*5/4)
	})
}

func TestLargeAndRareMessagesDoNotWait(t *testing.T) {
	for payloadBytes, interval := range map[int]time.Duration{4096: roundTripTime / 5, 100: 3 * roundTripTime} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
			requestCount, maxLatency, _ := publishSteadily(t, cluster, payloadBytes, interval)
			require.Equal(t, 200, requestCount)
			require.Less(t, maxLatency, roundTripTime*3/2)
		})
	}
}
