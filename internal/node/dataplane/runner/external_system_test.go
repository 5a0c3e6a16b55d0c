package runner_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/task"
)

func TestRetryOutlastsAnOutageWithoutAnAttempt(t *testing.T) {
	t.Parallel()
	for _, handler := range []string{"number", "keyed"} {
		f := startChain(t, 1, "max_attempts: 1, handler: "+handler)
		isDown, retryCount := true, 0
		f.onProcess = func(ctx task.Context, _ task.Config, message task.Message) error {
			if isDown && string(message.Payload) == "m30" {
				retryCount++
				ctx.Emit("", []byte("discarded"))
				return fmt.Errorf("upload: %w", task.Retry(errors.New("connection refused")))
			}
			return nil
		}
		for index := range 60 { // The message is within a batch.
			f.published = append(f.published, fmt.Append(nil, "m", index+1))
			f.producer.Publish("key", f.published[index])
		}
		f.World.RunFor(time.Minute)
		require.InDelta(t, 17, retryCount, 2, handler)
		status := f.GetTaskStatus(f.middle)
		require.Equal(t, taskstatus.Waiting, status.State)
		require.Regexp(t, `for (5\ds|1m0s).*upload: connection refused`, status.Reason)
		require.Len(t, f.consumer.Results, 29)

		f.failOver(f.middle)
		isDown = false
		f.requireResults()
		require.Equal(t, taskstatus.Running, f.GetTaskStatus(f.middle).State)
	}
}

func TestRetriedTimerRunsOnceAndBeforeLaterMessages(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: keyed")
	var runTimes []time.Duration
	f.onProcess = func(ctx task.Context, _ task.Config, message task.Message) error {
		switch {
		case string(message.Payload) == "m1":
			ctx.SetTimer("upload", 0)
		case message.Timer == "":
			ctx.CancelTimer("upload")
		case len(runTimes) < 2:
			runTimes = append(runTimes, f.World.Now())
			return &task.RetryError{Delay: 20 * time.Second}
		}
		return nil
	}
	f.publish(1, 0)
	f.waitForState(f.middle, taskstatus.Waiting)
	f.published = append(f.published, nil) // The result of the timer.
	f.publish(5, 0)
	f.requireResults()
	require.InDelta(t, 20*time.Second, runTimes[1]-runTimes[0], float64(time.Second))
}

func TestCommitCallbackRunsOnceAndOnlyAfterItsCommit(t *testing.T) {
	t.Parallel()
	for _, handler := range []string{"number", "keyed"} {
		f := startChain(t, 1, "handler: "+handler)
		var committed [][]byte
		stepCount := 0
		f.onProcess = func(ctx task.Context, _ task.Config, message task.Message) error {
			if stepCount++; stepCount == 21 { // This step cannot commit.
				f.World.Isolate(f.GetTask(f.middle).Owner.Name)
			}
			ctx.OnCommit(func() error {
				committed = append(committed, message.Payload)
				return nil
			})
			return nil
		}
		f.publish(20, 0)
		f.requireResults()
		f.publish(20, 0)
		f.requireResults()
		f.World.Heal()
		f.World.RunFor(10 * time.Second)
		require.Greater(t, stepCount, 40)
		require.Equal(t, f.published, committed, handler)
	}
}

func TestFailedCommitCallbackRestartsTheInstanceWithoutAnAttempt(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "max_attempts: 1, handler: keyed")
	f.onProcess = func(ctx task.Context, _ task.Config, message task.Message) error {
		if string(message.Payload) == "m1" {
			ctx.OnCommit(func() error { panic("connection closed") })
		}
		return nil
	}
	f.publish(1, 0)
	require.Contains(t, f.waitForState(f.middle, taskstatus.Failed).Reason, "connection closed")
	f.publish(5, 0)
	f.requireResults()
}
