package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

func (f *fixture) getRun(t *testing.T, minRunID uint64) (run gateway.ProducerRun) {
	require.NoError(t, f.Await(func(done func(error)) {
		f.gateway.GetProducerRun(f.task, "producer", minRunID, func(received gateway.ProducerRun, err error) {
			run = received
			done(err)
		})
	}))
	return run
}

func (f *fixture) publishInRun(producer string, run gateway.ProducerRun, payload []byte) error {
	batch := gateway.Batch{Producer: producer, RunID: run.ID, FirstSequence: run.Position.Sequence + 1, Messages: []gateway.Message{{Payload: payload}}}
	return f.Await(func(done func(error)) {
		f.gateway.PublishBatch(f.task, batch, func(_ gateway.ProducerPosition, err error) { done(err) })
	})
}

func (f *fixture) setPaused(t *testing.T, isPaused bool) {
	require.NoError(t, f.Execute(f.Node("n1"), controlstate.SetPaused{ID: f.task.Pipeline(), IsPaused: isPaused}))
	f.World.RunFor(time.Second)
}

func TestRepeatedDeletionDoesNotAffectReusedName(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 5)
	require.NoError(t, f.publish(1, nil, "a"))
	f.requireResults(t, "consumer", "a")
	deletedRun := f.getRun(t, 0)
	maxStartIndex := f.getRun(t, 0).ID
	deleteBoth := func() []*steplogpb.Producer {
		require.NoError(t, f.Await(func(done func(error)) {
			f.gateway.DeleteConsumer(f.task, gateway.OutputResults, "consumer", maxStartIndex, done)
		}))
		return f.awaitProducers(t, func(done func([]*steplogpb.Producer, error)) {
			f.gateway.DeleteProducers(f.task, []string{"producer"}, maxStartIndex, done)
		})
	}
	require.Len(t, deleteBoth(), 1)
	require.Equal(t, errcode.NotFound, errcode.Of(f.acknowledge("consumer", 1)))
	require.Equal(t, errcode.ProducerMismatch, errcode.Of(f.publishInRun("producer", gateway.ProducerRun{ID: deletedRun.ID}, []byte("a"))))

	require.NoError(t, f.publish(1, nil, "b", "c"))
	f.requireResults(t, "consumer", "a", "b", "c")
	f.crashOwner()
	require.Empty(t, deleteBoth())
	history := gateway.ConsumerHistory{CursorIndex: f.getRun(t, 0).ID}
	require.NoError(t, f.Await(func(done func(error)) {
		f.gateway.AcknowledgeCursor(f.task, gateway.OutputResults, "consumer", history, 1, done)
	}))
	require.NoError(t, f.publish(1, nil, "b", "c"))
	f.requireResults(t, "consumer", "b", "c")
}

func TestLaterRunEndsEarlierRun(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 5)
	earlier, later := f.getRun(t, 0), f.getRun(t, 0)
	f.getRun(t, later.ID)
	f.crashOwner()
	f.getRun(t, earlier.ID)
	require.Equal(t, errcode.ProducerMismatch, errcode.Of(f.publishInRun("producer", earlier, []byte("a"))))
	require.NoError(t, f.publishInRun("producer", later, []byte("b")))
	f.requireResults(t, "consumer", "b")
}

func TestQueuedMessageDoesNotRestoreProducer(t *testing.T) {
	t.Parallel()
	for name, removeProducer := range map[string]func(*fixture){
		"deleted":   func(f *fixture) { require.Equal(t, 1, f.deleteProducers(t, "producer")) },
		"forgotten": func(f *fixture) { f.gateway.ForgetProducer(f.task, "producer") },
	} {
		f := startFixture(t, 3)
		require.NoError(t, f.publish(1, nil, "a"))
		f.setPaused(t, true)
		require.Error(t, f.publish(2, nil, "b"))
		removeProducer(f)
		f.World.RunFor(time.Second)
		f.setPaused(t, false)
		f.requireResults(t, "consumer", "a", "b")
		require.Empty(t, f.listProducers(t), name)
	}
}

func TestMessageIDsDifferAfterDeletion(t *testing.T) {
	t.Parallel()
	emitID := task.Stateless(func(ctx task.Context, message task.Message) error {
		ctx.Emit("", []byte(message.ID))
		return nil
	})
	f := startFixtureWithOptions(t, simulator.Options{Seed: 1, NodeCount: 3, Handlers: task.Registry{"emit_id": emitID}}, "emit_id")
	for _, otherCount := range []int{0, 5000, 0} { // The deletions of other names evict the producer's fence.
		require.NoError(t, f.publish(1, nil, "a", "b"))
		require.Equal(t, 1, f.deleteProducers(t, "producer"))
		var names []string
		for index := range otherCount {
			names = append(names, fmt.Sprint(index))
		}
		f.deleteProducers(t, names...)
	}
	ids, err := f.consume("consumer", nil)
	require.NoError(t, err)
	require.Len(t, ids, 6)
	for index, id := range ids {
		require.NotContains(t, ids[:index], id)
	}
}

func TestReuseOfEvictedNameIsNoDataLoss(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	firstGateway, otherGateway := f.gateway, f.Node("n3").Gateway
	require.NoError(t, f.publish(1, nil, "a"))
	require.NoError(t, f.publish(2, nil, "b", "c"))
	f.evictProducer(t)

	f.gateway = otherGateway
	require.NoError(t, f.publishInRun("producer", f.getRun(t, 0), []byte("x")))
	f.gateway = firstGateway
	require.NoError(t, f.publish(2, nil, "y"))
}

func (f *fixture) evictProducer(t *testing.T) {
	otherGateway := f.Node("n3").Gateway
	f.gateway.ForgetProducer(f.task, "producer")
	f.World.RunFor(time.Second)
	for index := range 1100 {
		name := fmt.Sprint(index)
		otherGateway.Publish(f.task, name, 1, nil, []gateway.Message{{}}, func(gateway.ProducerPosition, error) { otherGateway.ForgetProducer(f.task, name) })
	}
	f.World.RunFor(10 * time.Second)
	require.Zero(t, f.getRun(t, 0).Position.Sequence)
}

func TestLateMessageOfEvictedProducerIsNotStoredAgain(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 5)
	finishedRun := f.getRun(t, 0)
	require.NoError(t, f.publishInRun("producer", finishedRun, []byte("a")))
	f.evictProducer(t)
	f.crashOwner()
	require.Equal(t, errcode.ProducerMismatch, errcode.Of(f.publishInRun("producer", finishedRun, []byte("a"))))
	require.NoError(t, f.publishInRun("other", f.getRun(t, 0), []byte("b")))
}
