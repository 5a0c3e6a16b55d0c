package runner_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// fatalHandlerFixture has a handler that ends its process at the message "m2".
type fatalHandlerFixture struct {
	fixture
	nodeCrashCount int
	wasIsolated    bool
}

func startFatalHandler(t *testing.T, seed uint64) *fatalHandlerFixture {
	f := &fatalHandlerFixture{fixture: fixture{t: t}}
	newRegistry := func(isIsolated bool) task.Registry {
		return task.Registry{"decode": task.Stateless(func(ctx task.Context, message task.Message) error {
			f.wasIsolated = isIsolated
			if ctx.Emit("", message.Payload); string(message.Payload) != "m2" {
				return nil
			}
			return errors.New("the process has ended")
		})}
	}
	options := simulator.Options{Seed: seed, NodeCount: 9, Handlers: newRegistry(false)}
	hostCount := 0
	options.WrapLauncher = func(clock platform.Clock, launcher executor.Launcher) executor.Launcher {
		hostIndex := hostCount
		hostCount++
		crashing := observedLauncher{launcher, func(steps []executor.Step) {
			if slices.ContainsFunc(steps, func(step executor.Step) bool {
				return step.Message.Stage == "source" && string(step.Message.Payload) == "m2"
			}) {
				f.nodeCrashCount++
				clock.AfterFunc(0, f.World.Hosts()[hostIndex].Crash)
			}
		}}
		return executor.IsolatingLauncher{Launcher: crashing, Isolated: executor.NewSimulatedLauncher(clock, newRegistry(true)), Handlers: []string{"decode"}}
	}
	var err error
	f.Cluster, err = simulator.StartCluster(options)
	require.NoError(t, err)
	f.submitChain("handler: decode, on_failure: dead_letter")
	f.startConsumer()
	return f
}

func TestMessageThatEndsItsNodeBecomesADeadLetter(t *testing.T) {
	t.Parallel()
	f := startFatalHandler(t, 1)
	for _, payload := range []string{"m1", "m2", "m3"} {
		f.producer.Publish("key", []byte(payload))
	}
	f.waitForResultCount(2)
	require.Equal(t, 2, f.nodeCrashCount)
	require.Equal(t, []string{"m1", "m3"}, f.consumer.ListPayloads())
}

func TestHandlerIsIsolatedOnlyForAWhileAfterAShortLivedOwner(t *testing.T) {
	t.Parallel()
	f := startFatalHandler(t, 2)
	isIsolated := func() bool {
		f.producer.Publish("key", nil)
		f.waitForResultCount(len(f.consumer.Results) + 1)
		return f.wasIsolated
	}
	f.failOver(f.middle)
	require.False(t, isIsolated())
	f.failOver(f.middle)
	require.True(t, isIsolated())
	f.World.RunFor(80 * time.Second)
	require.False(t, isIsolated())
	f.failOver(f.middle)
	require.False(t, isIsolated())
}

// launchObserver calls onLaunch for each launch of the middle stage.
type launchObserver struct {
	executor.Launcher
	onLaunch func()
}

func (l launchObserver) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(executor.Traits, error)) executor.Instance {
	if id.StageIndex() == 1 {
		l.onLaunch()
	}
	return l.Launcher.Launch(id, pipeline, ready)
}

func TestFatalFactoryEndsNoNodeFromTheThirdOwnerOn(t *testing.T) {
	t.Parallel()
	for _, settings := range []string{"handler: number", "handler: number, standby: true"} {
		const nodeCount = 15
		var f *fixture
		var crashEpochs []uint64
		var crashedHosts []*sim.Host
		hostCount := 0
		options := simulator.Options{Seed: 1, NodeCount: nodeCount, WrapLauncher: func(clock platform.Clock, launcher executor.Launcher) executor.Launcher {
			hostIndex := hostCount
			hostCount++
			crashing := launchObserver{launcher, func() {
				require.Less(t, hostIndex, nodeCount, "a restarted node has launched the handler")
				if f != nil {
					crashEpochs = append(crashEpochs, f.GetTask(f.middle).Epoch)
					crashedHosts = append(crashedHosts, f.World.Hosts()[hostIndex])
					clock.AfterFunc(0, f.World.Hosts()[hostIndex].Crash)
				}
			}}
			return executor.IsolatingLauncher{Launcher: crashing, Isolated: launcher, Handlers: []string{"number"}}
		}}
		f = startFixture(t, options, settings)
		file, err := spec.Parse([]byte(formatChain(settings + ", config: {interval: zero}")))
		require.NoError(t, err)
		// The update ends nodes, possibly the one that would report its result.
		update := controlstate.UpdatePipeline{ID: f.pipeline.ID, Revision: 1, Spec: file.Pipeline}
		f.DrawActiveNode().Control.Submit(0, []controlstate.Operation{update}, 5*time.Second, func([]error, error) {})
		f.waitUntil("the update has crashed a node", func() bool { return len(crashEpochs) > 0 })
		f.World.RunFor(20 * time.Second)
		for _, host := range crashedHosts { // They may include all replicas.
			host.Start()
		}
		f.World.RunFor(30 * time.Second)
		require.Less(t, slices.Max(crashEpochs), uint64(3*controlstate.BallotRange), settings)
		if !f.pipeline.Spec.Stages[1].Standby {
			require.Len(t, crashEpochs, 2)
		}
		require.Equal(t, taskstatus.Running, f.GetTaskStatus(f.middle).State, settings)
	}
}

// blockedLauncher never reports the end of a launch.
type blockedLauncher struct{ executor.Launcher }

func (l blockedLauncher) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, _ func(executor.Traits, error)) executor.Instance {
	return l.Launcher.Launch(id, pipeline, func(executor.Traits, error) {})
}

func TestStartCheckRunsAHandlerInTheNodeOnlyIfItsProcessBlocks(t *testing.T) {
	t.Parallel()
	for _, isBlocked := range []bool{false, true} {
		hasRunInNode := false
		factory := task.Stateless(func(task.Context, task.Message) error { return nil })
		options := simulator.Options{Seed: 1, NodeCount: 3, Handlers: task.Registry{"custom": func(config task.Config) (task.Task, error) {
			hasRunInNode = true
			return factory(config)
		}}}
		options.WrapLauncher = func(clock platform.Clock, launcher executor.Launcher) executor.Launcher {
			isolated := executor.NewSimulatedLauncher(clock, task.Registry{"custom": factory})
			if isBlocked {
				isolated = blockedLauncher{isolated}
			}
			return executor.IsolatingLauncher{Launcher: launcher, Isolated: isolated, Handlers: []string{"custom"}}
		}
		cluster, err := simulator.StartCluster(options)
		require.NoError(t, err)
		pipeline, isFinished := &furrowv1.PipelineSpec{Stages: []*furrowv1.StageSpec{{Handler: "custom"}}}, false
		for range 8 {
			isFinished, _, err = cluster.Node("n1").Runner.CheckStart(1, pipeline)
			cluster.World.RunFor(time.Second)
		}
		require.NoError(t, err)
		require.True(t, isFinished)
		require.Equal(t, isBlocked, hasRunInNode)
	}
}
