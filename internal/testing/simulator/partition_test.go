package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

// forEachLinkFault runs test with a function that cuts a link in one direction, in the other, and in both.
func forEachLinkFault(t *testing.T, test func(c *chain, cutLink func(a, b string))) {
	for seed, direction := range []string{"forward", "backward", "both"} {
		t.Run(direction, func(t *testing.T) {
			c := startChain(t, uint64(seed), 7)
			test(c, func(a, b string) {
				require.NotEqual(t, a, b)
				if direction != "backward" {
					c.World.Block(a, b)
				}
				if direction != "forward" {
					c.World.Block(b, a)
				}
			})
		})
	}
}

func TestDeliveryIsRelayedWhileOwnersCannotReachEachOther(t *testing.T) {
	t.Parallel()
	forEachLinkFault(t, func(c *chain, cutLink func(a, b string)) {
		sourceOwner, sinkOwner, relay := c.getOwner(c.source), c.getOwner(c.sink), ""
		c.World.Intercept = func(packet sim.Packet) bool {
			const maxPingBytes = 50
			if packet.Service == platform.ServiceRelay && packet.From.Name == sourceOwner && len(packet.Payload) > maxPingBytes {
				relay = packet.To
			}
			return true
		}
		cutLink(sourceOwner, sinkOwner)
		cutTime := c.World.Now()
		c.publish(30, 100_000) // More than the credit of the edge, so both directions are needed.
		c.requireDelivery()
		c.t.Log("delivery resumed after", c.World.Now()-cutTime)
		require.Less(c.t, c.World.Now()-cutTime, 10*time.Second)

		c.crashNodes(relay)
		c.requireDelivery()
		require.Equal(c.t, []string{sourceOwner, sinkOwner}, []string{c.getOwner(c.source), c.getOwner(c.sink)})

		c.World.Heal()
		c.publish(120, 0)
		relay = ""
		c.requireDelivery()
		require.Empty(c.t, relay, "the direct link works again")
	})
}

func TestGatewayReachesTheOwnerThroughARelay(t *testing.T) {
	t.Parallel()
	forEachLinkFault(t, func(c *chain, cutLink func(a, b string)) {
		name := excludeNames(c.listNodes(), c.GetTaskStatus(c.source).Replicas...)[0]
		cutLink(name, c.getOwner(c.source))
		require.NoError(c.t, c.Await(func(done func(error)) {
			c.Node(name).Gateway.Publish(c.source, "other", 1, nil, []gateway.Message{{Payload: []byte("relayed")}},
				func(_ gateway.ProducerPosition, err error) { done(err) })
		}))
		c.published = append(c.published, "relayed")
		c.requireDelivery()
	})
}
