package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
)

func TestOpenStreamLeavesARevokedNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		producer, err := cluster.newClient(func(config *client.Config) { config.DisableDiscovery = true }).NewProducer(cluster.ctx, client.ProducerConfig{})
		require.NoError(t, err)
		publishMessages := func(count int) (receivedCount int) {
			for range count {
				require.NoError(t, producer.Publish(cluster.ctx, client.Message{}, nil))
				time.Sleep(time.Second)
			}
			cluster.runLocked(func() { receivedCount, cluster.receivedCount = cluster.receivedCount, 0 })
			return receivedCount
		}
		require.Positive(t, publishMessages(2))
		cluster.runLocked(func() { cluster.revokedNodes = []string{"node0"} })
		publishMessages(10)
		require.Zero(t, publishMessages(5))
	})
}
