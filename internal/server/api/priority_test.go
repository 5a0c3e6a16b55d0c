package api

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/internal/testing/virtualtime"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const priorityFileFormat = "{name: p, priority: %s, stages: [{name: a, handler: identity}, {name: b, inputs: [a], handler: identity, parallelism: %d}]}"

func TestPriorityIsRefusedBelowProtocolVersion4(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 5, ProtocolVersion: 3})
		require.NoError(t, err)
		ctx, s := serveInVirtualTime(t, cluster)
		refused := fmt.Sprintf(priorityFileFormat, "bulk", 1)
		_, err = s.SubmitPipeline(ctx, connect.NewRequest(&furrowv1.SubmitPipelineRequest{Yaml: refused}))
		require.ErrorContains(t, err, "priority needs protocol version 4")
		_, err = s.SubmitPipeline(ctx, connect.NewRequest(&furrowv1.SubmitPipelineRequest{Yaml: fmt.Sprintf(priorityFileFormat, "normal", 1)}))
		require.NoError(t, err)
		_, err = s.UpdatePipeline(ctx, connect.NewRequest(&furrowv1.UpdatePipelineRequest{Yaml: refused}))
		require.ErrorContains(t, err, "priority needs protocol version 4")
	})
}

func TestUpdatesChangeThePriorityAndARescaleKeepsIt(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 5})
		require.NoError(t, err)
		_, err = cluster.Submit(fmt.Sprintf(priorityFileFormat, "Realtime", 1))
		require.NoError(t, err)
		require.NoError(t, cluster.WaitUntilHealthy())
		ctx, s := serveInVirtualTime(t, cluster)
		for _, update := range []struct {
			priority    string
			parallelism int
			expected    furrowv1.Priority
		}{{"bulk", 1, furrowv1.Priority_PRIORITY_BULK}, {"realtime", 2, furrowv1.Priority_PRIORITY_REALTIME}, {"normal", 2, furrowv1.Priority_PRIORITY_NORMAL}} {
			file := fmt.Sprintf(priorityFileFormat, update.priority, update.parallelism)
			_, err = s.UpdatePipeline(ctx, connect.NewRequest(&furrowv1.UpdatePipelineRequest{Yaml: file}))
			require.NoError(t, err)
			time.Sleep(20 * time.Second) // The retired task is released.
			status, err := s.GetPipelineStatus(ctx, connect.NewRequest(&furrowv1.GetPipelineStatusRequest{Name: "p"}))
			require.NoError(t, err)
			require.Len(t, status.Msg.GetTasks(), 1+update.parallelism)
			require.Equal(t, update.expected, status.Msg.GetPriority())
		}
	})
}

func TestUnknownPriorityIsRefused(t *testing.T) {
	_, err := decodeDefinition(nil, fmt.Sprintf(priorityFileFormat, "high", 1))
	require.ErrorContains(t, err, `line 1: priority is "high"; expected realtime, normal or bulk`)
	_, err = decodeDefinition(&furrowv1.PipelineSpec{Name: "p", Priority: 7, Stages: []*furrowv1.StageSpec{{Name: "a", Handler: "identity"}}}, "")
	require.Equal(t, errcode.InvalidSpec, errcode.Of(err))
	require.ErrorContains(t, err, "priority is 7")
}
