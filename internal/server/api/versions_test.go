package api

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/internal/testing/virtualtime"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestOnlyOutdatedGoClientsAreRefused(t *testing.T) {
	t.Parallel()
	task, http3Ctx := &furrowv1.TaskReference{}, context.WithValue(t.Context(), http3Key{}, true)
	for _, outdated := range []any{&furrowv1.PublishStreamRequest{Task: task}, &furrowv1.ConsumeStreamRequest{Task: task}} {
		require.ErrorContains(t, checkClientRelease(http3Ctx, outdated), "upgrade it")
		require.NoError(t, checkClientRelease(t.Context(), outdated))
	}
	require.NoError(t, checkClientRelease(http3Ctx, &furrowv1.PublishStreamRequest{Task: task, RunId: 1}))
	require.NoError(t, checkClientRelease(http3Ctx, &furrowv1.ConsumeStreamRequest{CreditBytes: 1}))
}

func TestUpdateIsRefusedWhileTheStateHasProtocolVersion2(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 5, ProtocolVersion: 2})
		require.NoError(t, err)
		_, err = cluster.Submit(addedStageFile)
		require.NoError(t, err)
		ctx, s := serveInVirtualTime(t, cluster)
		request := &furrowv1.UpdatePipelineRequest{Yaml: addedStageFile}
		_, err = s.UpdatePipeline(ctx, connect.NewRequest(request))
		require.ErrorContains(t, err, "upgrade or revoke the nodes [n")
	})
}
