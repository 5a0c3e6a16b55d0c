package runner_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

func TestDeadLettersThatAnEarlierProtocolDisabledStayReadable(t *testing.T) {
	t.Parallel()
	f := startFixture(t, simulator.Options{Seed: 1, NodeCount: 5}, "handler: number, max_attempts: 1, on_failure: dead_letter")
	f.onProcess = func(task.Context, task.Config, task.Message) error { return errors.New("bad input") }
	f.publish(1, 0)
	f.waitUntil("the dead letter is logged", func() bool { return f.GetTaskStatus(f.middle).DeadLetterCount == 1 })

	// An update before protocol version 3 changed only the definition.
	for _, active := range f.ListActiveNodes() {
		pipeline, _ := active.Control.State().Pipeline(f.pipeline.ID)
		pipeline.Spec.Stages[1].DeadLetter = false
	}
	f.updateChain(1, "handler: number")
	require.False(t, f.GetPipeline(f.pipeline.ID).GetGraph().HasDeadLetters(1))

	hasDeadLetters := func(pipeline *controlstate.Pipeline, stageIndex int) bool {
		return pipeline.GetGraph().HasDeadLetters(stageIndex)
	}
	f.waitUntil("the stage has dead letters", func() bool { return hasDeadLetters(f.GetPipeline(f.pipeline.ID), 1) })
	f.updateChain(2, "handler: number, max_attempts: 2")
	require.True(t, hasDeadLetters(f.GetPipeline(f.pipeline.ID), 1))
	require.False(t, hasDeadLetters(f.GetPipeline(f.pipeline.ID), 0))
	deadLetters := f.NewConsumer(f.middle, gateway.OutputDeadLetters, "operator")
	f.World.RunFor(2 * time.Second)
	require.Equal(t, []string{"m1"}, deadLetters.ListPayloads())

	f.onProcess, f.published = nil, nil
	f.startConsumer()
	f.publish(3, 0)
	f.requireResults()
}
