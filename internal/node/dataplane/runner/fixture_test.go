package runner_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

// fixture is a simulated cluster that runs the chain source, middle, sink. Only the middle stage varies.
type fixture struct {
	*simulator.Cluster
	t                    *testing.T
	pipeline             *controlstate.Pipeline
	source, middle, sink ident.TaskID
	producer             *simulator.Producer
	consumer             *simulator.Consumer
	published            [][]byte

	// onProcess, if set, runs first in each step of the handler "number".
	onProcess                  func(ctx task.Context, config task.Config, message task.Message) error
	replayCount, snapshotCount int
	// launchError, if set, fails each launch of the handler "number".
	launchError error
	// launchedFactors holds the setting "factor" of each launch of the handler "sum". Those of brokenFactor fail.
	launchedFactors []string
	brokenFactor    string
}

func formatChain(middleSettings string) string {
	return `
name: chain
stages:
- {name: source, handler: identity}
- {name: middle, inputs: [source], ` + middleSettings + `}
- {name: sink, inputs: [middle], handler: identity}`
}

func startChain(t *testing.T, seed uint64, middleSettings string) *fixture {
	f := startChainWithoutConsumer(t, seed, middleSettings)
	f.startConsumer()
	return f
}

func startChainWithoutConsumer(t *testing.T, seed uint64, middleSettings string) *fixture {
	return startFixture(t, simulator.Options{Seed: seed, NodeCount: 9}, middleSettings)
}

func startFixture(t *testing.T, options simulator.Options, middleSettings string) *fixture {
	f := &fixture{t: t}
	options.Handlers = task.Registry{
		"number": func(config task.Config) (task.Task, error) {
			return &numberingTask{fixture: f, config: config}, f.launchError
		},
		"keyed": f.newKeyedTask,
		"sum":   f.newSummingTask,
		"ticker": func(config task.Config) (task.Task, error) {
			return &tickerTask{numberingTask{fixture: f, config: config}}, nil
		},
	}
	var err error
	f.Cluster, err = simulator.StartCluster(options)
	require.NoError(t, err)
	f.submitChain(middleSettings)
	return f
}

func (f *fixture) submitChain(middleSettings string) {
	var err error
	f.pipeline, err = f.Submit(formatChain(middleSettings))
	require.NoError(f.t, err)
	f.World.RunFor(time.Second) // Every node learns of the pipeline.
	require.NoError(f.t, f.WaitUntilHealthy())
	id := f.pipeline.ID
	f.source, f.middle, f.sink = ident.NewTaskID(id, 0, 0), ident.NewTaskID(id, 1, 0), ident.NewTaskID(id, 2, 0)
	f.producer, f.published = f.NewProducer(f.source, "producer"), nil
}

func (f *fixture) startConsumer() {
	f.consumer = f.NewConsumer(f.sink, gateway.OutputResults, "consumer")
}

func (f *fixture) updateChain(revision uint64, middleSettings string) {
	file, err := spec.Parse([]byte(formatChain(middleSettings)))
	require.NoError(f.t, err)
	f.execute(controlstate.UpdatePipeline{ID: f.pipeline.ID, Revision: revision, Spec: file.Pipeline})
}

func (f *fixture) execute(operation controlstate.Operation) {
	require.NoError(f.t, f.Execute(f.DrawActiveNode(), operation))
}

// publish sends messages whose payloads are "m1", "m2" and so on, with padding, at 100 a second.
func (f *fixture) publish(messageCount, paddingBytes int) {
	for range messageCount {
		payload := append(fmt.Append(nil, "m", len(f.published)+1), make([]byte, paddingBytes)...)
		f.published = append(f.published, payload)
		f.producer.Publish("key", payload)
		f.World.RunFor(10 * time.Millisecond)
	}
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	err := f.WaitUntil(func() error {
		if condition() {
			return nil
		}
		return fmt.Errorf("timeout until %s", description)
	})
	require.NoError(f.t, err, f.DescribeTasks(f.pipeline))
}

func (f *fixture) waitForState(id ident.TaskID, state taskstatus.State) taskstatus.Status {
	f.t.Helper()
	f.waitUntil("the task is "+string(state), func() bool { return f.GetTaskStatus(id).State == state })
	return f.GetTaskStatus(id)
}

// requireResults waits until the consumer has exactly the published payloads, numbered from 1 by the middle stage.
func (f *fixture) requireResults() {
	f.t.Helper()
	f.waitUntil("all results arrive", func() bool { return len(f.consumer.Results) >= len(f.published) && f.producer.PendingCount() == 0 })
	f.World.RunFor(time.Second)
	require.NoError(f.t, f.consumer.Violation)
	require.Equal(f.t, len(f.published), len(f.consumer.Results))
	for index, result := range f.consumer.Results {
		expected := append(fmt.Append(nil, index+1, " "), f.published[index]...)
		require.True(f.t, bytes.Equal(expected, result.Payload), "result is %.12q, expected %.12q", result.Payload, expected)
	}
}

func (f *fixture) getOwner(id ident.TaskID) *sim.Host { return f.World.Host(f.GetTask(id).Owner.Name) }

// failOver crashes the owners of tasks, and restarts them when all the tasks have moved.
func (f *fixture) failOver(tasks ...ident.TaskID) {
	f.t.Helper()
	var previous []*controlstate.Task
	for _, id := range tasks {
		previous = append(previous, f.GetTask(id))
		f.getOwner(id).Crash()
	}
	for _, record := range previous {
		f.waitUntil("the task has moved", func() bool { return f.GetTaskStatus(record.ID).Epoch > record.Epoch })
	}
	f.World.RunFor(time.Second)
	for _, record := range previous {
		f.World.Host(record.Owner.Name).Start()
	}
	f.World.RunFor(5 * time.Second)
}

// interceptEnvelopes passes each message of the delivery and gateway services to filter, which may drop it.
func (f *fixture) interceptEnvelopes(filter func(packet sim.Packet, envelope *proxypb.Envelope) (isDelivered bool)) {
	f.World.Intercept = func(packet sim.Packet) bool {
		if packet.Service != platform.ServiceDelivery && packet.Service != platform.ServiceGateway {
			return true
		}
		envelope := &proxypb.Envelope{}
		require.NoError(f.t, envelope.UnmarshalVT(packet.Payload))
		return filter(packet, envelope)
	}
}

// numberingTask prefixes each payload with the number of messages so far. The setting state_bytes pads its snapshot.
type numberingTask struct {
	fixture *fixture
	config  task.Config
	count   uint64
}

func (n *numberingTask) Process(ctx task.Context, message task.Message) error {
	n.count++ // Before any failure, so that a missing rollback is visible.
	if ctx.IsReplay() {
		n.fixture.replayCount++
	}
	if n.fixture.onProcess != nil {
		if err := n.fixture.onProcess(ctx, n.config, message); err != nil {
			return err
		}
	}
	ctx.Emit(message.Key, append(fmt.Append(nil, n.count, " "), message.Payload...))
	return nil
}

func (n *numberingTask) Snapshot(w io.Writer) error {
	n.fixture.snapshotCount++
	paddingBytes, _ := strconv.Atoi(n.config.Settings["state_bytes"])
	_, err := w.Write(binary.BigEndian.AppendUint64(make([]byte, paddingBytes), n.count))
	return err
}

func (n *numberingTask) Restore(r io.Reader) error {
	snapshot, err := io.ReadAll(r)
	n.count = binary.BigEndian.Uint64(snapshot[len(snapshot)-8:])
	return err
}

// tickerTask numbers the expiries of a timer that it sets again each time.
type tickerTask struct{ numberingTask }

func (*tickerTask) Start(ctx task.Context) error {
	ctx.Emit("", []byte("started"))
	ctx.SetTimer("tick", time.Second)
	ctx.SetTimer("canceled", 3*time.Second)
	return nil
}

func (t *tickerTask) Process(ctx task.Context, message task.Message) error {
	ctx.SetTimer("tick", time.Second)
	ctx.CancelTimer("canceled")
	return t.numberingTask.Process(ctx, task.Message{Payload: []byte(message.Timer)})
}
