package runner_test

import (
	"testing"
	"time"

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

func TestFastStepsDoNotDelayTheOutputsOfSlowMessages(t *testing.T) {
	const messageCount = 50
	var maxBatchDuration time.Duration
	f := startFixture(t, simulator.Options{Seed: 1, NodeCount: 5, WrapLauncher: func(clock platform.Clock, launcher executor.Launcher) executor.Launcher {
		return slowMessageLauncher{Launcher: launcher, clock: clock, maxBatchDuration: &maxBatchDuration}
	}}, "handler: number")
	f.startConsumer()
	for range 3 {
		f.publish(1, 0)
		f.requireResults()
	}
	for range messageCount {
		f.producer.Publish("slow", nil)
	}
	f.World.RunFor(messageCount * time.Second)
	f.waitForResultCount(len(f.published) + messageCount)
	t.Log("the longest batch took", maxBatchDuration)
	knownbug.ExpectFailure(t, "OTHER-30", maxBatchDuration <= 8*time.Second)
}
