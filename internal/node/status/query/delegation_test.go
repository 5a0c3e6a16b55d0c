package query_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/status/query/querypb"
	"furrow.example/furrow/internal/platform/sim"
)

func TestQueryOfManyNodesGoesThroughDelegates(t *testing.T) {
	t.Parallel()
	c := startCluster(1000)
	c.Link.Duplication = 0
	delegates, stoppedDelegate, stoppedNode, unreachableNode := c.names[1:6], c.names[5], c.names[500], c.names[600]
	c.Host(stoppedDelegate).Crash()
	c.Host(stoppedNode).Crash()
	peers := map[string]bool{}
	c.Intercept = func(packet sim.Packet) bool {
		if packet.From.Name == "node0" {
			peers[packet.To] = true
		}
		return packet.To != unreachableNode || packet.From.Name == "node0"
	}
	var reports map[string]*querypb.Report
	c.services["node0"].CollectReportsThrough(delegates, c.names, &querypb.Request{Pipeline: 2}, func(result map[string]*querypb.Report) { reports = result })
	require.True(t, c.RunUntil(3*time.Second, func() bool { return reports != nil }))

	require.Len(t, reports, len(c.names)-2)
	require.NotContains(t, reports, stoppedNode)
	require.Len(t, reports[unreachableNode].GetTasks(), 1)
	require.Len(t, reports["node999"].GetTasks(), 1)
	require.Less(t, len(peers), 80, "the nodes of the stopped delegate, and the silent ones")
}

func TestQueryOfManyNodesEndsSoonDuringAPartition(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isReachable   func(index int) bool
		expectedCount int
	}{
		"a third is reachable": {func(index int) bool { return index%3 == 0 }, 667},
		"no delegate is":       {func(index int) bool { return index == 0 || index > 15 }, 1985},
		"only the node itself": {func(index int) bool { return index == 0 }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(2000)
			for index, name := range c.names {
				if !test.isReachable(index) {
					c.Isolate(name)
				}
			}
			var reports map[string]*querypb.Report
			c.services["node0"].CollectReportsThrough(c.names[1:16], c.names, &querypb.Request{Pipeline: 2}, func(result map[string]*querypb.Report) { reports = result })
			require.True(t, c.RunUntil(7*time.Second, func() bool { return reports != nil }))
			require.Len(t, slices.Collect(maps.Keys(reports)), test.expectedCount)
		})
	}
}
