package runner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
)

// runFanOut sends a backlog from a source with a slow uplink to six partitions, and requires each result once and in the
// order of its key. It returns the payload bytes that followers have passed on. onForward may drop or fail such a delivery.
func runFanOut(t *testing.T, protocolVersion uint32, onForward func(*fixture, sim.Packet) (isDelivered bool)) (forwardedBytes int) {
	const messageCount, keyCount, paddingBytes = 1200, 50, 4000
	link := sim.Link{Delay: 20 * time.Millisecond, HasTransport: true}
	f := startFixture(t, simulator.Options{Seed: 1, NodeCount: 10, Link: link, ProtocolVersion: protocolVersion}, "handler: identity, parallelism: 6")
	f.startConsumer()
	f.getOwner(f.source).Link.BytesPerSecond = 1 << 20
	f.World.Intercept = func(packet sim.Packet) bool {
		var envelope proxypb.Envelope
		if packet.Service != platform.ServiceDelivery || envelope.UnmarshalVT(packet.Payload) != nil {
			return true
		}
		if forwarding := envelope.GetDelivery().GetForwarding(); forwarding == nil || forwarding.Subscriber != "" {
			return true
		}
		forwardedBytes += len(packet.Payload)
		return onForward(f, packet)
	}
	expected, received := map[string][]string{}, map[string][]string{}
	for index := range messageCount {
		key, payload := fmt.Sprint("key", index%keyCount), append(fmt.Append(nil, index), make([]byte, paddingBytes)...)
		expected[key] = append(expected[key], string(payload))
		f.producer.Publish(key, payload)
	}
	f.waitUntil("all results arrive", func() bool { return len(f.consumer.Results) >= messageCount })
	f.World.RunFor(time.Second)
	require.NoError(t, f.consumer.Violation)
	for _, result := range f.consumer.Results {
		received[result.Key] = append(received[result.Key], string(result.Payload))
	}
	require.Equal(t, expected, received)
	return forwardedBytes
}

func TestFollowerDeliversForAnOwnerWithAFullUplink(t *testing.T) {
	t.Parallel()
	deliver := func(*fixture, sim.Packet) bool { return true }
	require.Greater(t, runFanOut(t, 4, deliver), 1<<20)
	require.Zero(t, runFanOut(t, 3, deliver))
}

func TestOwnerDeliversToReadersThatItsFollowerCannotReach(t *testing.T) {
	t.Parallel()
	require.Positive(t, runFanOut(t, 4, func(*fixture, sim.Packet) bool { return false }))
}

func TestDeliveriesThatAreLostWithAFollowerAreRepeated(t *testing.T) {
	t.Parallel()
	crashedName := ""
	runFanOut(t, 4, func(f *fixture, packet sim.Packet) bool {
		if crashedName == "" {
			crashedName = packet.From.Name
			f.World.After(0, f.World.Host(crashedName).Crash)
		}
		return packet.From.Name != crashedName
	})
	require.NotEmpty(t, crashedName)
}
