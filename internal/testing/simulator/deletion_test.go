package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

func (c *chain) fenceSources(through string) error {
	node := c.Node(through)
	return c.Await(func(done func(error)) { node.Query.FenceSources(node.Control.State(), c.pipeline, done) })
}

func (c *chain) cutOffNodes(names []string) {
	for _, name := range names {
		for _, other := range excludeNames(c.listNodes(), names...) {
			c.World.Block(name, other)
			c.World.Block(other, name)
		}
	}
}

func TestDeletionIsRefusedWhileTheReplicasOfASourceAreCutOff(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 7)
	replicas := c.GetTaskStatus(c.source).Replicas
	through := excludeNames(c.listNodes(), replicas...)[0]
	c.cutOffNodes(replicas)
	for _, delay := range []time.Duration{0, 5 * time.Second, 3 * time.Minute} {
		c.World.RunFor(delay)
		require.Equal(t, errcode.DataUnavailable, errcode.Of(c.fenceSources(through)), delay)
	}
	c.World.Heal()
	require.NoError(t, c.WaitUntilHealthy())
	require.NoError(t, c.fenceSources(through))
	c.requireDelivery() // No deletion follows, so the source resumes.
}

func TestDeletionNeedsOneReplicaEvenIfItsDiskIsLost(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 7)
	replicas := c.GetTaskStatus(c.source).Replicas
	c.crashNodes(replicas...)
	c.World.Host(replicas[1]).WipeDisk()
	c.startNodes(replicas[1])
	c.World.RunFor(5 * time.Second)
	require.NoError(t, c.fenceSources(replicas[1]))
}

func TestSourceThatIsCutOffDuringADeletionAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 7)
	replicas := c.GetTaskStatus(c.source).Replicas
	majority := excludeNames(c.listNodes(), replicas...)
	require.NoError(t, c.fenceSources(majority[0]))
	c.cutOffNodes(replicas)
	require.NoError(t, c.Execute(c.Node(majority[0]), controlstate.DeletePipeline{ID: c.pipeline.ID}))
	c.crashNodes(majority...) // The producer moves to the minority.
	c.publish(1, 0)
	c.World.RunFor(time.Minute)
	require.Equal(t, 1, c.producer.PendingCount())
}
