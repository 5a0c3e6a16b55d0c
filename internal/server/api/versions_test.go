package api

import (
	"context"
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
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

func TestOnlyStoredProgramsKeepEarlySubprocessVersions(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		const format = "{name: %s, stages: [{name: a, command: [old], config: {x: %s}}, {name: b, inputs: [a], command: [%s]}]}"
		cluster, _ := startTwoStagePipeline(t, 1)
		_, err := cluster.Submit(fmt.Sprintf(format, "stored", "first", "old")) // As an earlier release does.
		require.NoError(t, err)
		ctx, s := serveInVirtualTime(t, cluster)
		requireVersions := func(response *connect.Response[furrowv1.Pipeline], expected ...uint32) {
			stored, err := s.findPipelineByID(ctx, ident.PipelineID(response.Msg.GetId()))
			require.NoError(t, err)
			for index, stage := range stored.Spec.GetStages() {
				require.Equal(t, expected[index], stage.GetMinSubprocessVersion())
				require.Zero(t, response.Msg.GetSpec().GetStages()[index].GetMinSubprocessVersion())
			}
		}
		response, err := s.UpdatePipeline(ctx, connect.NewRequest(&furrowv1.UpdatePipelineRequest{
			Yaml: fmt.Sprintf(format, "stored", "second", "new"), SkipStartCheck: true,
		}))
		require.NoError(t, err)
		requireVersions(response, 0, 3)
		for range 2 { // The second call is a retry.
			response, err = s.SubmitPipeline(ctx, connect.NewRequest(&furrowv1.SubmitPipelineRequest{Yaml: fmt.Sprintf(format, "new", "first", "old"), RequestId: "a"}))
			require.NoError(t, err)
			requireVersions(response, 3, 3)
		}
	})
}
