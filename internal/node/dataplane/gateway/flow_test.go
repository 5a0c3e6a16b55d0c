package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/testing/simulator"
)

func TestLargeMessageCrossesSlowLinkOnce(t *testing.T) {
	const payloadBytes = 600_000
	link := simulator.RadioLink
	link.BytesPerSecond, link.HasTransport = 60_000, true
	f := startFixtureWithOptions(t, simulator.Options{Seed: 1, NodeCount: 3, Link: link}, "identity")
	publish := func(producer string) (result error) {
		isDone, messages := false, []gateway.Message{{Payload: make([]byte, payloadBytes)}}
		f.gateway.PublishInBackground(f.task, producer, gateway.ProducerPosition{}, 0, messages, func(_ gateway.ProducerPosition, err error) {
			isDone, result = true, err
		})
		require.True(t, f.World.RunUntil(2*time.Minute, func() bool { return isDone }))
		return result
	}
	f.setPaused(t, true) // The task then replicates nothing, so only the gateway sends payloads.
	initialBytes := f.World.Traffic().ByteCount
	require.ErrorContains(t, publish("first"), "paused")
	require.Less(t, f.World.Traffic().ByteCount-initialBytes, int64(2*payloadBytes))
	f.setPaused(t, false)
	require.NoError(t, publish("second"))
}

func TestStalledPipelineDoesNotBlockOthers(t *testing.T) {
	f := startFixture(t, 3)
	other, err := f.Submit("{name: alarms, stages: [{name: echo, handler: identity}]}")
	require.NoError(t, err)
	f.setPaused(t, true)
	f.gateway = f.Node(f.GetTask(f.task).Owner.Name).Gateway
	image := []gateway.Message{{Payload: make([]byte, 14<<20)}}
	for index := range 5 {
		f.gateway.Publish(f.task, fmt.Sprint("camera", index), 1, nil, image, func(gateway.ProducerPosition, error) {})
	}
	f.World.RunFor(5 * time.Second)
	f.task = ident.NewTaskID(other.ID, 0, 0)
	require.NoError(t, f.publish(1, nil, "a"))
	require.NoError(t, f.publish(2, nil, strings.Repeat("b", 2<<20)))
}

func TestSubscriptionUsesItsOwnWindow(t *testing.T) {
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
	f := startFixture(t, 3)
	require.NoError(t, f.publish(1, nil, "a", "b", "c"))
	f.requireResults(t, "consumer", "a", "b", "c")
	require.NoError(t, f.acknowledge("consumer", 2))
	payloads, err := f.consume("consumer", new(uint64(1)))
	require.NoError(t, err)
	require.Equal(t, []string{"c"}, payloads)
}
