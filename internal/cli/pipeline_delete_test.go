package cli

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// deletionNode reports the status of pipeline 1, whose name pipeline 2 has taken for all other calls.
type deletionNode struct {
	slowLinkNode
	deletedID *atomic.Uint64
}

func (deletionNode) GetPipeline(context.Context, *connect.Request[furrowv1.GetPipelineRequest]) (*connect.Response[furrowv1.Pipeline], error) {
	return connect.NewResponse(&furrowv1.Pipeline{Id: 2}), nil
}

func (deletionNode) GetPipelineStatus(
	context.Context, *connect.Request[furrowv1.GetPipelineStatusRequest],
) (*connect.Response[furrowv1.PipelineStatus], error) {
	return connect.NewResponse(&furrowv1.PipelineStatus{Id: 1, Tasks: []*furrowv1.TaskStatus{
		{Stage: "ingest", Kind: "stateless", BacklogCount: new(uint64(3)), TimerCount: new(uint64(0))},
		{Stage: "remind", Kind: "stateless", BacklogCount: new(uint64(0)), TimerCount: new(uint64(2))},
		{Stage: "old", Kind: "stateless", BacklogCount: new(uint64(0))},
		{Stage: "count", Kind: "keyed", BacklogCount: new(uint64(4))}, {Stage: "count", Partition: 1, Kind: "keyed", BacklogCount: new(uint64(0))},
		{Stage: "map"},
	}}), nil
}

func (deletionNode) ListConsumers(
	context.Context, *connect.Request[furrowv1.ListConsumersRequest],
) (*connect.Response[furrowv1.ListConsumersResponse], error) {
	return connect.NewResponse(&furrowv1.ListConsumersResponse{UnknownTasks: []string{"map/0"}, Consumers: []*furrowv1.Consumer{
		{Name: "office", UnacknowledgedCount: 12}, {Name: "current"}, {DeadLetters: true, UnacknowledgedCount: 1},
	}}), nil
}

func (n deletionNode) DeletePipeline(
	_ context.Context, request *connect.Request[furrowv1.DeletePipelineRequest],
) (*connect.Response[furrowv1.DeletePipelineResponse], error) {
	n.deletedID.Store(request.Msg.GetId())
	return connect.NewResponse(&furrowv1.DeletePipelineResponse{}), nil
}

func runDeletion(t *testing.T, deletion pipelineDeletion, answer string) (question string, deletedID uint64, err error) {
	var output strings.Builder
	command, node := &cobra.Command{}, deletionNode{deletedID: &atomic.Uint64{}}
	command.SetIn(strings.NewReader(answer))
	command.SetOut(&strings.Builder{})
	command.SetErr(&output)
	err = runOverSlowLink(t, node, command, defaultTimeout, deletion.deletePipeline)
	return output.String(), node.deletedID.Load(), err
}

func TestDeletionNamesItsLossesAndAppliesOnlyToTheConfirmedPipeline(t *testing.T) {
	for answer, expectedID := range map[string]uint64{"y\n": 1, "YES\n": 1, "\n": 0, "n\n": 0, "yesterday\n": 0, "": 0} {
		question, deletedID, err := runDeletion(t, pipelineDeletion{}, answer)
		require.Equal(t, expectedID, deletedID, answer)
		require.Equal(t, expectedID == 0, err != nil, answer)
		require.Equal(t, `Deleting pipeline pipeline discards:
  - 12 results that consumer "office" has not acknowledged
  - 1 dead letter that no consumer has read
  - any unread results of the tasks that did not report: map/0
  - the timers of stage remind
  - any timers of stage old, which did not report them
  - the state and timers of stage count
  - any state and messages of stage map, which did not report them
  - 7 unprocessed messages
Delete pipeline pipeline? [y/N] `, question)
	}
}

func TestConfirmedDeletionAsksNothing(t *testing.T) {
	question, deletedID, err := runDeletion(t, pipelineDeletion{isConfirmed: true}, "")
	require.NoError(t, err)
	require.Empty(t, question)
	require.EqualValues(t, 2, deletedID)
}
