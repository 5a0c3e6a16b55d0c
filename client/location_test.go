package client_test

import (
	"cmp"
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/testing/testbed/radio"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// Locate names each node in turn, and then the nearest. A node's cell is its address.
func (n *fakeNode) Locate(_ context.Context, request *connect.Request[furrowv1.LocateRequest]) (*connect.Response[furrowv1.LocateResponse], error) {
	n.runLocked(func() { n.locateCount++ })
	response, measured := &furrowv1.LocateResponse{NodeCell: n.address}, request.Msg.GetRoundTrips()
	for _, node := range n.nodes {
		if !slices.ContainsFunc(measured, func(roundTrip *furrowv1.LocateRequest_RoundTrip) bool { return roundTrip.GetCell() == node.address }) {
			response.NextAddress = node.address
			return connect.NewResponse(response), nil
		}
	}
	response.ClientCell = slices.MinFunc(measured, func(a, b *furrowv1.LocateRequest_RoundTrip) int {
		return cmp.Compare(a.GetMicroseconds(), b.GetMicroseconds())
	}).GetCell()
	return connect.NewResponse(response), nil
}

func TestProducerAnnouncesItsCellOnlyOnAMeshAndFollowsARoam(t *testing.T) {
	for _, hasCells := range []bool{false, true} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
			cluster.hasCells = hasCells
			setNearestNode := func(nearest *fakeNode) {
				for _, node := range cluster.nodes {
					node.radio.SetConditions(radio.Conditions{RoundTripTime: 2 * roundTripTime})
				}
				nearest.radio.SetConditions(radio.Conditions{RoundTripTime: roundTripTime})
			}
			setNearestNode(cluster.nodes[1])
			producer, err := cluster.newClient().NewProducer(cluster.ctx, client.ProducerConfig{Pipeline: "survey", Name: "camera"})
			require.NoError(t, err)
			time.Sleep(3 * time.Second)
			if !hasCells {
				cluster.runLocked(func() { require.Zero(t, cluster.locateCount) })
				return
			}
			cluster.runLocked(func() { require.Equal(t, cluster.nodes[1].address, cluster.clientCell) })

			setNearestNode(cluster.nodes[2])
			for range 25 {
				require.NoError(t, producer.Publish(cluster.ctx, client.Message{}, nil))
				time.Sleep(time.Second)
			}
			cluster.runLocked(func() { require.Equal(t, cluster.nodes[2].address, cluster.clientCell) })
		})
	}
}
