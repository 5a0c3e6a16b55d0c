package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/testing/simulator"
)

func TestNodeTakesOverRepeatedlyWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := startSingleTask(t, simulator.Options{Seed: 1, NodeCount: 30}, "parallelism: 1")
	c.consumer = c.NewConsumer(c.sink, gateway.OutputResults, "consumer")
	c.crashVoters(false)
	for range 5 { // Each owner takes both standbys back as its followers.
		owner := c.findRunningNode(c.source)
		c.World.Isolate(owner)
		c.requireDelivery()
		c.World.Rejoin(owner)
		c.World.RunFor(20 * time.Second)
	}
	c.startNodes(c.listNodes()...)
	require.NoError(t, c.WaitUntilHealthy())
	c.requireDelivery()
}
