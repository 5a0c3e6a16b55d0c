package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/knownbug"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// slowMessageLauncher makes each message with the key "slow" take 500 ms in the middle stage, and records the longest batch.
type slowMessageLauncher struct {
	executor.Launcher
	executor.Instance
	clock            platform.Clock
	maxBatchDuration *time.Duration
}

func (l slowMessageLauncher) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(executor.Traits, error)) executor.Instance {
	if l.Instance = l.Launcher.Launch(id, pipeline, ready); id.StageIndex() != 1 {
		return l.Instance
	}
	return l
}

func (l slowMessageLauncher) Process(steps []executor.Step, done func([]executor.Result, error)) {
	l.Instance.Process(steps, func(results []executor.Result, err error) {
		var duration time.Duration
		for index, result := range results {
			if steps[index].Message.Key == "slow" && !result.IsSkipped {
				duration += 500 * time.Millisecond
			}
		}
		*l.maxBatchDuration = max(*l.maxBatchDuration, duration)
		l.clock.AfterFunc(duration, func() { done(results, err) })
	})
}

// measureLongestBatch runs 50 slow messages. A backlog of 100 fast ones precedes them, directly unless isIdleBetween.
func measureLongestBatch(t *testing.T, isIdleBetween bool) (maxBatchDuration time.Duration) {
	const fastCount, slowCount = 100, 50
	f := startFixture(t, simulator.Options{Seed: 1, NodeCount: 5, WrapLauncher: func(clock platform.Clock, launcher executor.Launcher) executor.Launcher {
		return slowMessageLauncher{Launcher: launcher, clock: clock, maxBatchDuration: &maxBatchDuration}
	}}, "handler: number")
	f.startConsumer()
	for range 3 {
		f.publish(1, 0)
		f.requireResults()
	}
	for range fastCount {
		f.producer.Publish("fast", nil)
	}
	if isIdleBetween {
		f.waitForResultCount(len(f.published) + fastCount)
		f.World.RunFor(time.Second)
	}
	for range slowCount {
		f.producer.Publish("slow", nil)
	}
	f.World.RunFor(slowCount * time.Second)
	f.waitForResultCount(len(f.published) + fastCount + slowCount)
	t.Log("the longest batch took", maxBatchDuration)
	return maxBatchDuration
}

func TestFastStepsDoNotDelayTheOutputsOfSlowMessages(t *testing.T) {
	t.Parallel()
	require.LessOrEqual(t, measureLongestBatch(t, true), 8*time.Second)
}

func TestFastMessagesDoNotDelayTheOutputsOfSlowOnesInTheSameBacklog(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "OTHER-30", measureLongestBatch(t, false) <= 8*time.Second)
}
