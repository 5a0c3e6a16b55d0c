package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
)

func TestProducerCloseStoresAllAcceptedMessages(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		producer, err := cluster.newClient().NewProducer(cluster.ctx, client.ProducerConfig{Name: "camera"})
		require.NoError(t, err)
		require.NoError(t, producer.Publish(cluster.ctx, newMessage(0), nil))
		require.NoError(t, producer.Flush(cluster.ctx))
		closeResult := make(chan error)
		go func() { closeResult <- producer.Close(cluster.ctx) }()
		acceptedCount := 0
		for ; err == nil; acceptedCount++ {
			time.Sleep(time.Millisecond)
			err = producer.Publish(cluster.ctx, newMessage(0), nil)
		}
		require.ErrorIs(t, err, client.ErrClosed)
		require.NoError(t, <-closeResult)
		require.Equal(t, acceptedCount, cluster.countResults())
	})
}

func TestConsumerCloseWaitsForAllCursors(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.subscribeDelay = 5 * time.Second
		runConsumer := func(timeout time.Duration) error {
			consumer, err := cluster.newClient().NewConsumer(cluster.ctx, client.ConsumerConfig{Name: "reader"})
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(cluster.ctx, timeout)
			defer cancel()
			return consumer.Close(ctx)
		}
		require.ErrorContains(t, runConsumer(2*time.Second), `has not confirmed that it retains results for consumer "reader"`)
		require.NoError(t, runConsumer(10*time.Second))
	})
}
