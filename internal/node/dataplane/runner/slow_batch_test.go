package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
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
func measureLongestGap(t *testing.T, isIdleBetween bool) (maxGap time.Duration) {
	f := startChainWithSlowKey(t)
	if f.publishKeys("fast", 100); isIdleBetween {
		f.requireResults()
	}
	f.publishKeys("slow", 50)
	for count := len(f.consumer.Results); count < len(f.published); count = len(f.consumer.Results) {
		startTime := f.World.Now()
		require.True(t, f.World.RunUntil(time.Minute, func() bool { return len(f.consumer.Results) > count }))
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
