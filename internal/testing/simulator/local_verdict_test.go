package simulator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
)

// hideSilencesFromVoters drops the detector's messages to voters, except heartbeats, which are the shortest.
func (c *chain) hideSilencesFromVoters() {
	const maxHeartbeatBytes = 24
	voters := listNames(c.DrawActiveNode().Control.State().Voters())
	standbys := []string{c.GetTask(c.source).Standby, c.GetTask(c.sink).Standby}
	c.World.Intercept = func(packet sim.Packet) bool {
		return packet.Service != platform.ServiceDetector || len(packet.Payload) <= maxHeartbeatBytes ||
			!slices.Contains(voters, packet.To) || slices.Contains(standbys, packet.To)
	}
}

func TestStandbyTakesOverAndIsAssignedWithoutAVotersVerdict(t *testing.T) {
	t.Parallel()
	for _, protocolVersion := range []uint32{3, 4} {
		cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 40, ProtocolVersion: protocolVersion})
		require.NoError(t, err)
		c := addChain(t, cluster, "chain")
		record, eventCounts := c.GetTask(c.source), c.countEvents()
		state := c.Node(record.Standby).Control.State()
		require.NotContains(t, listNames(state.Voters()), record.Standby)
		c.hideSilencesFromVoters()

		c.World.Isolate(record.Owner.Name)
		c.World.RunFor(500 * time.Millisecond)
		require.Equal(t, protocolVersion == 4, eventCounts["log opened"] == 1)
		c.World.RunFor(700 * time.Millisecond)
		assigned, _ := state.Task(c.source)
		require.Equal(t, protocolVersion == 4, assigned.Owner.Name == record.Standby)
		require.Equal(t, protocolVersion == 4, eventCounts["task assigned"] == 1)
		require.True(t, state.IsLive(record.Owner))

		c.World.Intercept = nil
		c.requireDelivery()
		c.World.RunFor(5 * time.Second)
		require.Equal(t, 1, eventCounts["log opened"], "the successor has been replaced")
	}
}

// From 100 nodes, a successor leaves its assignment to the voters while it considers the owner failed.
func TestSuccessorKeepsItsTaskAfterAFalseLocalVerdictInALargeCluster(t *testing.T) {
	t.Parallel()
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 100})
	require.NoError(t, err)
	c := addChain(t, cluster, "chain")
	record, eventCounts := c.GetTask(c.source), c.countEvents()
	require.NotContains(t, listNames(c.Node(record.Standby).Control.State().Voters()), record.Standby)
	c.hideSilencesFromVoters()

	c.World.Isolate(record.Owner.Name)
	c.World.RunFor(800 * time.Millisecond) // The silence outlasts the standby's investigation.
	require.Equal(t, 1, eventCounts["log opened"])
	c.World.Rejoin(record.Owner.Name)
	c.publish(100, 0)
	require.Equal(t, record.Standby, c.getOwner(c.source))
	require.Equal(t, 1, eventCounts["log opened"], "the successor has been replaced")
	c.requireDelivery()
}
