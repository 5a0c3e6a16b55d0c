package simulator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/testing/simulator"
)

func (c *chain) measureFullestDisk() (liveBytes int64) {
	for _, host := range c.World.Hosts() {
		liveBytes = max(liveBytes, host.Env().Store.Usage().LiveBytes)
	}
	return liveBytes
}

func TestFaultCase17FullDisksSpareOtherPipelinesAndSurviveARestart(t *testing.T) {
	t.Parallel()
	t.Run("ideal link", func(t *testing.T) { requireFullDisksSurviveRestart(t, startChain(t, 1, 3)) })
	t.Run("transport", func(t *testing.T) {
		cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 3, Link: newTransportLink()})
		require.NoError(t, err)
		flooded := addChain(t, cluster, "chain")
		flooded.producer.MaxInFlightCount = 32 // Resending the whole backlog at each timeout exceeds the bandwidth.
		requireFullDisksSurviveRestart(t, flooded)
	})
}

func requireFullDisksSurviveRestart(t *testing.T, flooded *chain) {
	const diskBytes = 8 << 20
	unrelated := addChain(t, flooded.Cluster, "unrelated")
	flooded.setDiskCapacity(diskBytes)
	flooded.consumer.IsStalled = true
	flooded.publish(400, 30_000)
	flooded.waitUntil("the producer is refused", func() bool { return errcode.Of(flooded.producer.LastError) == errcode.Backpressure })
	require.Equal(t, taskstatus.Blocked, flooded.GetTaskStatus(flooded.sink).State)
	unrelated.requireDelivery()

	flooded.crashNodes(flooded.listNodes()...)
	flooded.startNodes(flooded.listNodes()...)
	unrelated.requireDelivery()
	require.Greater(t, flooded.measureFullestDisk(), int64(diskBytes/2))
	require.LessOrEqual(t, flooded.measureFullestDisk(), int64(diskBytes))

	flooded.consumer.IsStalled = false
	flooded.requireDelivery()
	flooded.waitUntil("the space is reclaimed", func() bool { return flooded.measureFullestDisk() < diskBytes/8 })
}

// The simulated link gives heartbeats priority. The tests of package transport show that the real one does.
func TestFaultCase20SaturatingRepairCausesNoMigrationLoop(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 7)
	c.consumer.IsStalled = true
	c.publish(200, 60_000)
	c.requireDelivery()
	c.World.Link.BytesPerSecond = 1 << 20
	for _, host := range c.World.Hosts() {
		host.SyncDelay = 100 * time.Millisecond
	}

	events, crashTime := c.countEvents(), c.World.Now()
	c.crashNodes(c.getOwner(c.sink))
	c.publish(200, 1000)
	require.NoError(t, c.WaitUntilHealthy())
	c.requireDelivery()
	require.Greater(t, c.World.Now()-crashTime, 11*time.Second, "the repair saturates the link")
	require.Zero(t, events["joined cluster"], "a live node was declared failed")
	require.Equal(t, 1, events["task acquired"])
	require.LessOrEqual(t, events["replicas changed"], 4)
}

func TestDrainedNodeCanBeDestroyedWithoutAFailover(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 7)
	drained := c.Node(c.getOwner(c.source))
	name := drained.Env.Self.Name
	require.NoError(t, c.Execute(drained, controlstate.Drain{Member: drained.Env.Self}))
	c.waitUntil("the node has no role", func() bool {
		c.publish(1, 1000)
		source, sink := c.GetTaskStatus(c.source), c.GetTaskStatus(c.sink)
		replicas := slices.Concat(source.Replicas, sink.Replicas)
		return len(replicas) == 6 && !slices.Contains(replicas, name) && !source.IsUnderReplicated && !sink.IsUnderReplicated && !drained.Control.IsVoter()
	})

	events := c.countEvents()
	c.World.Host(name).WipeDisk()
	c.publish(40, 0)
	c.requireDelivery()
	require.Zero(t, events["task acquired"])
}
