package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

func TestRolledBackFounderAndTwoNewNodesHaveNoQuorum(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := startChain(t, seed, 5)
		for _, name := range c.PartitionStaleFounder() {
			err := c.Execute(c.Node(name), controlstate.CreatePipeline{ID: c.pipeline.ID, Spec: c.pipeline.Spec})
			require.Equal(t, errcode.NoQuorum, errcode.Of(err), "P6: the result of a submission through %s is %v", name, err)
		}
		c.World.Heal()
		require.NoError(t, c.WaitUntilHealthy())
		c.requireDelivery()
	}
}

func TestIntactMajorityResumesAfterAShutdown(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ returnCount, nodeCount int }{{3, 4}, {4, 5}, {3, 5}, {6, 9}, {5, 9}} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprintf("%d of %d/seed=%d", size.returnCount, size.nodeCount, seed), func(t *testing.T) {
				c := startChain(t, seed, size.nodeCount)
				absent := c.listExpendable(c.listNodes())[:size.nodeCount-size.returnCount]
				c.publish(5, 0)
				c.crashNodes(c.listNodes()...)
				c.startNodes(excludeNames(c.listNodes(), absent...)...)
				returnTime := c.World.Now()
				require.NoError(t, c.WaitUntil(func() error {
					return c.Execute(c.DrawActiveNode(), controlstate.ReadPipeline{ID: c.pipeline.ID})
				}))
				quorumDelay := c.World.Now() - returnTime
				require.Less(t, quorumDelay, 15*time.Second)

				c.publish(1, 0)
				require.True(t, c.World.RunUntil(20*time.Second, func() bool { return len(c.consumer.Results) == len(c.published) }),
					"delivery must not wait for the removal of the absent nodes")
				c.requireDelivery()
				t.Logf("quorum after %v, delivery after %v", quorumDelay, c.World.Now()-returnTime)

				c.startNodes(absent...)
				require.NoError(t, c.WaitUntilHealthy())
				c.requireDelivery()
			})
		}
	}
}

// Five of nine voters delete the pipeline. After a shutdown three of them stay off, and the other two are rolled back.
func TestTwoRolledBackVotersWaitForTheAbsentIntactOne(t *testing.T) {
	t.Parallel()
	forEachSeededChain(t, 12, 24, func(c *chain) {
		lastMarkTime := c.World.Now()
		c.World.Intercept = func(packet sim.Packet) bool {
			if packet.Service == platform.ServiceDiskMark {
				lastMarkTime = c.World.Now()
			}
			return true
		}
		// A second after its last disk mark, a node marks a write at once.
		c.waitUntil("no node sends disk marks", func() bool { return c.World.Now()-lastMarkTime > 1100*time.Millisecond })
		requireRolledBackVotersWait(c, 200*time.Millisecond)
	})
}

func TestMarksOfBusyVotersMissOnlyTheLastSecond(t *testing.T) {
	t.Parallel()
	forEachSeededChain(t, 4, 24, func(c *chain) { requireRolledBackVotersWait(c, 1100*time.Millisecond) })
}

// markDelay is the time from the deletion to the shutdown, within which a disk mark must reach an observer.
func requireRolledBackVotersWait(c *chain, markDelay time.Duration) {
	t := c.t
	voters := listNames(c.DrawActiveNode().Control.State().Voters())
	restoreDisks := c.copyDisks(voters[:2]...)
	c.crashNodes(voters[5:]...)
	require.NoError(t, c.Execute(c.Node(voters[0]), controlstate.DeletePipeline{ID: c.pipeline.ID}))
	c.World.RunFor(markDelay)
	c.crashNodes(c.listNodes()...)
	restoreDisks()
	c.startNodes(excludeNames(c.listNodes(), voters[2:5]...)...)
	eventCounts := c.countEvents()
	c.World.RunFor(30 * time.Second)
	require.Zero(t, eventCounts["voting as a restarted voter"], "P6: rolled-back voters have completed a quorum")

	c.startNodes(voters[2])
	c.waitUntil("the deletion is confirmed", func() bool {
		return errcode.Of(c.Execute(c.DrawActiveNode(), controlstate.ReadPipeline{ID: c.pipeline.ID})) == errcode.NotFound
	})
}

// Without a quorum nobody is marked Down, so to the early voters the nodes that stay off appear to be long-lived.
func TestNodesThatStayOffDoNotBecomeVoters(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 30)
	voters := listNames(c.DrawActiveNode().Control.State().Voters())
	c.crashNodes(c.listNodes()...)
	c.startNodes(voters[:4]...)
	c.World.RunFor(11 * time.Minute)
	c.startNodes(voters[4])
	state := c.Node(voters[0]).Control.State()
	c.waitUntil("the quorum resumes", func() bool { return len(state.Voters()) == 5 })
	require.False(t, c.World.RunUntil(time.Minute, func() bool { return len(excludeNames(listNames(state.Voters()), voters[:5]...)) > 0 }),
		"voters: %v", state.Voters())
}
