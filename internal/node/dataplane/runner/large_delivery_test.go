package runner_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
)

func drawPayload(seed byte, byteCount int) []byte {
	payload := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(payload)
	return payload
}

// startImagePipeline returns a source of sourceCount partitions, and one task that reads them.
func startImagePipeline(t *testing.T, sourceCount int) (f *fixture, reader ident.TaskID) {
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 7})
	require.NoError(t, err)
	f = &fixture{Cluster: cluster, t: t}
	f.pipeline, err = f.Submit(fmt.Sprintf("name: images\nstages:\n- {name: source, handler: identity, parallelism: %d}\n"+
		"- {name: reader, inputs: [source], handler: identity}", sourceCount))
	require.NoError(t, err)
	f.World.RunFor(time.Second)
	require.NoError(t, f.WaitUntilHealthy())
	return f, ident.NewTaskID(f.pipeline.ID, 1, 0)
}

// consumeThrough reads the results of a task through one node, without the timeouts of a simulated client.
func (f *fixture) consumeThrough(node string, id ident.TaskID) *[]gateway.Result {
	received := new([]gateway.Result)
	var subscription *gateway.Subscription
	subscription = f.Node(node).Gateway.Consume(id, gateway.OutputResults, "consumer", nil, func(results []gateway.Result, _ uint64, err error) {
		require.NoError(f.t, err)
		for _, result := range results {
			*received = append(*received, result)
			subscription.Release(result.Size())
		}
	})
	return received
}

// findBystander returns a node that holds no replica of a task.
func (f *fixture) findBystander(id ident.TaskID) string {
	for _, host := range f.World.Hosts() {
		if !slices.Contains(f.GetTaskStatus(id).Replicas, host.Name) {
			return host.Name
		}
	}
	panic("every node is a replica")
}

func TestLargeDeliveryResumesAfterAFailover(t *testing.T) {
	t.Parallel()
	f, reader := startImagePipeline(t, 1)
	payload, node := drawPayload(1, 6<<20), f.findBystander(reader)
	var startCount, deliveredBytes int
	f.interceptEnvelopes(func(packet sim.Packet, envelope *proxypb.Envelope) bool {
		for _, part := range envelope.GetDelivery().GetParts() {
			if packet.To == node && envelope.Task == uint64(reader) {
				if deliveredBytes += len(part.Payload); part.PayloadOffset == 0 {
					startCount++
				}
			}
		}
		return true
	})
	results := f.consumeThrough(node, reader)
	f.Node(node).Gateway.Publish(ident.NewTaskID(f.pipeline.ID, 0, 0), "camera", 1, nil, []gateway.Message{{Payload: payload}}, func(gateway.ProducerPosition, error) {})
	f.waitUntil("half of the result is delivered", func() bool { return deliveredBytes > len(payload)/2 })
	f.failOver(reader)
	f.waitUntil("the result is delivered", func() bool { return len(*results) == 1 })
	require.True(t, bytes.Equal(payload, (*results)[0].Payload))
	require.Equal(t, 1, startCount)
}

func TestStalledLargeMessageYieldsToAnotherPartition(t *testing.T) {
	t.Parallel()
	f, reader := startImagePipeline(t, 2)
	stalled, other := ident.NewTaskID(f.pipeline.ID, 0, 0), ident.NewTaskID(f.pipeline.ID, 0, 1)
	isStalled, hasStalled := true, false
	f.interceptEnvelopes(func(_ sim.Packet, envelope *proxypb.Envelope) bool {
		parts := envelope.GetDelivery().GetParts()
		isDropped := isStalled && envelope.Task == uint64(stalled) && (hasStalled || len(parts) > 0 && parts[0].PayloadOffset > 2<<20)
		hasStalled = hasStalled || isDropped
		return !isDropped
	})
	node, payloads := f.GetTask(reader).Standby, [][]byte{drawPayload(1, 5<<20), drawPayload(2, 5<<20)}
	results := f.consumeThrough(node, reader)
	f.Node(node).Gateway.Publish(stalled, "camera", 1, nil, []gateway.Message{{Payload: payloads[0]}}, func(gateway.ProducerPosition, error) {})
	f.waitUntil("the first message has stalled", func() bool { return hasStalled })
	f.Node(node).Gateway.Publish(other, "camera", 1, nil, []gateway.Message{{Payload: payloads[1]}}, func(gateway.ProducerPosition, error) {})
	f.waitUntil("the second message is delivered", func() bool { return len(*results) == 1 })
	isStalled = false
	f.waitUntil("the first message is delivered", func() bool { return len(*results) == 2 })
	require.True(t, bytes.Equal(payloads[1], (*results)[0].Payload))
	require.True(t, bytes.Equal(payloads[0], (*results)[1].Payload))
}
