package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

func TestOutageKeepsADrainOrCancellationThatTheNodeHasMissed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3)
	member := c.services["n3"].env.Self
	for _, test := range []struct {
		operation controlstate.Operation
		expected  controlstate.NodeStatus
	}{{controlstate.Drain{Member: member}, controlstate.NodeDraining}, {controlstate.CancelDrain{Member: member}, controlstate.NodeUp}} {
		c.Isolate("n3")
		c.mustPropose("n0", test.operation)
		c.markDown("n0", "n3")
		c.RunFor(convergenceTimeout)
		c.Heal()
		c.waitForConvergence()
		node, _ := c.services["n0"].state.Node("n3")
		require.Equal(t, test.expected, node.Status, test.operation)
	}
}

func TestMissedDrainOrCancellationOutlastsTheNodesRemoval(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3)
	member := c.services["n3"].env.Self
	requireStatusAfterRemoval := func(operation controlstate.Operation, expected controlstate.NodeStatus) {
		c.Isolate("n3")
		c.mustPropose("n0", operation)
		c.removeNode("n0", "n3")
		c.addNode("joiner-"+expected.String(), "n0") // It reads the removed node's status from a snapshot.
		c.RunFor(convergenceTimeout)
		c.Heal()
		c.waitForConvergence()
		node, _ := c.services["n0"].state.Node("n3")
		require.Equal(t, expected, node.Status)
	}
	requireStatusAfterRemoval(controlstate.Drain{Member: member}, controlstate.NodeDraining)
	requireStatusAfterRemoval(controlstate.CancelDrain{Member: member}, controlstate.NodeUp)
}
