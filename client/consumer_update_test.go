package client_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestConsumerThatStopsAtTheEndSubscribesToTheGroupsOfAnEarlierUpdate(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.layout = &furrowv1.PipelineLayout{Revision: 2, Groups: []*furrowv1.TaskGroup{
			{Stage: "copy", Parallelism: partitionCount, HasResults: true}, {Stage: "added", Parallelism: 1, HasResults: true},
		}}
		consumer, err := cluster.newClient().NewConsumer(cluster.ctx, client.ConsumerConfig{Name: "reader", StopAtEnd: true})
		require.NoError(t, err)
		_, err = consumer.Receive(cluster.ctx)
		require.ErrorIs(t, err, io.EOF)
		require.NoError(t, consumer.Close(cluster.ctx))
		cluster.runLocked(func() { require.Contains(t, cluster.subscribedStages, "added") })
	})
}

func TestConsumerStopsAtTheEndIfARescaleFollowsTheEndOfOnePartition(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		rescaled := &furrowv1.PipelineLayout{Revision: 2, Groups: []*furrowv1.TaskGroup{
			{Stage: "copy", Parallelism: partitionCount, HasResults: true}, {Stage: "copy", Parallelism: 1, HasResults: true},
		}}
		// Old partition 0 catches up before the rescale, and has later results. Old partition 1 answers only after it.
		rescaleTime := time.Now().Add(3 * time.Second)
		cluster.results[0] = []*furrowv1.Result{{Id: "0/1", Sequence: 1}}
		cluster.editResponse = func(task *furrowv1.TaskReference, response *furrowv1.ConsumeStreamResponse) {
			if task.GetPartition() != 1 {
				return
			}
			if response.HasCaughtUp = time.Now().After(rescaleTime) && response.GetHasCaughtUp(); response.GetHasCaughtUp() {
				response.Layout, response.HasEnded = rescaled, true
			}
		}
		consumer, err := cluster.newClient().NewConsumer(cluster.ctx, client.ConsumerConfig{Name: "reader", StopAtEnd: true})
		require.NoError(t, err)
		_, err = consumer.Receive(cluster.ctx)
		require.NoError(t, err)
		_, err = consumer.Receive(cluster.ctx)
		require.ErrorIs(t, err, io.EOF)
		require.NoError(t, consumer.Close(cluster.ctx))
		cluster.runLocked(func() { require.Len(t, cluster.subscribedStages, partitionCount+1) })
	})
}

func TestConsumerThatStopsAtTheEndFailsIfItsStageIsDeletedBeforeItHasCursors(t *testing.T) {
	for name, testCase := range map[string]struct {
		results      []*furrowv1.Result
		isAddedAgain bool
		expectedCode errcode.Code
	}{
		"deleted":                {expectedCode: errcode.NotFound},
		"deleted after a result": {results: []*furrowv1.Result{{Id: "0/1", Sequence: 1}}},
		"added again":            {isAddedAgain: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
				layout := &furrowv1.PipelineLayout{Revision: 3, Groups: []*furrowv1.TaskGroup{{Stage: "copy", IsDeleted: true}}}
				if testCase.isAddedAgain {
					layout.Groups = append(layout.Groups, &furrowv1.TaskGroup{Stage: "copy", Parallelism: 1, HasResults: true})
				}
				// Partition 1 never confirms its cursor. Partition 0 does, and later sends layout.
				deletionTime := time.Now().Add(3 * time.Second)
				cluster.results[0] = testCase.results
				cluster.editResponse = func(task *furrowv1.TaskReference, response *furrowv1.ConsumeStreamResponse) {
					if task.GetPartition() == 1 {
						response.HasCaughtUp = false
					} else if time.Now().After(deletionTime) {
						response.Layout = layout
					}
				}
				consumer, err := cluster.newClient().NewConsumer(cluster.ctx, client.ConsumerConfig{Name: "reader", StopAtEnd: true})
				require.NoError(t, err)
				for err == nil {
					_, err = consumer.Receive(cluster.ctx)
				}
				if err = consumer.Close(cluster.ctx); testCase.expectedCode != "" {
					require.Equal(t, testCase.expectedCode, errcode.Of(err))
					return
				}
				require.NoError(t, err)
				cluster.runLocked(func() { require.Len(t, cluster.subscribedStages, partitionCount+len(layout.Groups)-1) })
			})
		})
	}
}
