package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/testing/simulator"
)

// Three of four live nodes accept a pipeline and its messages, and two of those three are then rolled back.
func TestFourLiveNodesSurviveTwoRollbacks(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{4, 5} {
		for seed := range uint64(12) {
			t.Run(fmt.Sprintf("nodes=%d/seed=%d", nodeCount, seed), func(t *testing.T) {
				first := startChain(t, seed, nodeCount)
				first.crashNodes(first.listNodes()[4:]...)
				first.World.RunFor(15 * time.Second) // The voters shrink meanwhile.
				isolated := first.listNodes()[seed%4]
				connected := excludeNames(first.listNodes()[:4], isolated)
				restoreDisks := first.copyDisks(excludeNames(connected, connected[seed/4])...)

				first.World.Host(isolated).Pause()
				first.World.Isolate(isolated)
				first.requireDelivery()
				second := addChain(t, first.Cluster, "second")
				restoreDisks()
				first.World.Heal()
				first.World.Host(isolated).Resume()

				first.requireDelivery()
				second.requireDelivery()
				require.NoError(t, first.WaitUntilHealthy())
			})
		}
	}
}

func TestFourNodesFailOverWithinOneSecond(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		c := startChain(t, seed, 4)
		c.crashNodes(c.getOwner(c.source))
		crashTime := c.World.Now()
		c.publish(1, 0)
		c.waitUntil("the acknowledgement", func() bool { return c.producer.PendingCount() == 0 })
		t.Logf("seed %d: acknowledged after %v", seed, c.World.Now()-crashTime)
		require.Less(t, c.World.Now()-crashTime, time.Second, "seed %d", seed)
	}
}

func TestThreeNodesReplaceALostOne(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 3)
	c.crashNodes(c.getOwner(c.source))
	c.AddNode()
	crashTime := c.World.Now()
	c.requireDelivery()
	t.Log("delivery resumed after", c.World.Now()-crashTime)
	require.Less(t, c.World.Now()-crashTime, 15*time.Second)
	require.NoError(t, c.WaitUntilHealthy())
}

func TestThreeNodesSurviveAWipedAndARolledBackDisk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		c := startChain(t, seed, 3)
		restoreDisk := c.copyDisks(c.listNodes()[seed])
		second := addChain(t, c.Cluster, "second")
		c.World.Hosts()[(seed+1)%3].WipeDisk()
		restoreDisk()
		c.startNodes(c.listNodes()...)
		second.requireDelivery()
		require.NoError(t, c.WaitUntilHealthy())
	}
}

func TestThreeVotersCommitAcrossAFailedLink(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 3)
	eventCounts := c.countEvents()
	c.World.Block("n1", "n2")
	c.World.Block("n2", "n1")
	c.publish(100, 0)
	for _, name := range c.listNodes() {
		require.NoError(t, c.Await(func(done func(error)) {
			read := []controlstate.Operation{controlstate.ReadPipeline{ID: c.pipeline.ID}}
			c.Node(name).Control.Propose(0, read, 5*time.Second, func(_ []error, err error) { done(err) })
		}))
	}
	require.Zero(t, eventCounts["voting without an absent voter"])
}

func TestFounderRejoinsOnTheDiskFromItsBootstrap(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			cluster, err := simulator.StartCluster(simulator.Options{Seed: seed, NodeCount: 1})
			require.NoError(t, err)
			founder := cluster.World.Hosts()[0]
			image := founder.CopyDisk()
			for range 2 + seed%3 {
				cluster.AddNode()
			}
			require.NoError(t, cluster.WaitUntilHealthy())
			c := addChain(t, cluster, "chain")

			founder.RestoreDisk(image)
			c.World.Isolate(founder.Name)
			for range 2 * (seed % 4) { // Each restart adds a configuration to the fork.
				founder.Start()
				c.World.RunFor(3 * time.Second)
				founder.Crash()
			}
			c.World.Heal()
			founder.Start()
			require.NoError(t, c.WaitUntilHealthy())
			c.requireDelivery()
		})
	}
}

// The founder's disk lists three members, which it must not make the voters of a second configuration.
func TestIsolatedFounderRejoinsOnADiskFromBeforeItsMembersVoted(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			cluster, err := simulator.StartCluster(simulator.Options{Seed: seed, NodeCount: 1})
			require.NoError(t, err)
			founder := cluster.World.Hosts()[0]
			for range 2 + seed%3 {
				cluster.AddNode()
			}
			state := cluster.Node(founder.Name).Control.State()
			require.True(t, cluster.World.RunUntil(time.Minute, func() bool { return len(state.Nodes()) >= 3 }))
			cluster.World.RunFor(time.Duration(seed) * time.Millisecond)
			image := founder.CopyDisk()
			require.NoError(t, cluster.WaitUntilHealthy())
			c := addChain(t, cluster, "chain")

			founder.RestoreDisk(image)
			c.World.Isolate(founder.Name)
			founder.Start()
			c.World.RunFor(20 * time.Second)
			c.World.Heal()
			require.NoError(t, c.WaitUntilHealthy())
			c.requireDelivery()
		})
	}
}

// A founder that has just restarted stays the only voter for 2 s after the third node has joined.
func TestFirstSubmissionSurvivesARollbackOfTheFounder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			cluster, err := simulator.StartCluster(simulator.Options{Seed: seed, NodeCount: 2})
			require.NoError(t, err)
			founder := cluster.World.Hosts()[0]
			image := founder.CopyDisk()
			founder.Crash()
			founder.Start()
			cluster.Node(founder.Name).Control.Bootstrap(func(err error) { require.NoError(t, err) })
			cluster.AddNode()
			var pipeline *controlstate.Pipeline
			require.NoError(t, cluster.WaitUntil(func() error {
				pipeline, err = cluster.Submit(formatChain(fmt.Sprint("chain-", cluster.World.Now().Milliseconds())))
				return err
			}))

			founder.RestoreDisk(image)
			founder.Start()
			require.NoError(t, cluster.WaitUntilHealthy())
			_, found := cluster.Node(founder.Name).Control.State().Pipeline(pipeline.ID)
			require.True(t, found, "P1: the accepted pipeline is lost")
		})
	}
}
