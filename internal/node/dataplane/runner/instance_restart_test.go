package runner_test

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

func TestIdleTaskPassesItsStateThroughEachRevision(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number")
	f.publish(1, 0)
	f.requireResults()
	for index, version := range []string{"b", "c", "d"} {
		f.updateChain(uint64(index+1), "handler: number, config: {version: "+version+"}")
		f.World.RunFor(5 * time.Second)
	}
	require.Equal(t, 4, f.snapshotCount, "each revision takes one snapshot")
	f.failOver(f.middle)
	require.Equal(t, 4, f.snapshotCount)
	f.publish(1, 0)
	f.requireResults()
}

func TestReplayIsRetriedUntilAnOutageEnds(t *testing.T) {
	t.Parallel()
	f := startChain(t, 2, "handler: number")
	f.publish(1, 0)
	f.requireResults()
	f.onProcess = func(task.Context, task.Config, task.Message) error { return errors.New("connection refused") }
	f.publish(1, 0)
	f.World.RunFor(12 * time.Second)
	require.Contains(t, f.GetTaskStatus(f.middle).Reason, "connection refused")
	f.onProcess = nil
	f.requireResults()
}

// unsavableTask cannot take a snapshot after the message "m2".
type unsavableTask struct {
	numberingTask
	isUnsavable bool
}

func (u *unsavableTask) Process(ctx task.Context, message task.Message) error {
	u.isUnsavable = string(message.Payload) == "m2"
	return u.numberingTask.Process(ctx, message)
}

func (u *unsavableTask) Snapshot(w io.Writer) error {
	if u.isUnsavable {
		return errors.New("the state is nested too deeply")
	}
	return u.numberingTask.Snapshot(w)
}

func TestFailedSnapshotOfAStepUsesAnAttempt(t *testing.T) {
	t.Parallel()
	f := startChainWithHandler(t, 3, func(task.Config) (task.Task, error) {
		return &unsavableTask{numberingTask: numberingTask{fixture: &fixture{}}}, nil
	})
	f.updateChain(1, "handler: tested, checkpoint: every_step, on_failure: dead_letter")
	f.World.RunFor(time.Second)
	f.publish(3, 0)
	f.published = slices.Delete(f.published, 1, 2)
	f.requireResults()
}

// observedLauncher passes each batch of its instances to onBatch.
type observedLauncher struct {
	executor.Launcher
	onBatch func([]executor.Step)
}

func (l observedLauncher) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(executor.Traits, error)) executor.Instance {
	return observedInstance{l.Launcher.Launch(id, pipeline, ready), l.onBatch}
}

type observedInstance struct {
	executor.Instance
	onBatch func([]executor.Step)
}

func (i observedInstance) Process(steps []executor.Step, done func([]executor.Result, error)) {
	i.onBatch(steps)
	i.Instance.Process(steps, done)
}

func TestRecordedValuesCountTowardTheSizeOfAReplayBatch(t *testing.T) {
	t.Parallel()
	maxStepCount := 0
	options := simulator.Options{Seed: 4, NodeCount: 9, WrapLauncher: func(_ platform.Clock, launcher executor.Launcher) executor.Launcher {
		return observedLauncher{launcher, func(steps []executor.Step) {
			if steps[0].IsReplay {
				maxStepCount = max(maxStepCount, len(steps))
			}
		}}
	}}
	f := startFixture(t, options, "handler: number, config: {state_bytes: 1000000}")
	f.publish(1, 200_000)
	f.World.RunFor(10 * time.Second)
	f.onProcess = func(ctx task.Context, _ task.Config, message task.Message) error {
		if string(message.Payload) == "m6" {
			return errors.New("unreadable image")
		}
		_, err := ctx.Record(func() ([]byte, error) { return make([]byte, 600_000), nil })
		return err
	}
	f.publish(5, 0)
	f.World.RunFor(10 * time.Second)
	require.Equal(t, 2, maxStepCount)
}

// randomStateLauncher declares a random initial state for each stateful instance.
type randomStateLauncher struct{ executor.Launcher }

func (l randomStateLauncher) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(executor.Traits, error)) executor.Instance {
	return l.Launcher.Launch(id, pipeline, func(traits executor.Traits, err error) {
		traits.HasRandomInitialState = !traits.IsStateless
		ready(traits, err)
	})
}

func TestRandomInitialStateSurvivesAnEarlyFailover(t *testing.T) {
	t.Parallel()
	f, launchCount := &fixture{t: t}, uint64(0)
	options := simulator.Options{Seed: 5, NodeCount: 9, Handlers: task.Registry{"tested": func(config task.Config) (task.Task, error) {
		launchCount++
		return &numberingTask{fixture: f, config: config, count: 1000 * (launchCount - 1)}, nil
	}}}
	options.WrapLauncher = func(_ platform.Clock, launcher executor.Launcher) executor.Launcher {
		return randomStateLauncher{launcher}
	}
	var err error
	f.Cluster, err = simulator.StartCluster(options)
	require.NoError(t, err)
	f.submitChain("handler: tested, config: {state_bytes: 5000000}")
	f.startConsumer()
	f.publish(1, 0)
	f.waitForResultCount(1)
	f.failOver(f.middle)
	f.publish(1, 0)
	f.requireResults()
}
