package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform/sim"
)

func TestFaultCase01EveryNodeLosesPowerAndTwoReplicasNeverReturn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		c := startChain(t, seed, 9+int(seed))
		replicas := c.GetTaskStatus(c.source).Replicas
		c.publish(1, 0)
		c.World.RunUntil(time.Minute, func() bool { return c.producer.PendingCount() == 0 })
		c.crashNodes(c.listNodes()...)

		returnTime := c.World.Now()
		c.startNodes(excludeNames(c.listNodes(), excludeNames(replicas, replicas[seed%3])...)...)
		c.requireDelivery()
		t.Logf("seed %d: delivery resumed after %v", seed, c.World.Now()-returnTime)
		require.Less(t, c.World.Now()-returnTime, 15*time.Second, "seed %d", seed)
	}
}

// copyDisks returns a function that restarts the nodes on the disks that they have now.
func (c *chain) copyDisks(names ...string) (restoreDisks func()) {
	images := map[string]sim.DiskImage{}
	for _, name := range names {
		images[name] = c.World.Host(name).CopyDisk()
	}
	return func() {
		for _, name := range names {
			c.World.Host(name).RestoreDisk(images[name])
		}
		c.startNodes(names...)
	}
}

// rollBackNodes restarts nodes on disks that lack the last two seconds of messages.
func (c *chain) rollBackNodes(names ...string) {
	restoreDisks := c.copyDisks(names...)
	c.publish(40, 0)
	c.requireDelivery()
	restoreDisks()
}

func TestRolledBackReplicasWaitForTheAbsentIntactOne(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 13)
	replicas := c.GetTaskStatus(c.source).Replicas
	c.rollBackNodes(replicas[:2]...)
	c.World.Isolate(replicas[2])
	c.World.RunFor(3 * time.Minute) // The absent node is removed meanwhile.
	status := c.GetTaskStatus(c.source)
	require.Equal(t, taskstatus.DataUnavailable, status.State)
	require.Contains(t, status.Reason, "known to be intact", "P6: the log was adopted from a rolled-back disk")

	c.World.Heal()
	c.requireDelivery()
}

func TestRollbackOfAllReplicasIsAnExplicitError(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 13)
	c.rollBackNodes(c.GetTaskStatus(c.source).Replicas...)
	c.World.RunFor(20 * time.Second)
	require.Contains(t, c.GetTaskStatus(c.source).Reason, "known to be intact")
}
