package client_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// ListProducers detaches the first node, which then never answers.
func (n *fakeNode) ListProducers(
	ctx context.Context, _ *connect.Request[furrowv1.ListProducersRequest],
) (*connect.Response[furrowv1.ListProducersResponse], error) {
	if n == n.nodes[0] {
		n.isDetached.Store(true)
		<-ctx.Done()
	}
	return connect.NewResponse(&furrowv1.ListProducersResponse{}), ctx.Err()
}

func TestCallLeavesNodeThatLosesTheQuorum(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		ctx, cancel := context.WithTimeout(cluster.ctx, 5*time.Second)
		defer cancel()
		_, err := cluster.newClient().ListProducers(ctx, "survey", "")
		require.NoError(t, err)
	})
}

// ListNodes takes 5 s, during which the node is detached.
func (n *fakeNode) ListNodes(ctx context.Context, _ *connect.Request[furrowv1.ListNodesRequest]) (*connect.Response[furrowv1.ListNodesResponse], error) {
	n.isDetached.Store(true)
	defer n.isDetached.Store(false)
	select {
	case <-ctx.Done():
	case <-time.After(5 * time.Second):
	}
	return connect.NewResponse(&furrowv1.ListNodesResponse{}), ctx.Err()
}

func TestSlowCallCompletesWhileNodesAreDetachedInTurn(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		ctx, cancel := context.WithTimeout(cluster.ctx, 10*time.Second)
		defer cancel()
		_, err := cluster.newClient().ListNodes(ctx)
		require.NoError(t, err)
	})
}
