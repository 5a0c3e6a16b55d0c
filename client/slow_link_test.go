package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/testing/testbed/radio"
)

func TestLargeResultCrossesALossySlowLinkOnce(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		messages := newMessages(1)
		messages[0].Payload = make([]byte, 600_000)
		_, err := cluster.publishAll("", messages)
		require.NoError(t, err)
		consumer, err := cluster.newClient(func(config *client.Config) {
			config.DisableDiscovery = true
			cluster.nodes[0].radio.SetConditions(radio.Conditions{RoundTripTime: 400 * time.Millisecond, BitsPerSecond: 500e3})
		}).NewConsumer(cluster.ctx, client.ConsumerConfig{Name: "reader"})
		require.NoError(t, err)
		_, err = consumer.Receive(cluster.ctx)
		require.NoError(t, err)
		cluster.runLocked(func() { require.Equal(t, 1, cluster.sentCount) })
	})
}
