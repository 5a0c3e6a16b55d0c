package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

const (
	retainedResultCount  = 5
	discardedResultCount = 5
	recoveredResultCount = 8
)

// startChainWithReplacedResults returns a recovered chain whose results have the ids of the sink's inputs as payloads.
// Its closed consumer has received the retained and the discarded results, and acknowledged none.
func startChainWithReplacedResults(t *testing.T) *chain {
	emitID := task.Stateless(func(ctx task.Context, message task.Message) error {
		ctx.Emit(message.Key, []byte(message.ID))
		return nil
	})
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 7, Handlers: task.Registry{"emit_id": emitID}})
	require.NoError(t, err)
	pipeline, err := cluster.Submit("name: chain\nstages:\n- {name: source, handler: identity}\n- {name: sink, inputs: [source], handler: emit_id}")
	require.NoError(t, err)
	c := &chain{Cluster: cluster, t: t, pipeline: pipeline, source: ident.NewTaskID(pipeline.ID, 0, 0), sink: ident.NewTaskID(pipeline.ID, 1, 0)}
	c.World.RunFor(3 * time.Second)
	c.consumer = c.NewConsumer(c.sink, gateway.OutputResults, "consumer")
	c.consumer.IsStalled = true
	c.publishAndFlush("retained", retainedResultCount, 0)
	c.World.RunFor(5 * time.Second)
	c.recoverOnMinority(true, func() {
		c.publishAndFlush("discarded", discardedResultCount, 0)
		c.waitUntil("all results arrive", func() bool { return len(c.consumer.Results) == retainedResultCount+discardedResultCount })
		c.consumer.Close()
	})
	c.publishAndFlush("recovered", recoveredResultCount, 0)
	c.World.RunFor(5 * time.Second)
	return c
}

// fetchResults subscribes as a client that sends no epoch, and returns the waiting results.
func (c *chain) fetchResults(afterSequence *uint64) (results []gateway.Result, err error) {
	var subscription *gateway.Subscription
	err = c.Await(func(done func(error)) {
		subscription = c.Node(c.getOwner(c.sink)).Gateway.Consume(c.sink, gateway.OutputResults, "consumer", afterSequence,
			func(delivered []gateway.Result, _ uint64, err error) {
				results = append(results, delivered...)
				done(err)
			})
	})
	c.World.RunFor(time.Second)
	subscription.Close()
	return results, err
}

func (c *chain) acknowledgeWithoutEpoch(sequence uint64) error {
	return c.Await(func(done func(error)) {
		c.Node(c.getOwner(c.sink)).Gateway.Acknowledge(c.sink, gateway.OutputResults, "consumer", sequence, done)
	})
}

func (c *chain) acknowledgeResult(result gateway.Result) error {
	return c.Await(func(done func(error)) {
		history := gateway.ConsumerHistory{ReceivedEpoch: result.Epoch}
		c.Node(c.getOwner(c.sink)).Gateway.AcknowledgeCursor(c.sink, gateway.OutputResults, "consumer", history, result.Sequence, done)
	})
}

func TestMessagesThatReplaceLostOnesHaveOtherIDs(t *testing.T) {
	t.Parallel()
	c := startChainWithReplacedResults(t)
	results, err := c.fetchResults(nil)
	require.NoError(t, err)
	require.Len(t, results, retainedResultCount+recoveredResultCount)
	for index, earlier := range c.consumer.Results {
		require.Equal(t, index < retainedResultCount, earlier.ID == results[index].ID, "id of result %d", index+1)
		require.Equal(t, index < retainedResultCount, string(earlier.Payload) == string(results[index].Payload), "id of input %d", index+1)
	}

	require.NoError(t, c.WaitUntilHealthy())
	previousOwner := c.getOwner(c.sink)
	c.crashNodes(previousOwner)
	c.startNodes(c.listNodes()...)
	c.waitUntil("the sink has another owner", func() bool { return c.getOwner(c.sink) != previousOwner })
	repeated, err := c.fetchResults(nil)
	require.NoError(t, err)
	require.Equal(t, results, repeated)
}

func TestConsumerWithoutEpochsDoesNotSkipRecoveredResults(t *testing.T) {
	t.Parallel()
	const firstReplacedSequence, lastSequence = retainedResultCount + 1, retainedResultCount + recoveredResultCount
	c := startChainWithReplacedResults(t)
	_, err := c.fetchResults(new(uint64(firstReplacedSequence)))
	require.Equal(t, errcode.Conflict, errcode.Of(err))
	require.Equal(t, errcode.Conflict, errcode.Of(c.acknowledgeWithoutEpoch(firstReplacedSequence)))
	require.NoError(t, c.acknowledgeWithoutEpoch(retainedResultCount))

	results, err := c.fetchResults(new(uint64(retainedResultCount)))
	require.NoError(t, err)
	require.Len(t, results, recoveredResultCount)
	require.NoError(t, c.acknowledgeResult(results[0]))
	require.Equal(t, errcode.Conflict, errcode.Of(c.acknowledgeWithoutEpoch(lastSequence)), "it may be late, although the cursor has a recovered result")
	_, err = c.fetchResults(new(uint64(firstReplacedSequence)))
	require.NoError(t, err)
}

// Such a request equals the acknowledgement of a result of the second fetch.
func TestDiscardedResultIsNotAcknowledgedWithoutItsIDAfterAnotherFetch(t *testing.T) {
	t.Parallel()
	c := startChainWithReplacedResults(t)
	_, err := c.fetchResults(nil)
	require.NoError(t, err)
	require.Equal(t, errcode.Conflict, errcode.Of(c.acknowledgeWithoutEpoch(retainedResultCount+discardedResultCount)))
}

// Such a request equals a reconnection of the other run.
func TestDiscardedPositionIsRefusedAfterAnotherRunOfTheConsumer(t *testing.T) {
	t.Parallel()
	c := startChainWithReplacedResults(t)
	_, err := c.fetchResults(nil)
	require.NoError(t, err)
	_, err = c.fetchResults(new(uint64(retainedResultCount + discardedResultCount)))
	require.Equal(t, errcode.Conflict, errcode.Of(err))
}

func TestConsumerWithoutEpochsDoesNotSkipTheResultsOfARepeatedRescale(t *testing.T) {
	t.Parallel()
	c, survivor := startChainWithUndoneUpdate(t, formatScaledChain(1, 1), formatScaledChain(1, 3))
	c.consumeSinks() // The new tasks inherit this consumer.
	c.updateThrough(survivor, formatScaledChain(1, 3))
	c.World.RunFor(30 * time.Second)
	c.sink = ident.NewTaskID(c.pipeline.ID, 2, 0)
	require.Equal(t, "consumer", c.GetTaskStatus(c.sink).Consumers[0].Name)

	_, err := c.fetchResults(new(uint64(1)))
	require.Equal(t, errcode.Conflict, errcode.Of(err), "result 1 came from the discarded log of the task")
	results, err := c.fetchResults(nil)
	require.NoError(t, err)
	require.EqualValues(t, 1, results[0].Sequence)
	require.NoError(t, c.acknowledgeResult(results[0]))
}
