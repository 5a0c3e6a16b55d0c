package api

import (
	"context"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/testing/virtualtime"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const oneStagePipeline = "{name: survey, stages: [{name: a, handler: identity}]}"

func submitUpdate(ctx context.Context, t *testing.T, s *server, id ident.PipelineID, revision uint64, text string) {
	file, err := spec.Parse([]byte(text))
	require.NoError(t, err)
	require.NoError(t, s.submitOperation(ctx, 100+revision, controlstate.UpdatePipeline{ID: id, Revision: revision, Spec: file.Pipeline}))
}

func TestFirstFetchOfARemovedStageReadsTheResultsOfItsUnreleasedPartition(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster, pipeline := startTwoStagePipeline(t, 2)
		publishToEachPartition(t, cluster, pipeline, 1)
		ctx, s := serveInVirtualTime(t, cluster)
		submitUpdate(ctx, t, s, pipeline.ID, 1, oneStagePipeline)
		time.Sleep(10 * time.Second)
		current, err := s.findPipelineByID(ctx, pipeline.ID)
		require.NoError(t, err)
		require.Len(t, current.Layout.GetStages()[1].GetReleasedPartitions(), 1)
		response, err := s.Fetch(ctx, connect.NewRequest(&furrowv1.FetchRequest{Pipeline: "survey", Stage: "b", Consumer: "new"}))
		require.NoError(t, err)
		require.Len(t, response.Msg.GetResults(), 1)
	})
}

// The delays span the release of the removed tasks and their deletion.
func TestFirstFetchOfARemovedStageSucceedsOnlyIfTheConsumerIsInherited(t *testing.T) {
	acceptedCount := 0
	for _, parallelism := range []int{1, 2} {
		for delay := 900 * time.Millisecond; delay < 2400*time.Millisecond; delay += 100 * time.Millisecond {
			t.Run(fmt.Sprintf("parallelism %d, delay %v", parallelism, delay), func(t *testing.T) {
				virtualtime.RunTest(t, func(t *testing.T) {
					if fetchDuringRemoval(t, parallelism, delay) {
						acceptedCount++
					}
				})
			})
		}
	}
	require.Positive(t, acceptedCount, "no delay precedes the release, so no case checks the inheritance")
}

// fetchDuringRemoval subscribes a consumer delay after the removal of its stage, and then adds the stage again.
func fetchDuringRemoval(t *testing.T, parallelism int, delay time.Duration) (isAccepted bool) {
	cluster, pipeline := startTwoStagePipeline(t, parallelism)
	ctx, s := serveInVirtualTime(t, cluster)
	fetchResults := func(consumer string) (*connect.Response[furrowv1.FetchResponse], error) {
		return s.Fetch(ctx, connect.NewRequest(&furrowv1.FetchRequest{Pipeline: "survey", Stage: "b", Consumer: consumer}))
	}
	submitUpdate(ctx, t, s, pipeline.ID, 1, oneStagePipeline)
	time.Sleep(delay)
	if _, err := fetchResults("offline"); err != nil {
		require.Contains(t, []errcode.Code{errcode.Unavailable, errcode.NotFound}, errcode.Of(err))
		return false
	}
	submitUpdate(ctx, t, s, pipeline.ID, 2, fmt.Sprintf(twoStageFormat, 1))
	time.Sleep(3 * time.Second)
	require.NoError(t, s.loop.Call(ctx, func() {
		cluster.NewProducer(ident.NewTaskID(pipeline.ID, 0, 0), "producer").Publish("key", nil)
	}))
	time.Sleep(5 * time.Second)
	response, err := fetchResults("online")
	require.NoError(t, err)
	require.Len(t, response.Msg.GetResults(), 1)
	_, err = s.Acknowledge(ctx, connect.NewRequest(&furrowv1.AcknowledgeRequest{Pipeline: "survey", Consumer: "online", Cursors: response.Msg.GetCursors()}))
	require.NoError(t, err)
	response, err = fetchResults("offline")
	require.NoError(t, err)
	require.Len(t, response.Msg.GetResults(), 1)
	return true
}
