package client_test

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func (n *fakeNode) DrainNode(_ context.Context, request *connect.Request[furrowv1.DrainNodeRequest]) (*connect.Response[furrowv1.DrainNodeResponse], error) {
	n.onMutation(request.Msg.GetRequestEpoch())
	return connect.NewResponse(&furrowv1.DrainNodeResponse{}), nil
}

func (n *fakeNode) CancelDrain(
	_ context.Context, request *connect.Request[furrowv1.CancelDrainRequest],
) (*connect.Response[furrowv1.CancelDrainResponse], error) {
	n.onMutation(request.Msg.GetRequestEpoch())
	return connect.NewResponse(&furrowv1.CancelDrainResponse{}), nil
}

func TestReversibleMutationsHaveARequestEpoch(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		var epochs []uint64
		for _, node := range cluster.nodes {
			cluster.runLocked(func() { node.requestEpoch = 7 })
			node.onMutation = func(epoch uint64) { cluster.runLocked(func() { epochs = append(epochs, epoch) }) }
		}
		connection := cluster.newClient()
		require.NoError(t, connection.PausePipeline(cluster.ctx, "p"))
		require.NoError(t, connection.ResumePipeline(cluster.ctx, "p"))
		require.NoError(t, connection.DrainNode(cluster.ctx, "n"))
		require.NoError(t, connection.CancelDrain(cluster.ctx, "n"))
		require.Equal(t, []uint64{7, 7, 7, 7}, epochs)
	})
}

func TestRequestEpochIsFixedOnceAnAttemptMayHaveBeenProposed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		answers := []errcode.Code{errcode.NoQuorum, errcode.OutcomeUnknown, errcode.Conflict, errcode.Conflict}
		var epochs []uint64
		for _, node := range cluster.nodes {
			cluster.runLocked(func() { node.requestEpoch = 1 })
			node.onSubmit = func(request *furrowv1.SubmitPipelineRequest) (err error) {
				cluster.runLocked(func() {
					if request.GetRequestId() != "chosen" {
						t.Errorf("request_id is %q, expected chosen", request.GetRequestId())
					}
					err = errcode.New(answers[len(epochs)], "scripted answer")
					epochs = append(epochs, request.GetRequestEpoch())
					for _, other := range cluster.nodes {
						other.requestEpoch++
					}
				})
				return err
			}
		}
		_, err := cluster.newClient().SubmitPipeline(cluster.ctx, nil, "chosen")
		require.Equal(t, errcode.OutcomeUnknown, errcode.Of(err), "%v", err)
		_, err = cluster.newClient().SubmitPipeline(cluster.ctx, nil, client.GetRetryID(err))
		require.Equal(t, errcode.Conflict, errcode.Of(err), "%v", err)
		require.Empty(t, client.GetRetryID(err))
		require.Equal(t, []uint64{1, 2, 2, 2}, epochs)
	})
}
