package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

func (c *testCluster) getRecord(name string) controlstate.Node {
	record, found := c.services["n0"].state.Node(name)
	require.True(c, found, name)
	return *record
}

func TestChangedAddressesAreRecordedAndKeepADrain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 7, 5)
	c.mustPropose("n0", controlstate.Drain{Member: c.services["n6"].env.Self})
	for _, name := range nameNodes(0, 7) {
		expected := c.getRecord(name)
		for _, address := range []string{name + "-brief", name + "-new"} { // The second change overtakes the first Join.
			delete(c.hostByAddress, c.addresses[name])
			c.addresses[name], c.hostByAddress[address] = address, name
			c.services[name].SetAddresses(address, address+"-api")
		}
		c.RunFor(3 * time.Second)
		c.waitForConvergence()
		actual := c.getRecord(name)
		expected.Address, expected.APIAddress = name+"-new", name+"-new-api"
		expected.JoinCount, expected.Version = expected.JoinCount+2, actual.Version
		require.Equal(t, expected, actual)
	}
	require.Equal(t, controlstate.NodeDraining, c.getRecord("n6").Status)
	c.crashNodes("n1")
	c.mustPropose("n5", newCreation(1))
}

func TestAddressChangeKeepsADrainThatTheNodeHasNotSeen(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 7, 5)
	c.Isolate("n6")
	c.mustPropose("n0", controlstate.Drain{Member: c.services["n6"].env.Self})
	c.services["n6"].SetAddresses(c.addresses["n6"], "n6-new-api")
	c.Heal()
	c.RunFor(5 * time.Second)
	c.waitForConvergence()
	require.Equal(t, "n6-new-api", c.getRecord("n6").APIAddress)
	require.Equal(t, controlstate.NodeDraining, c.getRecord("n6").Status)
}

func TestProcessStopsJoiningWhenTheOneThatItReplacedRejoins(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3)
	original := c.getRecord("n3")
	c.crashNodes("n3")
	c.startNodes("n3")
	var duplicates []controlstate.Node
	c.services["n3"].OnDuplicate(func(other controlstate.Node) { duplicates = append(duplicates, other) })
	c.waitForConvergence()

	original.JoinCount = 0
	later := original
	later.Member.Incarnation++
	c.mustPropose("n0", controlstate.Join{Node: later})
	c.RunFor(5 * time.Second)
	require.Equal(t, c.services["n3"].env.Self, c.getRecord("n3").Member, "a process must join again after a later one")
	require.Empty(t, duplicates)

	c.mustPropose("n0", controlstate.Join{Node: original})
	c.RunFor(5 * time.Second)
	c.mustPropose("n0", newCreation(1))
	c.RunFor(5 * time.Second)
	require.Equal(t, original.Member, c.getRecord("n3").Member)
	require.Equal(t, []controlstate.Node{c.getRecord("n3")}, duplicates)
}
