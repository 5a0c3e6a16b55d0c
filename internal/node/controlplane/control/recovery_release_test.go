package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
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
	c := startMixedCluster(t)
	_, err := c.forceRecovery("n0", false)
	require.ErrorContains(t, err, "[n3] run an earlier release")
	require.Zero(t, c.services["n0"].state.Generation())
	c.Intercept = nil
	c.mustForceRecovery("n0")
}

func TestNodeOfAnEarlierReleaseJoinsARecoveredClusterOnlyAfterItsUpgrade(t *testing.T) {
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
