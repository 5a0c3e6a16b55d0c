package simulator_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
)

// Each departure follows the arrival of a fourth live node by two seconds, and no node returns.
func TestThreeLiveNodesAreReplacedOneByOne(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{4, 5, 7} {
		t.Run(fmt.Sprint("nodes=", nodeCount), func(t *testing.T) {
			c := startChain(t, 1, nodeCount)
			c.crashNodesInTurn(15*time.Second, c.listNodes()[3:]...)
			for range 6 {
				oldest := c.ListActiveNodes()[0].Env.Self
				c.AddNode()
				c.World.RunFor(2 * time.Second)
				c.crashNodes(oldest.Name)
				c.requireDelivery()
				require.NoError(t, c.WaitUntilHealthy())
			}
		})
	}
}

func TestVoterThatSendsHeartbeatsButDoesNotVoteIsReplacedOnce(t *testing.T) {
	t.Parallel()
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 24})
	require.NoError(t, err)
	cluster.World.RunFor(15 * time.Second)
	state := cluster.Node("n24").Control.State()
	slow, epoch := state.Voters()[0], state.ConfigEpoch()
	cluster.World.Intercept = func(packet sim.Packet) bool {
		return packet.To != slow.Name || packet.Service != platform.ServiceConsensus
	}
	require.True(t, cluster.World.RunUntil(25*time.Second, func() bool { return !slices.Contains(state.Voters(), slow) }))
	cluster.World.RunFor(30 * time.Second)
	require.Equal(t, epoch+1, state.ConfigEpoch())
	require.True(t, state.IsLive(slow))
}
