package client_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/testing/testbed/radio"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func (n *fakeNode) ForgetProducer(
	_ context.Context, request *connect.Request[furrowv1.ForgetProducerRequest],
) (*connect.Response[furrowv1.ForgetProducerResponse], error) {
	n.runLocked(func() {
		for _, partition := range request.Msg.GetPartitions() {
			delete(n.producers[partition], request.Msg.GetProducer())
		}
	})
	return connect.NewResponse(&furrowv1.ForgetProducerResponse{}), nil
}

func TestConcurrentMessagesStarveNeitherPublishNorFlush(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		producer, err := cluster.newClient().NewProducer(cluster.ctx, client.ProducerConfig{WindowBytes: 64 << 10})
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(cluster.ctx, 5*time.Second)
		hasEnded := make(chan struct{})
		defer func() {
			cancel()
			<-hasEnded
		}()
		go func() {
			defer close(hasEnded)
			for ctx.Err() == nil && producer.Publish(ctx, newMessage(0), nil) == nil {
				time.Sleep(10 * time.Millisecond)
			}
		}()
		time.Sleep(time.Second)
		require.NoError(t, producer.Publish(ctx, client.Message{Payload: make([]byte, 100<<10)}, nil))
		time.Sleep(time.Second)
		require.NoError(t, producer.Flush(ctx))
	})
}

func TestClosedProducerIsForgottenOnSlowLink(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		for _, node := range cluster.nodes {
			node.radio.SetConditions(radio.Conditions{RoundTripTime: 1200 * time.Millisecond})
		}
		_, err := cluster.publishAll("", newMessages(1))
		require.NoError(t, err)
		cluster.runLocked(func() { require.Zero(t, len(cluster.producers[0])+len(cluster.producers[1])) })
	})
}

func TestIsRepeatingEndsWithTheStoredMessages(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		_, err := cluster.publishAll("camera", newMessages(5))
		require.NoError(t, err)
		producer, err := cluster.newClient().NewProducer(cluster.ctx, client.ProducerConfig{Name: "camera"})
		require.NoError(t, err)
		for index := range 7 {
			require.Equal(t, index < 5, producer.IsRepeating())
			require.NoError(t, producer.Publish(cluster.ctx, newMessage(index), nil))
		}
		require.NoError(t, producer.Close(cluster.ctx))
	})
}
