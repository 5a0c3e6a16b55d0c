package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/ingress"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

func (f *fixture) awaitProducers(t *testing.T, request func(done func([]*steplogpb.Producer, error))) (producers []*steplogpb.Producer) {
	require.NoError(t, f.Await(func(done func(error)) {
		request(func(received []*steplogpb.Producer, err error) {
			producers = received
			done(err)
		})
	}))
	return producers
}

func (f *fixture) listProducers(t *testing.T) (producers []*steplogpb.Producer) {
	for afterName := ""; ; afterName = producers[len(producers)-1].Name {
		page := f.awaitProducers(t, func(done func([]*steplogpb.Producer, error)) { f.gateway.ListProducers(f.task, afterName, done) })
		if producers = append(producers, page...); len(page) == 0 {
			return producers
		}
	}
}

func (f *fixture) deleteProducers(t *testing.T, names ...string) (deletedCount int) {
	return len(f.awaitProducers(t, func(done func([]*steplogpb.Producer, error)) { f.gateway.DeleteProducers(f.task, names, 0, done) }))
}

func TestDeletedProducerCannotContinueAndItsNameStartsAgain(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 5)
	require.NoError(t, f.publish(1, nil, "a", "b"))
	listed := f.listProducers(t)
	require.Len(t, listed, 1)
	require.EqualValues(t, 2, listed[0].Sequence)
	require.InDelta(t, f.World.Host("n1").Env().Clock.WallTime().Unix(), listed[0].UnixSeconds, 2)

	require.Equal(t, 1, f.deleteProducers(t, "producer", "unknown"))
	f.crashOwner()
	require.Empty(t, f.listProducers(t))
	require.Equal(t, errcode.ProducerMismatch, errcode.Of(f.publish(3, nil, "c")))
	require.NoError(t, f.publish(1, nil, "x"))
	require.NoError(t, f.publish(1, nil, "x"))
	f.requireResults(t, "consumer", "a", "b", "x")
}

func TestProducerLimitRefusesOnlyNewNames(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 5)
	require.NoError(t, f.publish(1, nil, "a"))
	countByCode, completedCount := map[errcode.Code]int{}, 0
	publishOnce := func(names ...string) {
		clear(countByCode)
		completedCount = 0
		for _, name := range names {
			f.gateway.Publish(f.task, name, 1, nil, []gateway.Message{{}}, func(_ gateway.ProducerPosition, err error) {
				countByCode[errcode.Of(err)]++
				completedCount++
			})
		}
		require.True(t, f.World.RunUntil(time.Minute, func() bool { return completedCount == len(names) }))
	}
	var names []string
	for index := range ingress.MaxProducers {
		names = append(names, fmt.Sprint("camera-", index))
	}
	publishOnce(names...)
	require.Equal(t, map[errcode.Code]int{"": ingress.MaxProducers - 1, errcode.Conflict: 1}, countByCode)

	f.crashOwner()
	require.Len(t, f.listProducers(t), ingress.MaxProducers)
	require.NoError(t, f.publish(1, nil, "a", "b"))
	require.EqualValues(t, ingress.MaxProducers+1, f.GetTaskStatus(f.task).InputCount)

	f.gateway.ForgetProducer(f.task, names[0])
	require.Equal(t, 1, f.deleteProducers(t, names[1]))
	publishOnce("first", "second", "third")
	require.Equal(t, map[errcode.Code]int{"": 2, errcode.Conflict: 1}, countByCode)
}
