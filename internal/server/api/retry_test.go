package api

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/testing/virtualtime"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestRetryWithoutAPipelineIDDoesNotChangeARecreatedPipeline(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster, _ := startTwoStagePipeline(t, 1)
		ctx, s := serveInVirtualTime(t, cluster)
		pause := &furrowv1.SetPipelinePausedRequest{Name: "survey", IsPaused: true, RequestId: "pause"}
		update := &furrowv1.UpdatePipelineRequest{Yaml: addedStageFile, Revision: 1, SkipStartCheck: true, RequestId: "update"}
		deletion := &furrowv1.DeletePipelineRequest{Name: "survey", RequestId: "deletion"}
		for range 2 {
			updated, err := s.updatePipeline(ctx, update)
			require.NoError(t, err)
			require.EqualValues(t, 2, updated.GetRevision())
		}
		require.NoError(t, s.setPipelinePaused(ctx, pause))
		require.NoError(t, s.deletePipeline(ctx, deletion))
		_, err := s.SubmitPipeline(ctx, connect.NewRequest(&furrowv1.SubmitPipelineRequest{Yaml: fmt.Sprintf(twoStageFormat, 1)}))
		require.NoError(t, err)
		time.Sleep(5 * time.Second)

		_, err = s.updatePipeline(ctx, update)
		require.Equal(t, errcode.Conflict, errcode.Of(err))
		require.NoError(t, s.setPipelinePaused(ctx, pause))
		require.NoError(t, s.deletePipeline(ctx, deletion))
		recreated, err := s.findPipeline(ctx, "survey")
		require.NoError(t, err)
		require.EqualValues(t, 1, recreated.Revision)
		require.False(t, recreated.IsPaused)

		var pendingCount int
		require.NoError(t, s.loop.Call(ctx, func() {
			producer := cluster.NewProducer(ident.NewTaskID(recreated.ID, 0, 0), "producer")
			producer.Publish("key", nil)
			cluster.World.RunFor(2 * time.Second)
			pendingCount = producer.PendingCount()
		}))
		require.Zero(t, pendingCount, "the source is not suspended")
	})
}
