package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/server/api/wire"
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

// newClientWithSilentNodes returns a client that is configured with nodes 0 and 1, and has learned 32 silent addresses.
func (c *fakeCluster) newClientWithSilentNodes() *client.Client {
	connection := c.newClient(func(config *client.Config) { config.Addresses = []string{c.nodes[0].address, c.nodes[1].address} })
	_, err := connection.FindLiveNode(c.ctx)
	require.NoError(c.t, err)
	producer, err := connection.NewProducer(c.ctx, client.ProducerConfig{})
	require.NoError(c.t, err)
	require.NoError(c.t, producer.Publish(c.ctx, client.Message{}, nil))
	for port := range 32 {
		c.runLocked(func() { c.spareAddress = fmt.Sprint("127.0.0.1:", 1000+port) })
		time.Sleep(2 * wire.KeepaliveInterval)
	}
	c.runLocked(func() { c.spareAddress = "" })
	c.nodes[2].isDetached.Store(true)
	return connection
}

func TestStreamOnADetachedNodeTriesAConfiguredOneEarly(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.newClientWithSilentNodes()
		cluster.nodes[0].isDetached.Store(true)
		time.Sleep(10 * time.Second)
		cluster.runLocked(func() { require.Positive(t, cluster.nodes[1].streamCount) })
	})
}

func TestSearchProbesConfiguredNodesBeforeItReturnsADetachedOne(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		connection := cluster.newClientWithSilentNodes()
		cluster.nodes[0].isDetached.Store(true)
		address, err := connection.FindLiveNode(cluster.ctx)
		require.NoError(t, err)
		require.Equal(t, cluster.nodes[1].address, address)
	})
}
