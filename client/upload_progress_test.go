package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/testing/testbed/radio"
)

func TestRepeatedUploadDoesNotAdvanceTheTransferEndTime(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.runLocked(func() { cluster.publishError = errcode.New(errcode.Backpressure, "the pipeline is paused") })
		for _, node := range cluster.nodes {
			node.radio.SetConditions(radio.Conditions{RoundTripTime: roundTripTime, BitsPerSecond: 500e3})
		}
		producer, err := cluster.newClient().NewProducer(cluster.ctx, client.ProducerConfig{})
		require.NoError(t, err)
		require.NoError(t, producer.Publish(cluster.ctx, client.Message{Payload: make([]byte, 300_000)}, nil))
		time.Sleep(6 * time.Second)
		require.Positive(t, time.Until(producer.EstimateTransferEndTime()))

		time.Sleep(50 * time.Second)
		cluster.runLocked(func() { require.Greater(t, cluster.receivedCount, 3) })
		require.Negative(t, time.Until(producer.EstimateTransferEndTime()))
	})
}

func TestFastUploadHasNoTransferEndTime(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		producer, err := cluster.newClient().NewProducer(cluster.ctx, client.ProducerConfig{})
		require.NoError(t, err)
		for range 3 {
			require.NoError(t, producer.Publish(cluster.ctx, client.Message{Payload: make([]byte, 50_000)}, nil))
			time.Sleep(5 * time.Second)
		}
		require.Zero(t, producer.EstimateTransferEndTime())
	})
}
