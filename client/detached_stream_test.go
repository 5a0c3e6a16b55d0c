package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
)

func TestStreamWithoutDiscoveryLeavesADetachedNodeForAConfiguredOne(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		producer, err := cluster.newClient(func(config *client.Config) {
			config.Addresses, config.DisableDiscovery = []string{cluster.nodes[0].address, cluster.nodes[2].address}, true
		}).NewProducer(cluster.ctx, client.ProducerConfig{})
		require.NoError(t, err)
		require.NoError(t, producer.Publish(cluster.ctx, client.Message{}, nil))
		requireStreamCounts := func(expected ...int) {
			time.Sleep(10 * time.Second)
			cluster.runLocked(func() {
				require.Equal(t, expected, []int{cluster.nodes[0].streamCount, cluster.nodes[1].streamCount, cluster.nodes[2].streamCount})
			})
		}
		requireStreamCounts(1, 0, 0)
		cluster.nodes[0].isDetached.Store(true)
		requireStreamCounts(0, 0, 1)
	})
}
