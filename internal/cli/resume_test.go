package cli

import (
	"context"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/status/health"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// pausedPipelineNode reports a paused pipeline with a failed task at revision 1. GetPipeline has resumedRevision.
type pausedPipelineNode struct {
	slowLinkNode
	resumedRevision uint64
}

func (n pausedPipelineNode) GetPipeline(context.Context, *connect.Request[furrowv1.GetPipelineRequest]) (*connect.Response[furrowv1.Pipeline], error) {
	return connect.NewResponse(&furrowv1.Pipeline{Id: 1, Revision: n.resumedRevision}), nil
}

func (pausedPipelineNode) GetPipelineStatus(
	context.Context, *connect.Request[furrowv1.GetPipelineStatusRequest],
) (*connect.Response[furrowv1.PipelineStatus], error) {
	tasks := []*furrowv1.TaskStatus{{Stage: "detect", Health: &furrowv1.Health{State: health.Failed}}}
	return connect.NewResponse(&furrowv1.PipelineStatus{Id: 1, Revision: 1, IsPaused: true, Tasks: tasks}), nil
}

func (pausedPipelineNode) SetPipelinePaused(
	context.Context, *connect.Request[furrowv1.SetPipelinePausedRequest],
) (*connect.Response[furrowv1.SetPipelinePausedResponse], error) {
	return connect.NewResponse(&furrowv1.SetPipelinePausedResponse{}), nil
}

func TestResumeReportsARestartOnlyWithANewRevision(t *testing.T) {
	for revision, expected := range map[uint64]string{
		1: "The failed tasks of pipeline pipeline were not restarted: detect/0. Repeat the command for the reason.\n",
		2: "Restarted the failed tasks of pipeline pipeline: detect/0.\n",
	} {
		var output strings.Builder
		command := &cobra.Command{}
		command.SetOut(&output)
		require.NoError(t, runOverSlowLink(t, pausedPipelineNode{resumedRevision: revision}, command, defaultTimeout, resumePipeline))
		require.Equal(t, "Resumed pipeline pipeline.\n"+expected, output.String())
	}
}
