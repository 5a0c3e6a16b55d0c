package simulator_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/degradation"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

func forEachSeededChain(t *testing.T, seedCount uint64, nodeCount int, test func(c *chain)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { test(startChain(t, seed, nodeCount)) })
	}
}

func (c *chain) requireDeliveryWithin(limit time.Duration) {
	c.t.Helper()
	startTime := c.World.Now()
	c.requireDelivery()
	c.t.Log("delivery took", c.World.Now()-startTime)
	require.Less(c.t, c.World.Now()-startTime, limit)
}

func TestOwnerWithAHungDiskLosesItsRolesUntilItRecovers(t *testing.T) {
	t.Parallel()
	forEachSeededChain(t, 4, 6, func(c *chain) {
		name := c.getOwner(c.sink)
		host, state := c.World.Host(name), c.Node(excludeNames(c.listNodes(), name)[0]).Control.State()
		usualDelay := host.SyncDelay
		host.SyncDelay = 30 * time.Second
		c.requireDeliveryWithin(2500 * time.Millisecond)
		c.World.RunFor(20 * time.Second)
		require.True(c.t, state.IsDegraded(name))
		require.Empty(c.t, slices.Concat(state.TasksOwnedBy(name), state.TasksWithStandby(name)))
		require.NotContains(c.t, listNames(state.Voters()), name)

		host.SyncDelay = usualDelay
		require.True(c.t, c.World.RunUntil(time.Minute, func() bool { return !state.IsDegraded(name) }))
		require.True(c.t, state.IsLive(host.Env().Self))
		c.requireDelivery()
	})
}

func TestStarvedNodeDetachesWithoutTheVotesOfItsPeers(t *testing.T) {
	t.Parallel()
	forEachSeededChain(t, 4, 6, func(c *chain) {
		c.World.Intercept = func(packet sim.Packet) bool { return packet.Service != platform.ServiceDegradation }
		name := c.GetTask(c.sink).Standby
		starved := c.Node(name)
		c.World.Host(name).MessageTime = 10 * time.Millisecond
		require.True(c.t, c.World.RunUntil(time.Minute, func() bool { return starved.Env.Network.QueueDelay() > 600*time.Millisecond }))
		require.True(c.t, starved.IsDetached())

		c.World.Host(name).MessageTime = 100 * time.Microsecond
		require.True(c.t, c.World.RunUntil(5*time.Second, func() bool { return !starved.IsDetached() }))
	})
}

func TestStoppingOwnerHandsOverItsTasks(t *testing.T) {
	t.Parallel()
	forEachSeededChain(t, 4, 6, func(c *chain) {
		name, isDone := c.getOwner(c.sink), false
		c.Node(name).Degradation.HandOverRoles(func() { isDone = true })
		require.True(c.t, c.World.RunUntil(degradation.HandoverTimeout/2, func() bool { return isDone }))
		require.Empty(c.t, c.Node(name).Control.State().TasksOwnedBy(name))
		c.crashNodes(name)
		c.requireDeliveryWithin(time.Second)
	})
}

func TestHandoverWithoutAQuorumEnds(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 6)
	name, isDone := c.getOwner(c.sink), false
	c.World.Isolate(name)
	c.Node(name).Degradation.HandOverRoles(func() { isDone = true })
	require.True(t, c.World.RunUntil(degradation.HandoverTimeout*11/10, func() bool { return isDone }))
}

func TestOwnerThatCannotHearTheMajorityLeavesItsLogThere(t *testing.T) {
	t.Parallel()
	forEachSeededChain(t, 8, 7, func(c *chain) {
		others := excludeNames(c.listNodes(), slices.Concat(c.GetTaskStatus(c.source).Replicas, c.GetTaskStatus(c.sink).Replicas[:2])...)
		minority := []string{others[0], others[1], c.getOwner(c.source)}
		c.publish(1, 0) // Its acknowledgements are still in flight, so its followers time out.
		for _, sender := range excludeNames(c.listNodes(), minority...) {
			for _, receiver := range minority {
				c.World.Block(sender, receiver)
			}
		}
		c.World.RunFor(10 * time.Second)
		c.crashNodes(minority...) // Keeps the clients on the majority's side.
		c.requireDeliveryWithin(10 * time.Second)
	})
}

// Concurrent requests leave two nodes up, so every log needs a degraded follower and a degraded witness.
func TestDegradedNodesWithoutAReplacementServeAsReplicasAndWitnesses(t *testing.T) {
	t.Parallel()
	forEachSeededChain(t, 2, 4, func(c *chain) {
		names := []string{"n1", "n3"}
		for _, name := range names {
			c.Node(name).Degradation.HandOverRoles(func() {})
		}
		state := c.Node("n2").Control.State()
		c.waitUntil("both nodes are degraded", func() bool { return state.IsDegraded(names[0]) && state.IsDegraded(names[1]) })
		c.requireDelivery()
		require.NoError(c.t, c.WaitUntilHealthy())

		c.crashNodes("n2", "n4") // A restart discards the witnesses that they chose earlier.
		c.startNodes("n2", "n4")
		require.NoError(c.t, c.WaitUntilHealthy())
		addChain(c.t, c.Cluster, "second")
	})
}
