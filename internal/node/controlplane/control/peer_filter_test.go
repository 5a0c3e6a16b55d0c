package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

// isLogMessageDelivered sends a message of the data plane through network.
func (c *testCluster) isLogMessageDelivered(network platform.Network, to string) (isDelivered bool) {
	c.services[to].Network().Handle(platform.ServiceLog, func(ident.Member, []byte) { isDelivered = true })
	network.SetAddress(to, c.addresses[to])
	network.Send(to, platform.ServiceLog, platform.ClassData, &controlpb.Instance{Index: 1})
	c.RunFor(time.Second)
	return isDelivered
}

// clearGenerationFounder converts state to the result of a forced recovery by an earlier release.
func (c *testCluster) clearGenerationFounder(state *controlstate.State) {
	snapshot := state.Encode()
	snapshot.GenerationFounder = ""
	decoded, err := controlstate.DecodeState(snapshot)
	require.NoError(c, err)
	state.Replace(decoded)
}

func TestNodeOfEarlierClusterLeavesQuorumIntact(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5, 5)
	for range 3 { // The earlier cluster gets the higher configuration epoch.
		c.setVoters(nameNodes(0, 4)...)
		c.setVoters(nameNodes(0, 5)...)
	}
	c.RunFor(2 * time.Second)
	c.crashNodes(nameNodes(0, 5)...)
	for _, name := range nameNodes(0, 4) {
		c.Host(name).WipeDisk()
		c.startNodes(name)
	}
	require.NoError(t, c.bootstrap("n0"))
	c.waitForConvergence()
	c.setVoters(nameNodes(0, 4)...)

	c.startNodes("n4")
	c.RunFor(10 * time.Second)
	c.requireSuccess(c.submit("n1", 0, newCreation(1)))
	require.False(t, c.isLogMessageDelivered(c.services["n4"].Network(), "n0"))
	require.True(t, c.isLogMessageDelivered(c.services["n1"].Network(), "n0"))
}

// n5 has missed the revocation of n6, enters a new generation, and then meets the restarted cluster.
func TestGenerationWithoutAuthorizationIsIgnored(t *testing.T) {
	t.Parallel()
	for name, startGeneration := range map[string]func(c *testCluster){
		"on a revoked node": func(c *testCluster) {
			_, err := c.forceRecovery("n6", false)
			require.NoError(c, err)
			c.waitUntil(convergenceTimeout, "adoption", func() bool { return c.services["n5"].state.Generation() > 0 })
		},
		"by an earlier release": func(c *testCluster) {
			service := c.services["n5"]
			service.view.Fork(func(state *controlstate.State) {
				state.StartGeneration(1, service.joiner.node)
				c.clearGenerationFounder(state)
			})
			service.announceChange()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, 7, 5)
			c.partitionNodes("n5", "n6")
			c.requireSuccess(c.submit("n0", 0, controlstate.Revoke{Name: "n6"}, newCreation(1)))
			startGeneration(c)
			c.RunFor(2 * time.Second)
			c.crashNodes(nameNodes(0, 5)...)
			c.Heal()
			c.startNodes(nameNodes(0, 2)...)
			c.RunFor(10 * time.Second)
			c.startNodes(nameNodes(2, 5)...)
			c.RunFor(10 * time.Second)

			for _, name := range nameNodes(0, 5) {
				require.True(t, c.services[name].state.IsRevoked("n6"), name)
				require.True(t, c.hasPipeline(name, 1), name)
			}
			c.requireSuccess(c.submit("n1", 0, newCreation(2)))
			require.False(t, c.isLogMessageDelivered(c.services["n5"].Network(), "n0"))
		})
	}
}
