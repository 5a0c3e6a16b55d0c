package client_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// answerAfterRecreation answers as if the pipeline were recreated after GetPipeline: only a request without an id succeeds.
func answerAfterRecreation[Response any](pipelineID uint64) (*connect.Response[Response], error) {
	if pipelineID == 0 {
		return connect.NewResponse(new(Response)), nil
	}
	return nil, wire.EncodeError(errcode.New(errcode.NotFound, "pipeline with id %d was deleted", pipelineID))
}

func (n *fakeNode) SetPipelinePaused(
	_ context.Context, request *connect.Request[furrowv1.SetPipelinePausedRequest],
) (*connect.Response[furrowv1.SetPipelinePausedResponse], error) {
	if n.onMutation != nil {
		n.onMutation(request.Msg.GetRequestEpoch())
		return connect.NewResponse(&furrowv1.SetPipelinePausedResponse{}), nil
	}
	return answerAfterRecreation[furrowv1.SetPipelinePausedResponse](request.Msg.GetId())
}

func (*fakeNode) MoveTask(_ context.Context, request *connect.Request[furrowv1.MoveTaskRequest]) (*connect.Response[furrowv1.MoveTaskResponse], error) {
	return answerAfterRecreation[furrowv1.MoveTaskResponse](request.Msg.GetPipelineId())
}

func (*fakeNode) DeleteConsumer(
	_ context.Context, request *connect.Request[furrowv1.DeleteConsumerRequest],
) (*connect.Response[furrowv1.DeleteConsumerResponse], error) {
	return answerAfterRecreation[furrowv1.DeleteConsumerResponse](request.Msg.GetPipelineId())
}

func TestMutationsDoNotReachARecreatedPipeline(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		connection := cluster.newClient()
		for name, err := range map[string]error{
			"pause":           connection.PausePipeline(cluster.ctx, "p"),
			"resume":          connection.ResumePipeline(cluster.ctx, "p"),
			"move":            connection.MoveTask(cluster.ctx, "p", "copy", 0, ""),
			"delete consumer": connection.DeleteConsumer(cluster.ctx, client.ConsumerConfig{Pipeline: "p", Name: "reader"}),
		} {
			require.ErrorContains(t, err, "NOT_FOUND: pipeline with id 1 was deleted", name)
		}
	})
}

func TestTimeoutOfAConfirmationHasAnErrorCode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.nodes[0].isUnconfirmed = true
		cluster.nodes[1].radio.SetConnected(false)
		cluster.nodes[2].radio.SetConnected(false)
		ctx, cancel := context.WithTimeout(cluster.ctx, 500*time.Millisecond)
		defer cancel()
		err := cluster.newClient().PausePipeline(ctx, "p")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, errcode.Unavailable, errcode.Of(err))
	})
}
