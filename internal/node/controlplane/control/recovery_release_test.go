package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

// startMixedCluster returns a cluster of protocol version 2 without a quorum. Of its running nodes n0 and n3, the latter
// sends the control messages of that version until c.Intercept is reset.
func startMixedCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 1)
	c.addNode("n0")
	c.services["n0"].joiner.node.OtherProtocolVersion = originProtocolVersion - 1
	for _, name := range nameNodes(1, 4) {
		c.addNode(name, "n0")
	}
	require.NoError(t, c.bootstrap("n0"))
	c.waitForConvergence()
	c.setVoters(nameNodes(0, 3)...)
	c.RunFor(2 * time.Second)
	c.crashNodes("n1", "n2")
	c.Intercept = func(packet sim.Packet) bool {
		if packet.From.Name != "n3" || packet.To != "n0" || packet.Service != platform.ServiceControl {
			return true
		}
		envelope := &controlpb.Envelope{}
		require.NoError(t, envelope.UnmarshalVT(packet.Payload))
		envelope.ProtocolVersion = originProtocolVersion - 1
		receiver := c.services[packet.To]
		receiver.env.Clock.AfterFunc(10*time.Millisecond, func() { receiver.handleEnvelope(packet.From, envelope) })
		return false
	}
	return c
}

func TestForceRecoveryIsRefusedWhileAReachableNodeRunsAnEarlierRelease(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t)
	_, err := c.forceRecovery("n0", false)
	require.ErrorContains(t, err, "[n3] run an earlier release")
	require.Zero(t, c.services["n0"].state.Generation())
	c.Intercept = nil
	c.mustForceRecovery("n0")
}

func TestNodeOfAnEarlierReleaseJoinsARecoveredClusterOnlyAfterItsUpgrade(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t)
	c.crashNodes("n3")
	c.mustForceRecovery("n0")
	c.startNodes("n3")
	c.RunFor(20 * time.Second)
	require.Equal(t, c.services["n0"].state.Generation(), c.services["n3"].state.Generation())
	require.False(t, c.services["n3"].IsMember())
	require.False(t, c.isLogMessageDelivered(c.Host("n3").Env().Network, "n0"))

	c.Intercept = nil
	c.waitUntil(convergenceTimeout, "join", c.services["n3"].IsMember)
	require.True(t, c.isLogMessageDelivered(c.services["n3"].Network(), "n0"))
}

// startClusterRecoveredByAnEarlierRelease returns a mixed cluster whose node n3 is off, and has missed the recovery.
func startClusterRecoveredByAnEarlierRelease(t *testing.T) *testCluster {
	c := startMixedCluster(t)
	c.crashNodes("n3")
	c.mustForceRecovery("n0")
	recovered := c.services["n0"]
	c.clearGenerationFounder(recovered.state)
	recovered.peerFilter.header = nil // The cached header has the hash of the founder.
	return c
}

func TestNodeOfAnEarlierReleaseIsIgnoredAfterARecoveryByAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for _, isRemoved := range []bool{false, true} {
		c := startClusterRecoveredByAnEarlierRelease(t)
		recovered := c.services["n0"]
		if node, _ := recovered.state.Node("n3"); isRemoved {
			recovered.Propose(0, []controlstate.Operation{controlstate.Remove{Member: node.Member, JoinCount: node.JoinCount}}, time.Second, nil)
			c.waitUntil(convergenceTimeout, "removal", func() bool { return len(recovered.state.Nodes()) == 3 })
		}
		c.startNodes("n3")
		c.RunFor(20 * time.Second)
		require.Equal(t, recovered.state.Generation(), c.services["n3"].state.Generation())
		require.Empty(t, recovered.state.GenerationFounder())
		require.False(t, c.services["n3"].IsMember())
		require.False(t, c.isLogMessageDelivered(c.Host("n3").Env().Network, "n0"))

		c.Intercept = nil
		c.waitUntil(convergenceTimeout, "join after the upgrade", c.services["n3"].IsMember)
	}
}

func TestWipedOrNewNodeOfAnEarlierReleaseJoinsAfterARecoveryByAnEarlierRelease(t *testing.T) {
	t.Parallel()
	c := startClusterRecoveredByAnEarlierRelease(t)
	c.Host("n3").WipeDisk()
	c.startNodes("n3")
	c.waitUntil(convergenceTimeout, "join", c.services["n3"].IsMember)
	require.True(t, c.isLogMessageDelivered(c.Host("n3").Env().Network, "n0"))

	join := controlstate.Join{Node: controlstate.Node{Member: ident.Member{Name: "n4"}, Address: "other"}}
	forward := &controlpb.Forward{Request: newProposal(controlstate.Request{ID: 1, Operations: []controlstate.Operation{join}}).encoded}
	require.False(t, c.services["n0"].peerFilter.excludesRequest(forward))
}
