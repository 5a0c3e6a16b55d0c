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

// publishOverSlowLink publishes one message that takes the first node 16 s to receive. That node is detached during the
// first detachedTime of each period, from 5 s after its start.
func publishOverSlowLink(t *testing.T, cluster *fakeCluster, detachedTime, period time.Duration) {
	cluster.nodes[0].radio.SetConditions(radio.Conditions{RoundTripTime: roundTripTime, BitsPerSecond: 500e3})
	producer, err := cluster.newClient().NewProducer(cluster.ctx, client.ProducerConfig{})
	require.NoError(t, err)
	for start := 5 * time.Second; start < time.Minute && detachedTime > 0; start += period {
		defer time.AfterFunc(start, func() { cluster.nodes[0].isDetached.Store(true) }).Stop()
		defer time.AfterFunc(start+detachedTime, func() { cluster.nodes[0].isDetached.Store(false) }).Stop()
	}
	require.NoError(t, producer.Publish(cluster.ctx, client.Message{Payload: make([]byte, 1_000_000)}, nil))
	require.NoError(t, producer.Flush(cluster.ctx))
}

func TestSlowUploadOutlastsBriefDetachments(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		for _, node := range cluster.nodes {
			node.radio.SetConditions(radio.Conditions{RoundTripTime: roundTripTime, BitsPerSecond: 500e3})
		}
		publishOverSlowLink(t, cluster, 500*time.Millisecond, 4*time.Second)
		cluster.runLocked(func() { require.Equal(t, 1, cluster.receivedCount) })
	})
}

func TestSlowUploadLeavesANodeThatStaysDetached(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		startTime := time.Now()
		publishOverSlowLink(t, cluster, time.Hour, time.Hour)
		require.Less(t, time.Since(startTime), 16*time.Second, "the first node needs 16 s")
	})
}

func TestSlowUploadFollowsARouteOnlyAfterItsAcknowledgement(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		for _, node := range cluster.nodes {
			node.radio.SetConditions(radio.Conditions{RoundTripTime: roundTripTime, BitsPerSecond: 500e3})
		}
		for start := 5 * time.Second; start < time.Minute; start += 10 * time.Second {
			defer time.AfterFunc(start, func() { cluster.runLocked(func() { cluster.preferredNode = 1 - cluster.preferredNode }) }).Stop()
		}
		publishOverSlowLink(t, cluster, 0, time.Hour)
		cluster.runLocked(func() { require.Equal(t, 1, cluster.receivedCount) })
		time.Sleep(5 * time.Second)
		cluster.runLocked(func() { require.Zero(t, cluster.nodes[1-cluster.preferredNode].streamCount) })
	})
}

func TestLastTransferTimeCountsPartsOfResultsButNoKeepalives(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		_, err := cluster.publishAll("", []client.Message{{Payload: make([]byte, 600_000)}})
		require.NoError(t, err)
		cluster.nodes[0].radio.SetConditions(radio.Conditions{RoundTripTime: roundTripTime, BitsPerSecond: 500e3})
		consumer, err := cluster.newClient().NewConsumer(cluster.ctx, client.ConsumerConfig{Name: "reader"})
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		require.Zero(t, consumer.BufferedCount())
		require.Less(t, time.Since(consumer.LastTransferTime()), 2*time.Second)

		_, err = consumer.Receive(cluster.ctx)
		require.NoError(t, err)
		time.Sleep(20 * time.Second)
		require.GreaterOrEqual(t, time.Since(consumer.LastTransferTime()), 20*time.Second)
	})
}
