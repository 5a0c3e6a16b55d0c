package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

// fixture is the gateway of a simulated cluster that runs one identity task.
type fixture struct {
	*simulator.Cluster
	gateway *gateway.Gateway
	task    ident.TaskID
}

func startFixture(t *testing.T, nodeCount int) *fixture {
	return startFixtureWithOptions(t, simulator.Options{Seed: 1, NodeCount: nodeCount}, "identity")
}

func startFixtureWithOptions(t *testing.T, options simulator.Options, handler string) *fixture {
	cluster, err := simulator.StartCluster(options)
	require.NoError(t, err)
	pipeline, err := cluster.Submit("{name: echo, stages: [{name: echo, handler: " + handler + "}]}")
	require.NoError(t, err)
	cluster.World.RunFor(2 * time.Second)
	f := &fixture{Cluster: cluster, gateway: cluster.Node("n1").Gateway, task: ident.NewTaskID(pipeline.ID, 0, 0)}
	if f.GetTask(f.task).Owner.Name == "n1" {
		f.gateway = cluster.Node("n2").Gateway
	}
	return f
}

func (f *fixture) publish(firstSequence uint64, previousHash *uint64, payloads ...string) error {
	var messages []gateway.Message
	for _, payload := range payloads {
		messages = append(messages, gateway.Message{Payload: []byte(payload)})
	}
	return f.Await(func(done func(error)) {
		f.gateway.Publish(f.task, "producer", firstSequence, previousHash, messages, func(_ gateway.ProducerPosition, err error) { done(err) })
	})
}

// consume returns what a subscription delivers within five seconds, without granting credit.
func (f *fixture) consume(consumer string, afterSequence *uint64) (payloads []string, err error) {
	subscription := f.gateway.Consume(f.task, gateway.OutputResults, consumer, afterSequence, func(results []gateway.Result, _ uint64, deliveryError error) {
		err = deliveryError
		for _, result := range results {
			payloads = append(payloads, string(result.Payload))
		}
	})
	f.World.RunFor(5 * time.Second)
	subscription.Close()
	return payloads, err
}

func (f *fixture) requireResults(t *testing.T, consumer string, expected ...string) {
	t.Helper()
	payloads, err := f.consume(consumer, nil)
	require.NoError(t, err)
	require.Equal(t, expected, payloads)
}

func (f *fixture) acknowledge(consumer string, sequence uint64) error {
	return f.Await(func(done func(error)) { f.gateway.Acknowledge(f.task, gateway.OutputResults, consumer, sequence, done) })
}

func (f *fixture) crashOwner() { f.World.Host(f.GetTask(f.task).Owner.Name).Crash() }

func TestPublishDeduplicatesAndRefusesOtherMessages(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 5)
	require.NoError(t, f.publish(1, nil, "a", "b"))
	f.crashOwner()
	require.NoError(t, f.publish(1, nil, "a", "b", "c"))

	require.Equal(t, errcode.ProducerMismatch, errcode.Of(f.publish(1, nil, "a", "x", "c", "d")))
	require.Equal(t, errcode.ProducerMismatch, errcode.Of(f.publish(4, new(uint64(7)), "d")))
	require.Equal(t, errcode.ProducerMismatch, errcode.Of(f.publish(5, nil, "e")))
	f.gateway.ForgetProducer(f.task, "producer")
	f.World.RunFor(time.Second)
	require.NoError(t, f.publish(1, nil, "a"))
	f.requireResults(t, "consumer", "a", "b", "c")

	expected := gateway.ProducerPosition{Sequence: 3}
	for _, payload := range []string{"a", "b", "c"} {
		expected.Hash = producerhash.Extend(expected.Hash, "", []byte(payload))
	}
	require.NoError(t, f.Await(func(done func(error)) {
		f.gateway.GetProducerPosition(f.task, "producer", func(position gateway.ProducerPosition, err error) {
			require.Equal(t, expected, position)
			done(err)
		})
	}))
}

func TestSplitPublishKeepsTheRunningHash(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	first, second := strings.Repeat("a", 200_000), strings.Repeat("b", 200_000)
	require.NoError(t, f.publish(1, nil, first, second))
	require.NoError(t, f.publish(1, nil, first, second))
	require.Equal(t, errcode.ProducerMismatch, errcode.Of(f.publish(1, nil, second, second, first)))
	require.EqualValues(t, 2, f.GetTaskStatus(f.task).InputCount)
}

func TestCursorsAreDurableAndIndependent(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 5)
	require.NoError(t, f.publish(1, nil, "a", "b", "c"))
	f.requireResults(t, "fast", "a", "b", "c")
	f.requireResults(t, "slow", "a", "b", "c")
	require.NoError(t, f.acknowledge("fast", 2))
	require.NoError(t, f.acknowledge("fast", 1))
	require.NoError(t, f.acknowledge("slow", 1))
	f.crashOwner()
	f.requireResults(t, "fast", "c")
	f.requireResults(t, "slow", "b", "c")

	require.NoError(t, f.Await(func(done func(error)) { f.gateway.DeleteConsumer(f.task, gateway.OutputResults, "slow", 0, done) }))
	f.requireResults(t, "new", "c")
	require.Equal(t, errcode.NotFound, errcode.Of(f.acknowledge("slow", 3)))
	require.Equal(t, errcode.InvalidArgument, errcode.Of(f.acknowledge("fast", 4)))
	_, err := f.consume("fast", new(uint64(4)))
	require.Equal(t, errcode.DataUnavailable, errcode.Of(err))
	for afterSequence, expectedCode := range map[uint64]errcode.Code{1: errcode.Conflict, 4: errcode.DataUnavailable} {
		_, err := f.consume("slow", &afterSequence)
		require.Equal(t, expectedCode, errcode.Of(err))
	}
}

func TestSubscriptionStopsWithoutCredit(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	for sequence := range uint64(30) {
		require.NoError(t, f.publish(sequence+1, nil, strings.Repeat("a", 100_000)))
	}
	payloads, err := f.consume("consumer", nil)
	require.NoError(t, err)
	require.Equal(t, 11, len(payloads))
}

func TestPublishIsRefusedWithTwoNodes(t *testing.T) {
	t.Parallel()
	for _, isOwnerLost := range []bool{false, true} {
		f := startFixture(t, 3)
		record := f.GetTask(f.task)
		survivor, lost := record.Owner.Name, record.Standby
		if isOwnerLost {
			survivor, lost = lost, survivor
		}
		f.gateway = f.Node(survivor).Gateway
		f.World.Host(lost).Crash()
		clock := f.Node(survivor).Env.Clock
		startTime := clock.Now()
		require.Equal(t, errcode.InsufficientReplicas, errcode.Of(f.publish(1, nil, "a")))
		require.InDelta(t, 3, (clock.Now() - startTime).Seconds(), 0.4, "the refusal must follow the stall timeout")
	}
}

func TestRefusalsHaveTheirCodes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	require.Equal(t, errcode.InvalidArgument, errcode.Of(f.publish(0, nil, "a")))
	require.Equal(t, errcode.TooLarge, errcode.Of(f.publish(1, nil, strings.Repeat("a", task.MaxMessageBytes+1))))

	var deliveryError error
	f.gateway.Consume(f.task, gateway.OutputResults, "consumer", nil, func(_ []gateway.Result, _ uint64, err error) { deliveryError = err })
	f.World.RunFor(time.Second)
	require.NoError(t, f.Execute(f.Node("n1"), controlstate.DeletePipeline{ID: f.task.Pipeline()}))
	require.Equal(t, errcode.NotFound, errcode.Of(f.publish(1, nil, "a")))
	require.Equal(t, errcode.NotFound, errcode.Of(deliveryError))
}

func TestSubscriptionContinuesAfterALongPartition(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 5)
	isolated := f.Node(f.GetTask(f.task).Standby)
	f.gateway = f.Node(f.GetTask(f.task).Owner.Name).Gateway
	resultCount := 0
	isolated.Gateway.Consume(f.task, gateway.OutputResults, "consumer", nil, func(results []gateway.Result, _ uint64, err error) {
		require.NoError(t, err)
		resultCount += len(results)
	})
	f.World.RunFor(time.Second)
	f.World.Isolate(isolated.Env.Self.Name)
	require.NoError(t, f.publish(1, nil, "a"))
	f.World.RunFor(time.Minute)
	f.World.Heal()
	require.True(t, f.World.RunUntil(time.Minute, func() bool { return resultCount == 1 }))
}
