package runner_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

const slowStepDuration = 500 * time.Millisecond

// startChainWithSlowKey returns a chain in whose middle stage each message with the key "slow" takes slowStepDuration.
func startChainWithSlowKey(t *testing.T) *fixture {
	f := startFixture(t, simulator.Options{Seed: 1, NodeCount: 5}, "handler: number")
	f.onProcess = func(ctx task.Context, _ task.Config, message task.Message) error {
		switch message.Key {
		case "slow":
			executor.SimulateWork(ctx, slowStepDuration)
		case "timer":
			ctx.SetTimer("tick", 2*time.Second)
		}
		return nil
	}
	f.startConsumer()
	for range 3 {
		f.publish(1, 0)
		f.requireResults()
	}
	return f
}

func (f *fixture) publishKeys(key string, count int) {
	for range count {
		f.published = append(f.published, []byte(key))
		f.producer.Publish(key, []byte(key))
	}
}

// measureLongestGap runs 50 slow messages. A backlog of 100 fast ones precedes them, directly unless isIdleBetween.
func measureLongestGap(t *testing.T, isIdleBetween bool) time.Duration {
	f := startChainWithSlowKey(t)
	if f.publishKeys("fast", 100); isIdleBetween {
		f.requireResults()
	}
	f.publishKeys("slow", 50)
	return f.measureGapsUntilDelivery()
}

func (f *fixture) measureGapsUntilDelivery() (maxGap time.Duration) {
	for count := len(f.consumer.Results); count < len(f.published); count = len(f.consumer.Results) {
		startTime := f.World.Now()
		require.True(f.t, f.World.RunUntil(time.Minute, func() bool { return len(f.consumer.Results) > count }))
		maxGap = max(maxGap, f.World.Now()-startTime)
	}
	f.requireResults()
	return maxGap
}

func TestFastStepsDoNotDelayTheOutputsOfSlowMessages(t *testing.T) {
	t.Parallel()
	require.LessOrEqual(t, measureLongestGap(t, true), 2*slowStepDuration)
}

func TestFastMessagesDoNotDelayTheOutputsOfSlowOnesInTheSameBacklog(t *testing.T) {
	t.Parallel()
	require.LessOrEqual(t, measureLongestGap(t, false), 2*slowStepDuration)
}

// The end markers of a rescaled source take no time, like fast messages.
func TestRescaleOfItsSourceDoesNotDelayTheOutputsOfASlowStage(t *testing.T) {
	t.Parallel()
	f := startChainWithSlowKey(t)
	f.publishKeys("slow", 10)
	for _, parallelism := range []string{"3", "2"} {
		f.updatePipeline(strings.Replace(formatChain("handler: number"), "name: source,", "name: source, parallelism: "+parallelism+",", 1))
		f.World.RunFor(time.Second)
	}
	f.publishKeys("slow", 50)
	require.LessOrEqual(t, f.measureGapsUntilDelivery(), 2*slowStepDuration)
}

func TestSkippedMessagesCountAsBacklogAndDelayNoTimer(t *testing.T) {
	t.Parallel()
	f := startChainWithSlowKey(t)
	f.publishKeys("fast", 100)
	f.publishKeys("timer", 1)
	f.publishKeys("slow", 50)
	f.World.RunFor(5 * time.Second)
	require.InDelta(t, 40, f.GetTaskStatus(f.middle).BacklogCount, 2)
	require.Regexp(t, `slow [0-9]+  [0-9]+ slow`, f.consumer.ListPayloads(), "the timer has no output between those of the slow messages")
}

func TestSlowSourceAcknowledgesThePrefixOfARequestThatHasCommitted(t *testing.T) {
	t.Parallel()
	const messageCount = 300
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 5, Handlers: task.Registry{
		"slow": task.Stateless(func(ctx task.Context, message task.Message) error {
			executor.SimulateWork(ctx, 100*time.Millisecond)
			ctx.Emit("", message.Payload)
			return nil
		}),
	}})
	require.NoError(t, err)
	pipeline, err := cluster.Submit("name: single\nstages:\n- {name: source, handler: slow}")
	require.NoError(t, err)
	cluster.World.RunFor(3 * time.Second)

	id, lastTime, maxGap := ident.NewTaskID(pipeline.ID, 0, 0), cluster.World.Now(), time.Duration(0)
	var last gateway.ProducerPosition
	addPosition := func(position gateway.ProducerPosition) {
		require.Greater(t, position.Sequence, last.Sequence)
		for ; last.Sequence < position.Sequence; last.Sequence++ {
			last.Hash = producerhash.Extend(last.Hash, "", nil)
		}
		require.Equal(t, last, position)
		require.LessOrEqual(t, position.Sequence, cluster.GetTaskStatus(id).InputCount)
		lastTime, maxGap = cluster.World.Now(), max(maxGap, cluster.World.Now()-lastTime)
	}
	batch := gateway.Batch{Producer: "producer", FirstSequence: 1, Messages: make([]gateway.Message, messageCount), OnProgress: addPosition}
	cluster.DrawActiveNode().Gateway.PublishBatch(id, batch, func(position gateway.ProducerPosition, err error) {
		require.NoError(t, err)
		addPosition(position)
	})
	require.True(t, cluster.World.RunUntil(time.Minute, func() bool { return last.Sequence == messageCount }))
	require.Less(t, maxGap, 6*time.Second)
}
