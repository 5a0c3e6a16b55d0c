package simulator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/status/query/querypb"
)

func TestDrainingHolderIsNeededUntilThreeOthersHaveItsArtifact(t *testing.T) {
	t.Parallel()
	c := startArtifactCluster(t, 1, 3)
	c.submitPipeline()
	require.NoError(t, c.Execute(c.Node("n2"), controlstate.Drain{Member: c.Node("n1").Env.Self}))
	isNeeded := func() (isNeeded bool) {
		require.NoError(t, c.Await(func(done func(error)) {
			c.Node("n2").Query.CollectReports([]string{"n1"}, &querypb.Request{ReplicaNodes: []string{"n1"}}, func(reports map[string]*querypb.Report) {
				isNeeded = reports["n1"] == nil || reports["n1"].GetHasNeededArtifact()
				done(nil)
			})
		}))
		return isNeeded
	}
	c.AddNode()
	for queryCount := 0; isNeeded(); queryCount++ {
		require.Less(t, queryCount, 1000)
	}
	c.requireCopies(4, 4)
}
