package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
)

func TestReturningGatewayDoesNotStopARecoveredTask(t *testing.T) {
	t.Parallel()
	const spoolProducer = ident.SpoolProducerPrefix + "vehicle"
	c := startCountingChain(t, 1)
	var returning *gateway.Gateway
	publish := func(producer string, sequence uint64) error {
		return c.Await(func(done func(error)) {
			returning.Publish(c.source, producer, sequence, nil, []gateway.Message{{}}, func(_ gateway.ProducerPosition, err error) { done(err) })
		})
	}
	_, reconnect := c.recoverOnMinority(false, func() {
		returning = c.DrawActiveNode().Gateway
		c.World.After(55*time.Second, func() {
			for _, producer := range []string{"camera", spoolProducer} {
				returning.Publish(c.source, producer, 1, nil, []gateway.Message{{}, {}}, func(gateway.ProducerPosition, error) {})
			}
		})
	})
	reconnect()
	require.NoError(t, publish("camera", 1))
	require.Equal(t, errcode.ProducerMismatch, errcode.Of(publish(spoolProducer, 3)))
	require.NoError(t, publish("camera", 2))
}

func TestReconnectingConsumerDoesNotSkipRecoveredResults(t *testing.T) {
	t.Parallel()
	c := startCountingChain(t, 1)
	c.consumer = c.NewConsumer(c.sink, gateway.OutputResults, "consumer")
	c.consumer.IsStalled = true
	c.World.RunFor(2 * time.Second)
	_, reconnect := c.recoverOnMinority(true, func() {
		c.publishAndFlush("discarded", 20, 0)
		c.World.RunFor(5 * time.Second)
		c.consumer.Close()
	})
	c.publishAndFlush("recovered", 30, 0)
	reconnect()
	c.requireReplacedResultsRefused(t)
	c.crashNodes(c.getOwner(c.sink))
	c.requireReplacedResultsRefused(t)
}

func (c *chain) requireReplacedResultsRefused(t *testing.T) {
	const retainedCount = 5
	c.World.RunFor(10 * time.Second)
	for _, index := range []int{retainedCount - 1, retainedCount, 24} {
		var expectedCode errcode.Code
		if index >= retainedCount {
			expectedCode = errcode.Conflict
		}
		last, serving := c.consumer.Results[index], c.Node(c.getOwner(c.sink)).Gateway
		history := gateway.ConsumerHistory{ReceivedEpoch: last.Epoch}
		var subscription *gateway.Subscription
		require.Equal(t, expectedCode, errcode.Of(c.Await(func(done func(error)) {
			subscription = serving.ConsumeWithScope(c.sink, gateway.OutputResults, "consumer", 0, history, &last.Sequence, func(_ []gateway.Result, _ uint64, err error) { done(err) })
		})))
		subscription.Close()
		require.Equal(t, expectedCode, errcode.Of(c.Await(func(done func(error)) {
			serving.AcknowledgeCursor(c.sink, gateway.OutputResults, "consumer", history, last.Sequence, done)
		})))
	}
}
