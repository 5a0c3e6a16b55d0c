package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
)

func TestProducerExposesLostEntriesAfterADeletion(t *testing.T) {
	t.Parallel()
	f := startChain(t, 2, "handler: number")
	pipeline, err := f.Submit("{name: single, stages: [{name: source, handler: identity}]}")
	require.NoError(t, err)
	id := ident.NewTaskID(pipeline.ID, 0, 0)
	f.World.RunFor(10 * time.Second)
	survivor := f.findGatewayOutside(id)
	publish := func(sequence uint64) error {
		return f.Await(func(done func(error)) {
			survivor.Publish(id, "p", sequence, nil, []gateway.Message{{}}, func(_ gateway.ProducerPosition, err error) { done(err) })
		})
	}
	require.NoError(t, publish(1))
	require.NoError(t, f.Await(func(done func(error)) {
		survivor.DeleteProducers(id, []string{"p"}, 0, func(_ []*steplogpb.Producer, err error) { done(err) })
	}))
	require.NoError(t, publish(1))
	f.rollBackReplicas(id, func() { require.NoError(t, publish(2)) })
	require.NoError(t, f.WaitUntilHealthy())
	require.Equal(t, errcode.DataUnavailable, errcode.Of(publish(3)))
	require.Contains(t, f.waitForState(id, taskstatus.DataUnavailable).Reason, "acknowledged sequence 2")
}
