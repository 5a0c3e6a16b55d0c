package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/testing/simulator"
)

// The sink first runs while the survivors are off, so they cannot tell it from one that has never run.
func TestForcedRecoveryNamesATaskWhoseWholeLogItDiscards(t *testing.T) {
	t.Parallel()
	for messageCount, expected := range map[int]taskstatus.State{3: taskstatus.Running, 300: taskstatus.DataUnavailable} {
		cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 9})
		require.NoError(t, err)
		c := &chain{Cluster: cluster, t: t, source: ident.NewTaskID(7, 0, 0), sink: ident.NewTaskID(7, 1, 0)}
		c.crashNodes("n9")
		c.World.RunFor(15 * time.Second)
		file, err := spec.Parse([]byte(formatChainWithOptions("handler: identity", "constraints: {name: n9}")))
		require.NoError(t, err)
		require.NoError(t, c.Execute(c.Node("n1"), controlstate.CreatePipeline{ID: 7, Spec: file.Pipeline}))
		c.World.RunFor(5 * time.Second)
		survivors := excludeNames(c.listNodes(), append(c.GetTaskStatus(c.source).Replicas, "n9")...)[:3]
		others := excludeNames(c.listNodes(), survivors...)
		c.crashNodes(survivors...)
		c.startNodes("n9")
		c.World.RunFor(20 * time.Second)
		c.pipeline, c.consumer = c.GetPipeline(7), c.NewConsumer(c.sink, gateway.OutputResults, "consumer")
		c.publishAndFlush("producer", messageCount, 8000)
		c.World.RunFor(time.Minute)
		c.consumer.Close()

		c.crashNodes(others...)
		c.startNodes(survivors...)
		require.Regexp(t, "1 tasks have no log .* chain/sink/0", c.forceRecovery())
		c.startNodes(others...)
		c.World.RunFor(time.Minute)
		// It never skips the inputs that the source has trimmed, and its results have new ids.
		require.Equal(t, expected, c.GetTaskStatus(c.sink).State)
		if expected == taskstatus.Running {
			results, err := c.fetchResults(nil)
			require.NoError(t, err)
			require.Len(t, results, messageCount)
			require.NotEqual(t, c.consumer.Results[0].ID, results[0].ID)
		}
	}
}
