package runner_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

// These updates have no start check, which would refuse the first.
func TestRescaleToStatefulCodeWithARandomInitialStateCanBeReverted(t *testing.T) {
	t.Parallel()
	countMessage := func(ctx task.Context, count *int, _ task.Message) error {
		*count++
		ctx.Emit("", []byte(strconv.Itoa(*count)))
		return nil
	}
	cluster, err := simulator.StartCluster(simulator.Options{
		Seed: 1, NodeCount: 5, Handlers: task.Registry{"keyed": task.Keyed(countMessage), "stateful": task.Stateful(countMessage)},
		WrapLauncher: func(_ platform.Clock, launcher executor.Launcher) executor.Launcher {
			return randomStateLauncher{launcher}
		},
	})
	require.NoError(t, err)
	f := &fixture{Cluster: cluster, t: t}
	f.submitChain("handler: keyed, parallelism: 3")
	f.startConsumer()
	f.publish(1, 0)
	f.waitForResultCount(1)
	for _, settings := range []string{"handler: stateful", "handler: keyed"} {
		f.updatePipeline(formatChain(settings))
		f.World.RunFor(10 * time.Second)
	}
	f.publish(1, 0)
	require.Equal(t, []string{"1", "2"}, f.takePayloads(0, 2))
}

func TestRescaledSourcePassesOnItsCodeKind(t *testing.T) {
	t.Parallel()
	countMessage := func(_ task.Context, count *int, _ task.Message) error {
		*count++
		return nil
	}
	cluster, err := simulator.StartCluster(simulator.Options{
		Seed: 1, NodeCount: 5, Handlers: task.Registry{"keyed": task.Keyed(countMessage), "stateful": task.Stateful(countMessage)},
	})
	require.NoError(t, err)
	f := &fixture{Cluster: cluster, t: t}
	f.pipeline, err = f.Submit("{name: single, stages: [{name: source, handler: keyed, parallelism: 2}]}")
	require.NoError(t, err)
	f.World.RunFor(3 * time.Second)
	f.updatePipeline("{name: single, stages: [{name: source, handler: stateful, parallelism: 3}]}")
	f.World.RunFor(time.Second)
	for _, id := range simulator.ListTasks(f.GetPipeline(f.pipeline.ID), 1) {
		require.Contains(t, f.waitForState(id, taskstatus.Failed).Reason, "between keyed and stateful code")
	}
}
