package testbed

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/testbed/report"
)

func TestMeshFaultsOnTwoWorkers(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	result := runOnTwoWorkers(t, "testdata/mesh.yaml")
	cut := result.Faults[0]
	require.True(t, slices.ContainsFunc(result.Timeline, func(second report.Second) bool {
		return cut.At <= second.At-1 && second.At <= cut.End && second.Latency.Count == 0 && second.BusiestCell > 0
	}), "results crossed the cut link in every second")
	require.Len(t, result.Faults[1].Nodes, 1)
	require.Equal(t, 2+1+len(result.Faults[2].Nodes), result.NodeLosses, "the cut separates two nodes")

	mesh := result.Mesh
	require.Greater(t, mesh.Cells.HopBytes, result.Radio.Sent, "most packets use two cells")
	require.Less(t, mesh.Cells.HopBytes, 2*result.Radio.Sent)
	require.Positive(t, mesh.Links.HopBytes)
	require.Less(t, mesh.ChannelAccesses, 2*result.Radio.Packets.Total)
	require.Greater(t, mesh.Cells.HighestUtilization, mesh.Cells.MeanUtilization)
}
