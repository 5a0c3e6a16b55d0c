package api

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/node/status/overview"
	"furrow.example/furrow/internal/node/status/query/querypb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/virtualtime"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestUpdateIsRetryableWhileAnOwnerDoesNotAnswer(t *testing.T) {
	const removal = "{name: survey, stages: [{name: a, handler: identity}]}"
	const addition = "{name: survey, stages: [{name: a, handler: identity}, {name: b, inputs: [a], handler: identity}, {name: c, inputs: [b], handler: identity}]}"
	for _, test := range []struct {
		silentStageIndex              int
		pipelineFile, expectedMessage string
	}{
		{1, fmt.Sprintf(twoStageFormat, 2), "is stateless"},
		{0, fmt.Sprintf(twoStageFormat, 2), "has the log"},
		{1, removal, "has started the code"},
		{1, addition, "its consumers"},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			cluster, pipeline := startTwoStagePipeline(t, 1)
			owner := cluster.GetTask(ident.NewTaskID(pipeline.ID, test.silentStageIndex, 0)).Owner.Name
			cluster.World.Intercept = func(packet sim.Packet) bool {
				return packet.From.Name != owner || packet.Service != platform.ServiceQuery && packet.Service != platform.ServiceRelay
			}
			other := cluster.Node("n2")
			ctx, s := serveInVirtualTime(t, cluster)
			if owner == s.node.Env.Self.Name { // Its queries to all other owners would be dropped too.
				s.node = other
			}
			request := &furrowv1.UpdatePipelineRequest{Yaml: test.pipelineFile, DiscardedStages: []string{"b"}, SkipStartCheck: true}
			_, err := s.updatePipeline(ctx, request)
			require.ErrorContains(t, err, test.expectedMessage)
			require.Equal(t, errcode.Unavailable, errcode.Of(err))

			require.NoError(t, s.loop.Call(ctx, func() { cluster.World.Intercept = nil }))
			time.Sleep(5 * time.Second)
			_, err = s.updatePipeline(ctx, request)
			require.NoError(t, err)
		})
	}
}

// After a restart of its replicas, a task is data_unavailable for some seconds before it resumes by itself.
func TestUpdateIsRetryableWhileALogIsUnavailable(t *testing.T) {
	owned := &controlstate.Task{Owner: ident.Member{Name: "n1"}}
	for state, isRetryable := range map[taskstatus.State]bool{taskstatus.DataUnavailable: true, taskstatus.Failed: false} {
		require.Equal(t, isRetryable, isFailingOver(owned, &querypb.TaskStatus{State: string(state)}), state)
		row := overview.TaskRow{TaskStatus: &furrowv1.TaskStatus{State: string(state)}}
		require.Equal(t, isRetryable, row.IsFailingOver(), state)
	}
}
