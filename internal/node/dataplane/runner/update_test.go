package runner_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/task"
)

// requireStateSurvivesStatelessRevision updates the middle stage to stateless code and back, with a failover between.
func (f *fixture) requireStateSurvivesStatelessRevision() {
	isHalted := func() bool {
		status := f.GetTaskStatus(f.middle)
		return status.State == taskstatus.Failed && strings.Contains(status.Reason, "revision 2 is stateless")
	}
	f.updateChain(1, "handler: identity")
	f.waitUntil("the task rejects the stateless code", isHalted)
	f.publish(100, 4000)
	f.failOver(f.middle)
	f.waitUntil("the next owner rejects the stateless code", isHalted)
	require.Contains(f.t, f.GetTaskStatus(f.middle).Reason, "update the pipeline with stateful code")
	require.Zero(f.t, f.GetTaskStatus(f.middle).StatelessRevision)

	f.updateChain(2, "handler: number")
	f.requireResults()
}

func TestStatelessRevisionKeepsTheCheckpoint(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number")
	f.publish(5, 0)
	f.requireResults()
	f.requireStateSurvivesStatelessRevision()
}

// A failed task takes no checkpoint before an update, so its state exists only as logged steps.
func TestStatelessRevisionKeepsStepsWithoutCheckpoint(t *testing.T) {
	t.Parallel()
	f := startChain(t, 2, "handler: number, max_attempts: 1")
	f.publish(5, 0)
	f.requireResults()
	f.onProcess = func(task.Context, task.Config, task.Message) error { return errors.New("unreadable image") }
	f.publish(1, 0)
	f.waitForState(f.middle, taskstatus.Failed)
	f.onProcess = nil
	require.Zero(t, f.snapshotCount)
	f.requireStateSurvivesStatelessRevision()
}

func TestStatefulRevisionStartsFromTheInitialState(t *testing.T) {
	t.Parallel()
	f := startChain(t, 3, "handler: identity")
	publishAndWait := func() {
		f.publish(2, 0)
		f.waitUntil("all results arrive", func() bool { return len(f.consumer.Results) == len(f.published) })
	}
	publishAndWait()
	require.EqualValues(t, 1, f.GetTaskStatus(f.middle).StatelessRevision)
	f.updateChain(1, "handler: number")
	f.World.RunFor(time.Second)
	publishAndWait()
	f.failOver(f.middle)
	publishAndWait()
	require.Equal(t, []string{"m1", "m2", "1 m3", "2 m4", "3 m5", "4 m6"}, f.consumer.ListPayloads())
}
