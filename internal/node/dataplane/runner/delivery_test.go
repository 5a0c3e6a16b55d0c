package runner_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

func TestLargestMessagesSurviveFailover(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number")
	f.publish(1, task.MaxInlineBytes-10)
	f.publish(3, 0)
	f.publish(1, 700_000)
	f.waitUntil("the middle stage has logged the message", func() bool { return f.GetTaskStatus(f.middle).InputCount > 0 })
	f.failOver(f.middle)
	f.requireResults()
}

func TestDeliveryToleratesLossDuplicationAndReordering(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := startChain(t, seed, "handler: number")
		f.World.Link.Duplication, f.World.Link.Reordering = 0.05, 0.05
		f.interceptEnvelopes(func(sim.Packet, *proxypb.Envelope) bool { return !f.World.DrawChance(0.1) })
		for range 5 {
			f.publish(20, 1000)
			f.publish(1, 1_200_000)
			f.World.RunFor(3 * time.Second)
		}
		f.World.Link = simulator.RadioLink
		f.requireResults()
	}
}

func TestEdgeSendsReferencesAndIsSilentWhenIdle(t *testing.T) {
	t.Parallel()
	f := startChain(t, 2, "handler: number")
	messageCount, byteCount := 0, 0
	f.interceptEnvelopes(func(packet sim.Packet, envelope *proxypb.Envelope) bool {
		if envelope.Task == uint64(f.middle) {
			messageCount++
			byteCount += len(packet.Payload)
		}
		return true
	})
	const publishCount = 200
	for range publishCount {
		f.publish(1, 4000)
		f.World.RunFor(190 * time.Millisecond)
	}
	f.requireResults()
	f.World.RunFor(5 * time.Second)
	t.Logf("%d messages and %d bytes for %d payloads", messageCount, byteCount, publishCount)
	require.Less(t, messageCount, publishCount*11/10)
	require.Less(t, byteCount, publishCount*100)

	messageCount = 0
	f.World.RunFor(time.Minute)
	require.Zero(t, messageCount)
}

func TestIncompleteMessagesAreIgnored(t *testing.T) {
	t.Parallel()
	f := startChain(t, 3, "handler: number")
	f.publish(3, 0)
	newRequest := func(request *proxypb.Request) *proxypb.Envelope {
		request.Id = f.World.Random.Uint64()
		return &proxypb.Envelope{Body: &proxypb.Envelope_Request{Request: request}}
	}
	envelopes := []*proxypb.Envelope{
		{},
		{Body: &proxypb.Envelope_Subscribe{Subscribe: &proxypb.Subscribe{}}},
		{Body: &proxypb.Envelope_Subscribe{Subscribe: &proxypb.Subscribe{Edge: math.MaxUint32, Progress: &proxypb.Progress{}}}},
		{Body: &proxypb.Envelope_Progress{Progress: &proxypb.Progress{}}},
		{Body: &proxypb.Envelope_Delivery{Delivery: &proxypb.Delivery{Parts: []*proxypb.Part{{}}}}},
		{Body: &proxypb.Envelope_Location{Location: &proxypb.Location{}}},
		{Body: &proxypb.Envelope_Reply{Reply: &proxypb.Reply{}}},
		newRequest(&proxypb.Request{}),
		newRequest(&proxypb.Request{Operation: &proxypb.Request_Publish{Publish: &proxypb.Publish{}}}),
		newRequest(&proxypb.Request{Operation: &proxypb.Request_Publish{Publish: &proxypb.Publish{Producer: "empty", FirstSequence: 1}}}),
		newRequest(&proxypb.Request{Operation: &proxypb.Request_Publish{Publish: &proxypb.Publish{
			Producer: "overflow", FirstSequence: math.MaxUint64, Messages: []*proxypb.Message{{}, {}},
		}}}),
		newRequest(&proxypb.Request{Operation: &proxypb.Request_OpenCursor{OpenCursor: &proxypb.OpenCursor{Edge: 7}}}),
		newRequest(&proxypb.Request{Operation: &proxypb.Request_SetCursor{SetCursor: &steplogpb.Cursor{Consumer: "consumer"}}}),
	}
	for _, id := range []ident.TaskID{f.source, f.middle, f.sink} {
		record := f.GetTask(id)
		for _, envelope := range envelopes {
			envelope.Task, envelope.Epoch = uint64(id), record.Epoch
			for _, service := range []platform.Service{platform.ServiceDelivery, platform.ServiceGateway} {
				f.Node("n1").Env.Network.Send(record.Owner.Name, service, platform.ClassData, envelope)
			}
		}
	}
	f.publish(3, 0)
	f.requireResults()
}

func TestCongestedPathCarriesOneDeliveryOfPayloadsAtATime(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number")
	f.World.CongestionChance = 1
	deliveryCount := 0
	f.interceptEnvelopes(func(_ sim.Packet, envelope *proxypb.Envelope) bool {
		if envelope.Task == uint64(f.middle) && len(envelope.GetDelivery().GetParts()) > 0 {
			deliveryCount++
		}
		return envelope.Task != uint64(f.middle) || envelope.GetProgress() == nil
	})
	for range 3 {
		f.publish(1, 10) // Too small for a reference.
		f.World.RunFor(3 * time.Second)
	}
	require.Equal(t, 1, deliveryCount)

	f.World.CongestionChance = 0
	f.World.RunFor(platform.CongestionPollInterval)
	require.Equal(t, 2, deliveryCount)
	f.requireResults()
}

func TestCongestedDeliveryWaitsOnlyForOneRoundTrip(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number")
	f.World.Link.Loss = 0 // A retransmission would add a round trip to either measurement.
	measureLatency := func() time.Duration {
		startTime := f.World.Now()
		f.publish(1, 10) // Too small for a reference.
		require.True(t, f.World.RunUntil(time.Minute, func() bool { return len(f.consumer.Results) == len(f.published) }))
		return f.World.Now() - startTime
	}
	measureLatency()
	usualLatency := measureLatency()
	f.World.CongestionChance = 1
	const edgeCount = 3
	require.Less(t, measureLatency(), usualLatency+edgeCount*2*(simulator.RadioLink.Delay+simulator.RadioLink.Jitter))
}
