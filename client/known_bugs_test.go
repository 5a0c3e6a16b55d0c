package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/testing/knownbug"
)

func TestRepeatedMessageCompletesBeforeTheRepetitionEnds(t *testing.T) {
	var isStored atomic.Bool
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		_, err := cluster.publishAll("camera", []client.Message{{}, {}})
		require.NoError(t, err)
		producer, err := cluster.newClient().NewProducer(cluster.ctx, client.ProducerConfig{Name: "camera"})
		require.NoError(t, err)
		require.NoError(t, producer.Publish(cluster.ctx, client.Message{}, func(err error) { isStored.Store(err == nil) }))
		time.Sleep(10 * time.Second)
	})
	knownbug.ExpectFailure(t, "HANG-49", isStored.Load())
}
