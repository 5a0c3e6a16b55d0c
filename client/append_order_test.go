package client_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
)

func TestAppendingProducerAlwaysHasAPrefixStored(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		const messageCount = 40
		producer, err := cluster.newClient().NewProducer(cluster.ctx, client.ProducerConfig{Name: "camera", Append: true})
		require.NoError(t, err)
		for index := range messageCount {
			require.NoError(t, producer.Publish(cluster.ctx, client.Message{Key: strconv.Itoa(index), Payload: make([]byte, 10_000)}, nil))
		}
		for cluster.countResults() < messageCount && cluster.ctx.Err() == nil {
			time.Sleep(time.Millisecond)
			var storedCount, endIndex int
			cluster.runLocked(func() {
				for _, results := range cluster.results {
					for _, result := range results {
						index, _ := strconv.Atoi(result.GetKey())
						storedCount, endIndex = storedCount+1, max(endIndex, index+1)
					}
				}
			})
			require.Equal(t, endIndex, storedCount)
		}
		require.NoError(t, producer.Close(cluster.ctx))
	})
}
