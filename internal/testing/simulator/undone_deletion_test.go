package simulator_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
)

// undoDeletion runs deleteTasks through a node while the survivors are off, and recovers the cluster on the survivors.
// The other nodes, which have deleted the logs, then return.
func (c *chain) undoDeletion(survivors []string, deleteTasks func(c *chain, through string)) {
	others := excludeNames(c.listNodes(), survivors...)
	c.crashNodes(survivors...)
	c.World.RunFor(10 * time.Second)
	c.producer.Close()
	deleteTasks(c, others[0])
	c.World.RunFor(time.Minute)
	c.consumer.Close()
	c.crashNodes(others...)
	c.startNodes(survivors...)
	c.forceRecovery()
	c.startNodes(others...)
	c.World.RunFor(time.Minute)
}

func deleteChain(c *chain, through string) {
	require.NoError(c.t, c.Execute(c.Node(through), controlstate.DeletePipeline{ID: c.pipeline.ID}))
}

func TestTaskWithADeletedLogStopsAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	newUpdate := func(pipelineFile string) func(*chain, string) {
		return func(c *chain, through string) { c.updateThrough(through, pipelineFile) }
	}
	for _, test := range []struct {
		name                string
		deleteTasks         func(c *chain, through string)
		deletedStageIndexes []int
	}{
		{"rescaled sink", newUpdate(formatScaledChain(1, 3)), []int{1}},
		{"removed source", newUpdate(strings.ReplaceAll(formatChain("chain"), "source", "other")), []int{0}},
		{"removed stage", newUpdate("name: chain\nstages:\n- {name: source, handler: identity}"), []int{1}},
		{"deleted pipeline", deleteChain, []int{0, 1}},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := startChain(t, 1, 9)
			replicas := slices.Concat(c.GetTaskStatus(c.source).Replicas, c.GetTaskStatus(c.sink).Replicas)
			c.undoDeletion(excludeNames(c.listNodes(), replicas...)[:3], test.deleteTasks)
			for _, index := range test.deletedStageIndexes {
				status := c.GetTaskStatus(ident.NewTaskID(c.pipeline.ID, index, 0))
				require.Equal(t, taskstatus.DataUnavailable, status.State, status.Reason)
				require.Contains(t, status.Reason, "deleted")
			}
		})
	}
}

func TestUndoneDeletionResumesFromASurvivingReplica(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 9)
	c.undoDeletion([]string{c.GetTaskStatus(c.source).Replicas[2], c.GetTaskStatus(c.sink).Replicas[2]}, deleteChain)
	require.NoError(t, c.WaitUntilHealthy())
	c.producer = c.NewProducer(c.source, "second")
	firstIndex := len(c.published)
	c.publishToDistinctKeys()
	require.Subset(t, c.consumeSinks(), c.published[firstIndex:])
}
