package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
)

func TestSlowLinkShortensTheCheckpointInterval(t *testing.T) {
	t.Parallel()
	countSnapshots := func(bytesPerSecond int64) int {
		link := sim.Link{Delay: 50 * time.Millisecond, BytesPerSecond: bytesPerSecond, HasTransport: true}
		f := startFixture(t, simulator.Options{Seed: 1, NodeCount: 6, Link: link}, "handler: number")
		f.startConsumer()
		for range 5 { // These bursts fill a slow link, so that the nodes learn its rate.
			f.publish(1, 50_000)
			f.requireResults()
		}
		f.snapshotCount = 0
		for range 30 {
			f.publish(1, 4000)
			f.World.RunFor(300 * time.Millisecond)
		}
		f.requireResults()
		return f.snapshotCount
	}
	require.Greater(t, countSnapshots(100_000), 2*countSnapshots(10_000_000))
}

func TestGatewaySendsNoPollBehindAnUnacknowledgedRequest(t *testing.T) {
	t.Parallel()
	const fadeDuration = time.Second
	f := startFixture(t, simulator.Options{Seed: 1, NodeCount: 9}, "handler: number")
	f.World.Link.RetransmitFor = 2 * fadeDuration
	f.publish(1, 0)
	f.startConsumer()
	f.requireResults()
	f.World.RunFor(10 * time.Second)

	pollCount := 0
	f.interceptEnvelopes(func(_ sim.Packet, envelope *proxypb.Envelope) bool {
		if request := envelope.GetRequest(); request != nil && request.Operation == nil {
			pollCount++
		}
		return true
	})
	owner := f.getOwner(f.source).Name
	for _, gatewayNode := range f.ListActiveNodes() {
		if name := gatewayNode.Env.Self.Name; name != owner {
			f.World.Block(name, owner)
			gatewayNode.Env.Clock.AfterFunc(0, func() { gatewayNode.Gateway.ForgetProducer(f.source, "other") })
			break
		}
	}
	f.World.RunFor(fadeDuration)
	require.Zero(t, pollCount)
	f.World.Heal()
	f.publish(1, 0)
	f.requireResults()
}

func TestSuspensionEndsWithoutConsensusOnceTheDeletionIsKnown(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number")
	countProposals := func() (count uint64) {
		for _, active := range f.ListActiveNodes() {
			count += active.Control.ConsensusCounters().Proposals
		}
		return count
	}
	for _, active := range f.ListActiveNodes() {
		active.Env.Clock.AfterFunc(0, func() { active.Runner.SuspendPublishing(1, f.pipeline.ID) })
	}
	f.execute(controlstate.DeletePipeline{ID: f.pipeline.ID})
	f.World.RunFor(5 * time.Second)
	initialCount := countProposals()
	f.World.RunFor(10 * time.Second)
	require.Equal(t, initialCount, countProposals())
}
