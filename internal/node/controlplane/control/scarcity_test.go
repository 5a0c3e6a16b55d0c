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

// countingNetwork counts what a node offers to its network, whether or not it arrives.
type countingNetwork struct {
	platform.Network
	urgentCounts map[platform.Service]int
	addressCount int
}

func (n *countingNetwork) SendOnFlow(to string, service platform.Service, class platform.Class, flow ident.Flow, message platform.Message) {
	if class == platform.ClassUrgent {
		n.urgentCounts[service]++
	}
	n.Network.SendOnFlow(to, service, class, flow, message)
}

func (n *countingNetwork) SendToAddress(address string, service platform.Service, message platform.Message) {
	n.addressCount++
	n.Network.SendToAddress(address, service, message)
}

func (c *testCluster) countSends(name string) *countingNetwork {
	addressed := c.services[name].peerFilter.Network.(*addressedNetwork)
	counting := &countingNetwork{Network: addressed.Network, urgentCounts: map[platform.Service]int{}}
	addressed.Network = counting
	return counting
}

func TestLongFadeTimeoutSlowsPollsAndToleratesFades(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 12, 5)
	c.mustPropose("n0", controlstate.SetFadeTimeout{Timeout: 2300 * time.Millisecond})
	c.RunFor(5 * time.Second)
	pollCount := 0
	c.interceptControl(func(packet sim.Packet, envelope *controlpb.Envelope) bool {
		if packet.From.Name == "n11" && envelope.GetPoll() != nil {
			pollCount++
		}
		return true
	})
	c.RunFor(30 * time.Second)
	require.InDelta(t, 10, pollCount, 1)

	sends := c.countSends("n11")
	for range 10 {
		c.Isolate("n11")
		require.False(t, c.RunUntil(2*time.Second, func() bool { return !c.services["n11"].IsConnected() }))
		c.Heal()
		c.RunFor(5 * time.Second)
	}
	require.Zero(t, sends.addressCount+sends.urgentCounts[platform.ServiceControl])
}

func TestIsolatedNodeDialsFewAddressesAndReturnsAtOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 12, 5)
	sends := c.countSends("n11")
	c.Isolate("n11")
	c.RunFor(1500 * time.Millisecond)
	require.Zero(t, sends.addressCount)
	c.RunFor(10 * time.Second)
	require.InDelta(t, 15, sends.addressCount, 3)

	c.Heal()
	c.waitUntil(time.Second, "n11 is connected", c.services["n11"].IsConnected)
}

func TestVoterInAFadeLeavesRetransmissionToItsTransport(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	c.Link.HasTransport, c.Link.BytesPerSecond = true, 100_000
	c.formCluster(5, 5)
	sends := c.countSends("n0")
	c.Isolate("n0")
	c.services["n0"].Propose(0, []controlstate.Operation{newCreation(1)}, time.Minute, nil)
	c.RunFor(2 * time.Second)
	t.Log(sends.urgentCounts)
	require.LessOrEqual(t, sends.urgentCounts[platform.ServiceConsensus], 2*5, "one request and one probe for each voter")

	c.Heal()
	c.waitUntil(time.Second, "the proposal has executed", func() bool { return c.hasPipeline("n1", 1) })
}

func TestNodeWithAFullLinkToleratesMoreLostPolls(t *testing.T) {
	t.Parallel()
	measureDisconnectionTime := func(isBehind bool) time.Duration {
		c := startCluster(t, 1, 12, 5)
		if isBehind {
			c.Host("n11").ReportedBacklog = time.Second
		}
		startTime := c.Now()
		c.Isolate("n11")
		c.waitUntil(10*time.Second, "n11 is disconnected", func() bool { return !c.services["n11"].IsConnected() })
		return c.Now() - startTime
	}
	require.Greater(t, measureDisconnectionTime(true), 2*measureDisconnectionTime(false))
}

func TestSubmissionAsksFewVotersForCopiesUntilThoseAreSilent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 12, 9)
	asked, isFirstRoundLost := map[string]bool{}, false
	c.interceptControl(func(packet sim.Packet, envelope *controlpb.Envelope) bool {
		if envelope.GetProbe() == nil || packet.To == "n11" {
			return true
		}
		asked[packet.To] = true
		return !isFirstRoundLost || len(asked) > firstCopyVoterCount
	})
	c.requireSuccess(c.submit("n11", 1, newCreation(1)))
	require.Len(t, asked, firstCopyVoterCount)

	clear(asked)
	isFirstRoundLost = true
	c.requireSuccess(c.submit("n11", 2, newCreation(2)))
	require.Greater(t, len(asked), firstCopyVoterCount)
}

func TestLongFadeTimeoutSpacesBroadcasts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 12, 5)
	c.mustPropose("n0", controlstate.SetFadeTimeout{Timeout: 2400 * time.Millisecond})
	c.RunFor(5 * time.Second)
	broadcastCount := 0
	c.interceptControl(func(packet sim.Packet, envelope *controlpb.Envelope) bool {
		if packet.To == "n11" && envelope.GetEntries() != nil {
			broadcastCount++
		}
		return true
	})
	for id := range ident.PipelineID(20) {
		c.services["n0"].Propose(0, []controlstate.Operation{newCreation(id + 1)}, time.Minute, func([]error, error) {})
		c.RunFor(50 * time.Millisecond)
	}
	c.RunFor(time.Second)
	require.True(t, c.hasPipeline("n11", 20))
	require.InDelta(t, 5, broadcastCount, 1)
}
