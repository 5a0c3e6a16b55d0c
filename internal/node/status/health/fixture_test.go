package health_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// fixture is a simulated cluster with the pipeline "survey", whose stage "detect" reads the stage "ingest".
type fixture struct {
	*simulator.Cluster
	t              *testing.T
	pipeline       *controlstate.Pipeline
	ingest, detect ident.TaskID
	producer       *simulator.Producer
	// viewer is the node that the operator asks.
	viewer string
}

// startFixture adds detectSettings to the stage "detect". Its setting step_time is how long each step takes.
func startFixture(t *testing.T, nodeCount int, detectSettings string) *fixture {
	return startSeededFixture(t, 1, nodeCount, detectSettings)
}

func startSeededFixture(t *testing.T, seed uint64, nodeCount int, detectSettings string) *fixture {
	cluster, err := simulator.StartCluster(simulator.Options{
		Seed: seed, NodeCount: nodeCount,
		Handlers: task.Registry{"reject": task.Stateless(func(task.Context, task.Message) error { return errors.New("no EXIF position") })},
		WrapLauncher: simulator.DelayTasks(func(_ string, stage *furrowv1.StageSpec) simulator.TaskDelays {
			stepTime, _ := time.ParseDuration(stage.Config["step_time"])
			return simulator.TaskDelays{StepTime: stepTime}
		}),
	})
	require.NoError(t, err)
	f := &fixture{Cluster: cluster, t: t, viewer: "n1"}
	f.pipeline, err = f.Submit("{name: survey, stages: [{name: ingest, handler: identity}, {name: detect, inputs: [ingest], " + detectSettings + "}]}")
	require.NoError(t, err)
	f.World.RunFor(3 * time.Second)
	f.ingest, f.detect = ident.NewTaskID(f.pipeline.ID, 0, 0), ident.NewTaskID(f.pipeline.ID, 1, 0)
	f.producer = f.NewProducer(f.ingest, "camera")
	return f
}

func (f *fixture) startConsumer(name string) *simulator.Consumer {
	consumer := f.NewConsumer(f.detect, gateway.OutputResults, name)
	f.World.RunFor(time.Second)
	return consumer
}

func (f *fixture) publish(messageCount, paddingBytes int, interval time.Duration) {
	for index := range messageCount {
		f.producer.Publish("key", append(fmt.Append(nil, index), make([]byte, paddingBytes)...))
		f.World.RunFor(interval)
	}
}

// getOverview returns what the dashboard shows after delay.
func (f *fixture) getOverview(delay time.Duration) (result *furrowv1.Overview) {
	f.World.RunFor(delay)
	f.Node(f.viewer).Overview.DescribeCluster(&furrowv1.GetOverviewRequest{}, func(overview *furrowv1.Overview) { result = overview })
	require.True(f.t, f.World.RunUntil(time.Minute, func() bool { return result != nil }))
	return result
}

// requireHealth compares the pipeline's health after delay with a state, and with patterns of the cause and the remedy.
func (f *fixture) requireHealth(delay time.Duration, state, causePattern, remedyPattern string) *furrowv1.Health {
	f.t.Helper()
	overview := f.getOverview(delay)
	health := overview.GetDetail().GetHealth()
	require.Equal(f.t, state, health.GetState(), health.GetCause())
	require.Regexp(f.t, causePattern, health.GetCause())
	require.Regexp(f.t, remedyPattern, health.GetRemedy())
	require.Equal(f.t, health.GetCause(), overview.GetPipelines()[0].GetHealth().GetCause())
	require.Equal(f.t, map[string]uint32{state: 1}, overview.GetHealthCounts())
	return health
}

func (f *fixture) requireHealthy(delay time.Duration) {
	f.t.Helper()
	f.requireHealth(delay, "healthy", "^$", "^$")
}
