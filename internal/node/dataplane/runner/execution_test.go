package runner_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/task"
)

func TestTimersSurviveFailoverToAWrongClock(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: ticker")
	for _, offset := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		for _, host := range f.World.Hosts() {
			if host != f.getOwner(f.middle) {
				host.WallTimeOffset = offset
			}
		}
		f.failOver(f.middle)
		resultCount := len(f.consumer.Results)
		f.World.RunFor(10 * time.Second)
		require.InDelta(t, resultCount+10, len(f.consumer.Results), 2)
	}
	expected := []string{"started"}
	for len(expected) < len(f.consumer.Results) {
		expected = append(expected, fmt.Sprint(len(expected), " tick"))
	}
	require.Equal(t, expected, f.consumer.ListPayloads())
}

func TestDeadLettersOutliveTheirEntries(t *testing.T) {
	t.Parallel()
	f := startChain(t, 2, "handler: number, on_failure: dead_letter")
	f.onProcess = func(_ task.Context, _ task.Config, message task.Message) error {
		if slices.Contains([]string{"m2", "m4"}, string(message.Payload)) {
			return errors.New("unreadable image")
		}
		return nil
	}
	f.publish(5, 0)
	f.publish(300, 4000)
	f.published = slices.Delete(slices.Delete(f.published, 3, 4), 1, 2)
	f.requireResults()
	f.waitUntil("the log is trimmed", func() bool { return f.GetTaskStatus(f.middle).RetainedBytes < 400_000 })

	f.failOver(f.middle)
	deadLetters := f.NewConsumer(f.middle, gateway.OutputDeadLetters, "operator")
	f.World.RunFor(5 * time.Second)
	require.Equal(t, []string{"m2", "m4"}, deadLetters.ListPayloads())
}

func TestDivergedReplayStopsUntilEveryStepIsCheckpointed(t *testing.T) {
	t.Parallel()
	f := startChain(t, 3, "handler: number")
	f.onProcess = func(ctx task.Context, _ task.Config, _ task.Message) error {
		if ctx.IsReplay() {
			ctx.Emit("extra", nil)
		}
		return nil
	}
	f.publish(3, 0)
	f.requireResults()
	f.failOver(f.middle)
	status := f.waitForState(f.middle, taskstatus.ReplayDiverged)
	require.Contains(t, status.Reason, "emitted 2 outputs, expected 1")
	require.Contains(t, status.Reason, "checkpoint: every_step")

	f.updateChain(1, "handler: number, checkpoint: every_step, config: {state_bytes: 300000}")
	f.publish(3, 0)
	f.requireResults()
	f.replayCount = 0
	f.publish(10, 0)
	f.failOver(f.middle)
	f.requireResults()
	require.Zero(t, f.replayCount)
}

func TestNewRevisionKeepsStateWithoutReplay(t *testing.T) {
	t.Parallel()
	forEachStandbyKind(t, func(t *testing.T, stateBytes int) {
		f := startChain(t, 4, fmt.Sprintf("handler: number, config: {version: old, state_bytes: %d}", stateBytes))
		var versions []string
		isRunByNewCode := map[string]bool{}
		f.onProcess = func(ctx task.Context, config task.Config, message task.Message) error {
			versions = append(versions, config.Settings["version"])
			if ctx.IsReplay() { // A hot standby follows the new code.
				require.True(t, stateBytes == hotStateBytes && isRunByNewCode[string(message.Payload)], "%.3q was replayed", message.Payload)
			} else {
				isRunByNewCode[string(message.Payload)] = config.Settings["version"] == "new"
			}
			return nil
		}
		f.publish(50, 100)
		f.updateChain(1, "handler: number, config: {version: new}")
		f.publish(50, 100)
		f.requireResults()
		require.Equal(t, []string{"old", "new"}, slices.Compact(versions))
	})
}

func TestPausedPipelineRefusesPublishesUntilResumed(t *testing.T) {
	t.Parallel()
	f := startChain(t, 5, "handler: number")
	f.execute(controlstate.SetPaused{ID: f.pipeline.ID, IsPaused: true})
	f.waitForState(f.source, taskstatus.Paused)
	f.publish(1, 0)
	err := f.Await(func(done func(error)) {
		f.DrawActiveNode().Gateway.Publish(f.source, "producer", 1, nil, []gateway.Message{{Key: "key", Payload: f.published[0]}},
			func(_ gateway.ProducerPosition, err error) { done(err) })
	})
	require.Equal(t, errcode.Backpressure, errcode.Of(err))
	require.ErrorContains(t, err, "paused")
	require.Empty(t, f.consumer.Results)

	f.execute(controlstate.SetPaused{ID: f.pipeline.ID})
	f.requireResults()
}
