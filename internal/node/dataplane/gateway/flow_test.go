package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/simulator"
)

// slowNetwork delays each large message by 20 s, and lets small ones overtake it, as the real transport does.
type slowNetwork struct {
	platform.Network
	clock                   platform.Clock
	largeCount, queuedBytes int
}

func (n *slowNetwork) SendOnFlow(to string, service platform.Service, class platform.Class, flow ident.Flow, message platform.Message) {
	size := message.SizeVT()
	if size <= 512<<10 {
		n.Network.SendOnFlow(to, service, class, flow, message)
		return
	}
	copied := &proxypb.Envelope{}
	if err := copied.UnmarshalVT(platform.Encode(message)); err != nil {
		panic(err)
	}
	n.largeCount, n.queuedBytes = n.largeCount+1, n.queuedBytes+size
	n.clock.AfterFunc(20*time.Second, func() {
		n.queuedBytes -= size
		n.Network.SendOnFlow(to, service, class, flow, copied)
	})
}

func (n *slowNetwork) QueuedBytes(string) int { return n.queuedBytes }

// From protocol version 4, such a message travels in ranges.
func TestLargeMessageCrossesSlowLinkOnce(t *testing.T) {
	t.Parallel()
	f := startFixtureWithOptions(t, simulator.Options{Seed: 1, NodeCount: 3, ProtocolVersion: 3}, "identity")
	node := f.Node(f.GetTask(f.task).Standby)
	env := node.Env
	network := &slowNetwork{Network: node.Control.RelayedNetwork(), clock: env.Clock}
	env.Network = network
	f.gateway = gateway.New(env, node.Control, node.Detector, node.Logs)
	require.NoError(t, f.publish(1, nil, strings.Repeat("a", 600_000)))
	require.Equal(t, 1, network.largeCount)
}

func TestStalledPipelineDoesNotBlockOthers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	images, err := f.Submit("{name: images, stages: [{name: echo, handler: identity, parallelism: 5}]}")
	require.NoError(t, err)
	require.NoError(t, f.Execute(f.Node("n1"), controlstate.SetPaused{ID: images.ID, IsPaused: true}))
	f.World.RunFor(2 * time.Second)
	image := []gateway.Message{{Payload: make([]byte, 14<<20)}}
	for index := range 5 {
		f.gateway.Publish(ident.NewTaskID(images.ID, 0, index), "camera", 1, nil, image, func(gateway.ProducerPosition, error) {})
	}
	f.World.RunFor(5 * time.Second)
	require.NoError(t, f.publish(1, nil, "a"))
	require.NoError(t, f.publish(2, nil, strings.Repeat("b", 2<<20)))
}

func TestSubscriptionUsesItsOwnWindow(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	require.NoError(t, f.publish(1, nil, "a", "b", "c"))
	resultCount := 0
	subscription := f.gateway.Consume(f.task, gateway.OutputResults, "consumer", nil, func(results []gateway.Result, _ uint64, _ error) {
		resultCount += len(results)
	})
	subscription.WindowBytes = 1
	f.World.RunFor(5 * time.Second)
	require.Equal(t, 1, resultCount)
}

func TestSubscriptionContinuesAfterItsConsumersOwnCursor(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	require.NoError(t, f.publish(1, nil, "a", "b", "c"))
	f.requireResults(t, "consumer", "a", "b", "c")
	require.NoError(t, f.acknowledge("consumer", 2))
	payloads, err := f.consume("consumer", new(uint64(1)))
	require.NoError(t, err)
	require.Equal(t, []string{"c"}, payloads)
}
