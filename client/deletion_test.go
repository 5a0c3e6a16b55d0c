package client_test

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// DeleteProducers has one task, whose log grows with each deletion. The response to the first deletion is an error.
func (n *fakeNode) DeleteProducers(
	_ context.Context, request *connect.Request[furrowv1.DeleteProducersRequest],
) (response *connect.Response[furrowv1.DeleteProducersResponse], err error) {
	response = connect.NewResponse(&furrowv1.DeleteProducersResponse{})
	n.runLocked(func() {
		if request.Msg.GetIsPreparation() {
			response.Msg.Scope = &furrowv1.DeletionScope{LogIndexes: map[uint64]uint64{1: uint64(7 + len(n.deletionIndexes))}}
		} else if n.deletionIndexes = append(n.deletionIndexes, request.Msg.GetScope().GetLogIndexes()[1]); len(n.deletionIndexes) == 1 {
			response, err = nil, wire.EncodeError(errcode.New(errcode.Unavailable, "the response was lost"))
		}
	})
	return response, err
}

func TestRetriedDeletionKeepsItsFirstScope(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		_, err := cluster.newClient().DeleteProducers(cluster.ctx, "survey", "", "camera")
		require.NoError(t, err)
		cluster.runLocked(func() { require.Equal(t, []uint64{7, 7}, cluster.deletionIndexes) })
	})
}
