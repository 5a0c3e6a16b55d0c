package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
)

func TestRepeatedMessageCompletesOnlyWithTheLastStoredOne(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		_, err := cluster.publishAll("camera", []client.Message{{}, {}})
		require.NoError(t, err)
		producer, err := cluster.newClient().NewProducer(cluster.ctx, client.ProducerConfig{Name: "camera"})
		require.NoError(t, err)
		var isStored atomic.Bool
		require.NoError(t, producer.Publish(cluster.ctx, client.Message{}, func(err error) { isStored.Store(err == nil) }))
		time.Sleep(10 * time.Second)
		require.False(t, isStored.Load())
		require.NoError(t, producer.Publish(cluster.ctx, client.Message{}, func(error) {}))
		time.Sleep(time.Second)
		require.True(t, isStored.Load())
	})
}
