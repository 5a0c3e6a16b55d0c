package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
)

func startChainOnLink(t *testing.T, seed uint64, link sim.Link) *chain {
	cluster, err := simulator.StartCluster(simulator.Options{Seed: seed, NodeCount: 5, Link: link})
	require.NoError(t, err)
	return addChain(t, cluster, "chain")
}

func TestLargeMessagesOnEqualNarrowLinksDegradeNoNode(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		c := startChainOnLink(t, seed+1, sim.Link{Delay: 60 * time.Millisecond, Jitter: 15 * time.Millisecond, Loss: 0.02, BytesPerSecond: 62_500, HasTransport: true})
		eventCounts := c.countEvents()
		messages := []gateway.Message{{Payload: make([]byte, 300<<10)}}
		for index := range 3 { // Unlike the simulated producer, this one never repeats a message.
			c.Node(c.getOwner(c.source)).Gateway.Publish(c.source, fmt.Sprint("large", index), 1, nil, messages, func(gateway.ProducerPosition, error) {})
			c.World.RunFor(40 * time.Second)
		}
		require.Zero(t, eventCounts["node degraded"], "seed %d", seed+1)
		require.Equal(t, len(c.published)+3, len(c.consumer.Results))
	}
}

func TestLongRoundTripKeepsTheWindowsOfAFastLink(t *testing.T) {
	t.Parallel()
	c := startChainOnLink(t, 1, sim.Link{Delay: 120 * time.Millisecond, Loss: 0.02, BytesPerSecond: 2_500_000, HasTransport: true})
	c.publish(20, 40<<10)
	c.requireDelivery()
	uplink := c.Node(c.getOwner(c.source)).Env.Network.MeasureUplink()
	t.Logf("the owner estimates %+v", uplink)
	require.EqualValues(t, flowcontrol.NodeWindowBytes, flowcontrol.ScaleToLink(flowcontrol.NodeWindowBytes, uplink.MaxBytesPerSecond))
}
