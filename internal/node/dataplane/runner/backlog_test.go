package runner_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/task"
)

func TestBacklogIncludesTheRunningBatchAndTheFailedOne(t *testing.T) {
	t.Parallel()
	f := startChainWithSlowKey(t)
	f.onProcess = func(ctx task.Context, _ task.Config, _ task.Message) error {
		executor.SimulateWork(ctx, 2*time.Second)
		return errors.New("requested failure")
	}
	f.publishKeys("failing", 5)
	f.World.RunFor(time.Second)
	status := f.GetTaskStatus(f.middle)
	require.Positive(t, status.CallTime)
	require.EqualValues(t, 5, status.BacklogCount)

	require.True(t, f.World.RunUntil(10*time.Minute, func() bool { return f.GetTaskStatus(f.middle).State == taskstatus.Failed }))
	require.EqualValues(t, 5, f.GetTaskStatus(f.middle).BacklogCount)
}

func TestStatusCountsPendingTimers(t *testing.T) {
	t.Parallel()
	f := startChainWithSlowKey(t)
	f.publishKeys("timer", 1)
	f.World.RunFor(time.Second)
	require.EqualValues(t, 1, f.GetTaskStatus(f.middle).TimerCount)
	f.World.RunFor(2 * time.Second)
	require.Zero(t, f.GetTaskStatus(f.middle).TimerCount)
}
