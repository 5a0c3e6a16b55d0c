package runner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// startChainWithStepTime runs handler in the middle stage, where each step takes 1 ms.
func startChainWithStepTime(t *testing.T, handler task.Factory) *fixture {
	cluster, err := simulator.StartCluster(simulator.Options{
		Seed: 1, NodeCount: 9, Handlers: task.Registry{"tested": handler},
		WrapLauncher: simulator.DelayTasks(func(_ string, stage *furrowv1.StageSpec) simulator.TaskDelays {
			if stage.Name != "middle" {
				return simulator.TaskDelays{}
			}
			return simulator.TaskDelays{StepTime: time.Millisecond}
		}),
	})
	require.NoError(t, err)
	f := &fixture{Cluster: cluster, t: t}
	f.submitChain("handler: tested")
	return f
}

func TestPeriodicTimersAndMessagesShareHandlerTime(t *testing.T) {
	t.Parallel()
	const timerCount, backlogCount = 1000, 3000
	messageStepCount, timerStepCount := 0, 0
	handler := task.Stateless(func(ctx task.Context, message task.Message) error {
		if message.Timer != "" {
			timerStepCount++
			ctx.SetTimer(message.Timer, 100*time.Millisecond)
		} else if messageStepCount++; messageStepCount == 1 {
			for index := range timerCount {
				ctx.SetTimer(fmt.Sprint(index), 0)
			}
		}
		return nil
	})
	f := startChainWithStepTime(t, handler)
	f.producer.Publish("key", nil)
	f.waitUntil("every timer has set itself again", func() bool { return timerStepCount > timerCount })

	timerStepCount = 0
	for range backlogCount {
		f.producer.Publish("key", nil)
	}
	f.World.RunFor(4 * time.Second)
	require.Greater(t, messageStepCount, 1500, "messages get about half of 4,000 steps")
	require.Greater(t, timerStepCount, 1500, "timers get about half of 4,000 steps")
}

func TestMessagesThatInterruptARoundDoNotAccumulateTimers(t *testing.T) {
	t.Parallel()
	const messageCount, timersPerMessage = 1000, 3
	setCount, expiredCount, maxPendingCount := 0, 0, 0
	f := startChainWithStepTime(t, task.Stateless(func(ctx task.Context, message task.Message) error {
		if message.Timer != "" {
			expiredCount++
			return nil
		}
		for range timersPerMessage {
			setCount++
			ctx.SetTimer(fmt.Sprint(setCount), 0)
		}
		maxPendingCount = max(maxPendingCount, setCount-expiredCount)
		return nil
	}))
	for range messageCount {
		f.producer.Publish("key", nil)
	}
	f.waitUntil("all timers expire", func() bool { return expiredCount == messageCount*timersPerMessage })
	require.Less(t, maxPendingCount, 100)
}
