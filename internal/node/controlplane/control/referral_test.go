package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform/sim"
)

func (c *testCluster) areAllConnected() bool {
	return !slices.ContainsFunc(c.listRunning(), func(service *Service) bool { return !service.IsConnected() })
}

func TestNodesThatStartTogetherAreReferredToChildren(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3)
	for _, name := range nameNodes(3, 300) {
		c.addNode(name, "n0")
	}
	largestChildCount := 0
	c.waitUntil(4*time.Second, "all nodes are connected", func() bool {
		for _, name := range nameNodes(0, 3) {
			largestChildCount = max(largestChildCount, len(c.services[name].publisher.children))
		}
		return c.areAllConnected()
	})
	require.LessOrEqual(t, largestChildCount, maxTemporaryChildCount+2*maxChildCount)
}

func TestNodeThatReachesNoReferralUsesItsJoinAddress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3)
	referralCount := 0
	c.interceptControl(func(packet sim.Packet, envelope *controlpb.Envelope) bool {
		if envelope.GetPollReply().GetReferral() != "" {
			referralCount++
		}
		return packet.From.Name == "n0" || packet.To == "n0" || c.services[packet.From.Name].IsVoter() && c.services[packet.To].IsVoter()
	})
	for _, name := range nameNodes(3, 60) {
		c.addNode(name, "n0")
	}
	c.waitUntil(15*time.Second, "all nodes are connected", c.areAllConnected)
	require.Positive(t, referralCount)
}

func TestCycleOfParentsIsNotConnected(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5, 3)
	c.interceptControl(func(packet sim.Packet, _ *controlpb.Envelope) bool {
		return c.services[packet.From.Name].IsVoter() == c.services[packet.To].IsVoter()
	})
	first, second := c.services["n3"], c.services["n4"]
	first.uplink.parent, second.uplink.parent = second.env.Self, first.env.Self
	c.waitUntil(5*time.Second, "the cycle is detached", func() bool { return !first.IsConnected() && !second.IsConnected() })
	c.RunFor(10 * time.Second)
	require.False(t, first.IsConnected() || second.IsConnected())
}

func TestReplacedVoterAndItsSuccessorStayConnected(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3)
	replaced := c.services["n2"]
	for _, service := range []*Service{replaced, c.services["n3"]} {
		service.Watch(func(controlstate.Change) { require.True(t, service.IsConnected()) })
	}
	c.setVoters("n0", "n1", "n3")
	c.waitForConvergence()
	require.False(t, replaced.IsVoter())
}
