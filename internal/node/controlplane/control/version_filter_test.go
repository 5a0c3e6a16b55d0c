package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

// storeClusterOfProtocol2 returns a stopped cluster of five voters, whose stored state has protocol version 2.
func storeClusterOfProtocol2(t *testing.T) *testCluster {
	c := newTestCluster(t, 1)
	for _, name := range nameNodes(0, 5) {
		c.addNode(name, "n0")
		c.services[name].joiner.node.OtherProtocolVersion = 2
	}
	require.NoError(t, c.bootstrap("n0"))
	c.waitForConvergence()
	c.setVoters(nameNodes(0, 5)...)
	c.RunFor(2 * time.Second)
	require.EqualValues(t, 2, c.services["n0"].state.ProtocolVersion())
	c.crashNodes(nameNodes(0, 5)...)
	return c
}

func TestNodeOfProtocol2IsSeparatedInBothDirectionsUntilItsUpgrade(t *testing.T) {
	t.Parallel()
	c := storeClusterOfProtocol2(t)
	c.Intercept = func(packet sim.Packet) bool {
		envelope := &controlpb.Envelope{}
		isControl := packet.Service == platform.ServiceControl && envelope.UnmarshalVT(packet.Payload) == nil
		if packet.From.Name == "n4" && isControl {
			envelope.ProtocolVersion = 2
			receiver := c.services[packet.To]
			receiver.env.Clock.AfterFunc(10*time.Millisecond, func() { receiver.handleEnvelope(packet.From, envelope) })
		} else if packet.To == "n4" && packet.From.Name != "n4" {
			require.True(t, envelope.GetPoll() != nil || envelope.GetProbe() != nil, "n4 got %v of service %d", envelope, packet.Service)
		}
		return packet.From.Name != "n4"
	}
	c.startNodes(nameNodes(0, 5)...)
	c.RunFor(10 * time.Second)
	c.requireSuccess(c.submit("n1", 0, newCreation(1)))
	require.False(t, c.isLogMessageDelivered(c.services["n0"].Network(), "n4"))
	require.False(t, c.hasPipeline("n4", 1))
	require.EqualValues(t, 2, c.services["n0"].state.ProtocolVersion())

	c.Intercept = nil
	c.waitUntil(convergenceTimeout, "the current version", func() bool {
		return c.services["n4"].state.ProtocolVersion() == controlstate.CurrentProtocolVersion && c.hasPipeline("n4", 1)
	})
}

func TestMessageWithoutOriginIsDropped(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3)
	require.False(t, c.isLogMessageDelivered(c.Host("n1").Env().Network, "n0"))
}
