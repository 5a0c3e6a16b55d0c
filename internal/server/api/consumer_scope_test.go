package api

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/testing/virtualtime"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestTaskStatusHasTheScopeOfAConsumer(t *testing.T) {
	for _, stage := range []string{"b", ""} {
		virtualtime.RunTest(t, func(t *testing.T) {
			cluster, pipeline := startTwoStagePipeline(t, 1)
			ctx, s := serveInVirtualTime(t, cluster)
			_, err := s.Fetch(ctx, connect.NewRequest(&furrowv1.FetchRequest{Pipeline: "survey", Consumer: "reader", Stage: stage}))
			require.NoError(t, err)
			var consumers []taskstatus.Consumer
			require.NoError(t, s.loop.Call(ctx, func() { consumers = cluster.GetTaskStatus(ident.NewTaskID(pipeline.ID, 1, 0)).Consumers }))
			require.Equal(t, []taskstatus.Consumer{{Name: "reader", IsStageScoped: stage != ""}}, consumers)
		})
	}
}
