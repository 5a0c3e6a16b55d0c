package runner_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

const connectorPipeline = `
name: bridge
stages:
- {name: broker, source: {mqtt: {url: "mqtt://broker.invalid", topics: [t]}}, standby: true}
- {name: database, inputs: [broker], sink: {http: {url: "http://database.invalid"}}, standby: true}`

// externalSystems models a broker with one session, which the latest connection takes, and a database that refuses every tenth message.
type externalSystems struct {
	*fixture
	session                                 *modelConnector
	messageCount, sentCount, releasedCount  int
	connectionCount, writeCount, batchCount int
	// rows has the payload of each id.
	rows map[string]string
}

// modelConnector is a source or a sink of externalSystems.
type modelConnector struct {
	executor.Backend
	executor.CommitCallbacks
	systems               *externalSystems
	isSource, isConnected bool
	wake                  func()
}

func (c *modelConnector) Start() (executor.Traits, error) {
	return executor.Traits{IsStateless: true, IsKeyed: c.isSource}, nil
}

func (c *modelConnector) RunCommitCallbacks(tokens []uint64) error {
	return c.CommitCallbacks.RunCommitCallbacks(tokens)
}

func (*modelConnector) Snapshot(io.Writer) (bool, error) { return false, nil }
func (*modelConnector) Interrupt()                       {}
func (*modelConnector) Close()                           {}

func (c *modelConnector) Process(steps []executor.Step, report func(executor.Result) error) error {
	if c.isSource {
		return c.poll(steps[0], report)
	}
	c.systems.batchCount++
	for _, step := range steps {
		var result executor.Result
		if payload := step.Message.Payload; payload[len(payload)-1] == '0' {
			result.DeadLetters = []executor.Output{{Payload: payload}}
		} else {
			c.systems.rows[step.Message.ID] = string(payload)
		}
		c.systems.writeCount++
		if err := report(result); err != nil {
			return err
		}
	}
	return nil
}

func (c *modelConnector) poll(step executor.Step, report func(executor.Result) error) error {
	s := c.systems
	if c.wake = step.OnInput; !c.isConnected {
		if s.session != nil {
			s.session.wake()
		}
		c.isConnected, s.session, s.sentCount = true, c, s.releasedCount
		s.connectionCount++
	} else if c.isConnected = s.session == c; !c.isConnected {
		return task.Retry(errors.New("session taken over"))
	}
	result := executor.Result{IsSkipped: s.sentCount == s.messageCount}
	for ; s.sentCount < s.messageCount; s.sentCount++ {
		result.Outputs = append(result.Outputs, executor.Output{Payload: fmt.Append(nil, s.sentCount+1)})
	}
	if sentCount := s.sentCount; !result.IsSkipped {
		result.CommitToken = c.Add(uint64(sentCount), func() error {
			s.releasedCount = max(s.releasedCount, sentCount)
			return nil
		})
	}
	return report(result)
}

// slowSink adds a round trip to each call of the instance.
type slowSink struct {
	executor.Launcher
	clock platform.Clock
}

type slowInstance struct {
	executor.Instance
	clock platform.Clock
}

func (l slowSink) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(executor.Traits, error)) executor.Instance {
	launched := l.Launcher.Launch(id, pipeline, ready)
	if pipeline.Stages[id.StageIndex()].Sink == nil {
		return launched
	}
	return slowInstance{launched, l.clock}
}

func (i slowInstance) Process(steps []executor.Step, done func([]executor.Result, error)) {
	const roundTrip = 50 * time.Millisecond
	i.clock.AfterFunc(roundTrip, func() {
		i.Instance.Process(steps, func(results []executor.Result, err error) {
			results[0].CallDuration += roundTrip
			done(results, err)
		})
	})
}

func startConnectors(t *testing.T, pipelineFile string) *externalSystems {
	s := &externalSystems{fixture: &fixture{t: t}, rows: map[string]string{}}
	newBackend := func(id ident.TaskID, pipeline *furrowv1.PipelineSpec) executor.Backend {
		require.True(t, spec.IsConnector(pipeline.Stages[id.StageIndex()]))
		return &modelConnector{systems: s, isSource: id.StageIndex() == 0}
	}
	options := simulator.Options{Seed: 1, NodeCount: 9, Labels: []map[string]string{{"class": "drone"}}}
	options.WrapLauncher = func(clock platform.Clock, _ executor.Launcher) executor.Launcher {
		return slowSink{executor.NewSimulatedBackendLauncher(clock, newBackend), clock}
	}
	var err error
	s.Cluster, err = simulator.StartCluster(options)
	require.NoError(t, err)
	s.pipeline, err = s.Submit(pipelineFile)
	require.NoError(t, err)
	s.World.RunFor(time.Second)
	require.NoError(t, s.WaitUntilHealthy())
	s.waitUntil("the source has connected", func() bool { return s.session != nil })
	s.source, s.sink = ident.NewTaskID(s.pipeline.ID, 0, 0), ident.NewTaskID(s.pipeline.ID, 1, 0)
	return s
}

func (s *externalSystems) publishMessages(count int) {
	s.messageCount += count
	s.session.wake()
}

func (s *externalSystems) requireRows() {
	s.waitUntil("the sink has all messages", func() bool {
		return int(s.GetTaskStatus(s.sink).InputCount) >= s.messageCount && s.releasedCount == s.messageCount
	})
	var expected, actual []string
	for number := 1; number <= s.messageCount; number++ {
		if number%10 != 0 {
			expected = append(expected, fmt.Sprint(number))
		}
	}
	for _, payload := range s.rows {
		actual = append(actual, payload)
	}
	require.Equal(s.t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(actual)))
}

func TestSinkWritesLargeBatchesAndDeadLettersSingleMessages(t *testing.T) {
	t.Parallel()
	s := startConnectors(t, connectorPipeline)
	deadLetters := s.NewConsumer(s.sink, gateway.OutputDeadLetters, "reader")
	s.publishMessages(5000)
	s.requireRows()
	s.waitUntil("the dead letters arrive", func() bool { return len(deadLetters.Results) == 500 })
	require.Less(t, s.batchCount, 100, "a round trip to the database limits the size of batches")
	require.Equal(t, 5000, s.writeCount, "a standby has written")
	require.Equal(t, 1, s.connectionCount, "a standby has connected")
	require.EqualValues(t, 5000, s.GetTaskStatus(s.source).InputCount)
}

func TestSourceThatIsCutOffNeitherAcknowledgesNorTakesTheSessionBack(t *testing.T) {
	t.Parallel()
	s := startConnectors(t, connectorPipeline)
	s.publishMessages(100)
	s.requireRows()
	s.World.RunFor(time.Second)
	previous := s.GetTask(s.source)
	s.World.Isolate(previous.Owner.Name)
	s.publishMessages(100)
	s.World.RunFor(100 * time.Millisecond)
	require.Equal(t, []int{200, 100}, []int{s.sentCount, s.releasedCount})
	s.World.RunFor(30 * time.Second)
	require.Equal(t, taskstatus.Running, s.GetTaskStatus(s.source).State)
	s.publishMessages(100)
	s.requireRows()
	require.Equal(t, 2, s.connectionCount)
}

func TestDirectorySourceReleasesFilesOnlyAfterTheUpload(t *testing.T) {
	t.Parallel()
	s := startConnectors(t, `
name: survey
stages:
- {name: frames, source: {directory: {path: /camera, delete: true}}, constraints: {class: drone}}
- {name: database, inputs: [frames], sink: {http: {url: "http://database.invalid"}}}`)
	s.World.Isolate(s.World.Hosts()[0].Name)
	s.publishMessages(100)
	s.World.RunFor(time.Minute)
	require.Equal(t, 100, s.sentCount)
	require.Zero(t, s.releasedCount, "files were released before the upload")
	s.World.Heal()
	s.requireRows()
}
