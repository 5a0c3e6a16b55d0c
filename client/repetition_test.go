package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/task"
)

func newPartitionMessage(partition int) client.Message {
	for index := 0; ; index++ {
		if key := fmt.Sprint(index); task.SelectPartition(key, partitionCount) == partition {
			return client.Message{Key: key}
		}
	}
}

func TestRefusedRepetitionStoresNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		stored, added := newPartitionMessage(0), newPartitionMessage(1)
		_, err := cluster.publishAll("camera", []client.Message{stored})
		require.NoError(t, err)
		_, err = cluster.publishAll("camera", []client.Message{added})
		require.Equal(t, errcode.ProducerMismatch, errcode.Of(err))
		cluster.runLocked(func() { require.Empty(t, cluster.results[1]) })

		startTime := time.Now()
		_, err = cluster.publishAll("camera", []client.Message{added, stored})
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 2*time.Second)
		cluster.runLocked(func() { require.Len(t, cluster.results[1], 1) })
	})
}

func TestIncompleteRepetitionDoesNotBlockOtherPartitions(t *testing.T) {
	for _, windowBytes := range []int{1, 1 << 20} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
			_, err := cluster.publishAll("camera", []client.Message{newPartitionMessage(0)})
			require.NoError(t, err)
			producer, err := cluster.newClient().NewProducer(cluster.ctx, client.ProducerConfig{Name: "camera", WindowBytes: windowBytes})
			require.NoError(t, err)
			outcomes := make(chan error, 2)
			for range cap(outcomes) {
				require.NoError(t, producer.Publish(cluster.ctx, newPartitionMessage(1), func(err error) { outcomes <- err }))
			}
			require.NoError(t, <-outcomes)
			require.ErrorContains(t, producer.Close(cluster.ctx), "this run may have stored 2 messages")
		})
	}
}
