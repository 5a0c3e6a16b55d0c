package workload

import (
	"bytes"
	"compress/flate"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/scenario"
	"furrow.example/furrow/task"
)

func newTestPlan(t *testing.T, stages string) *Plan {
	parsed, err := scenario.Parse([]byte(`
name: test
duration: 1m
nodes: [{class: drone, count: 3, disk_limit: 1GiB}]
pipelines: [{name: p, count: 4, input_rate: 100, rate_skew: 1, message_size: 4KiB, stages: ` + stages + `}]`))
	require.NoError(t, err)
	return NewPlan(parsed.Pipelines, 1)
}

// testRuntime is the task.Context of one task instance.
type testRuntime struct {
	task.Context
	instance task.Task
	outputs  [][]byte
}

func startTestTask(t *testing.T, plan *Plan) *testRuntime {
	runtime := &testRuntime{}
	var err error
	runtime.instance, err = NewRegistry(discardingRecorder{})[stageHandler](task.Config{Settings: plan.Pipelines[0].BuildSpec().Stages[0].Config})
	require.NoError(t, err)
	return runtime
}

func (r *testRuntime) Emit(_ string, payload []byte) {
	r.outputs = append(r.outputs, bytes.Clone(payload))
}
func (*testRuntime) Node() string   { return "" }
func (*testRuntime) Epoch() uint64  { return 1 }
func (*testRuntime) IsReplay() bool { return false }

func (r *testRuntime) process(t *testing.T, input Publication) [][]byte {
	r.outputs = nil
	require.NoError(t, r.instance.Process(r, task.Message{Key: input.Key, Payload: input.Payload}))
	return r.outputs
}

func (r *testRuntime) takeSnapshot(t *testing.T) []byte {
	var snapshot bytes.Buffer
	require.NoError(t, r.instance.Snapshot(&snapshot))
	return snapshot.Bytes()
}

type discardingRecorder struct{}

func (discardingRecorder) Record(any) {}

func newTestGenerator(plan *Plan) *Generator { return plan.NewGenerator(plan.FindProbeProducer(0)) }

func TestEveryChangeToAMessageIsDetected(t *testing.T) {
	sent := newTestGenerator(newTestPlan(t, "[{name: a}]")).DrawMessage(5)
	require.Equal(t, sent.Record.Message, DescribePayload(sent.Key, sent.Payload))
	require.True(t, DescribePayload(sent.Key+"x", sent.Payload).IsDamaged)
	for index := range sent.Payload {
		changed := bytes.Clone(sent.Payload)
		changed[index] ^= 1
		require.True(t, DescribePayload(sent.Key, changed).IsDamaged, "flipped index %d", index)
		require.True(t, DescribePayload(sent.Key, sent.Payload[:index]).IsDamaged, "length %d", index)
	}
}

func TestFindSampledPayloads(t *testing.T) {
	generator := newTestGenerator(newTestPlan(t, "[{name: a}]"))
	var data []byte
	var expected, found []uint64
	for range 200 {
		sent := generator.DrawMessage(0)
		data = append(data, sent.Payload[3:]...) // The second marker suffices.
		if sent.Record.Message.IsSampled {
			expected = append(expected, sent.Record.Message.Digest)
		}
	}
	FindSampledPayloads(data, func(digest uint64) { found = append(found, digest) })
	require.NotEmpty(t, expected)
	require.Equal(t, expected, found)
}

func TestPayloadsAndSuccessiveSnapshotsAreIncompressible(t *testing.T) {
	plan := newTestPlan(t, "[{name: a, state_size: 4KiB}]")
	generator, runtime := newTestGenerator(plan), startTestTask(t, plan)
	var data []byte
	for range 10 {
		input := generator.DrawMessage(0)
		data = slices.Concat(data, input.Payload, runtime.process(t, input)[0], runtime.takeSnapshot(t))
	}
	var compressed bytes.Buffer
	compressor, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	_, err = compressor.Write(data)
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	require.Greater(t, compressed.Len(), len(data)*98/100)
}

func TestRestoredTaskRepeatsOnlyDeterministicOutputs(t *testing.T) {
	for stages, expectsEqual := range map[string]bool{
		"[{name: a, state_size: 100}]": true, "[{name: a, state_size: 100, nondeterministic: true}]": false,
	} {
		plan := newTestPlan(t, stages)
		generator, original, restored := newTestGenerator(plan), startTestTask(t, plan), startTestTask(t, plan)
		original.process(t, generator.DrawMessage(0))
		snapshot, input := original.takeSnapshot(t), generator.DrawMessage(0)
		require.NoError(t, restored.instance.Restore(bytes.NewReader(snapshot)))
		require.Equal(t, expectsEqual, bytes.Equal(original.process(t, input)[0], restored.process(t, input)[0]))
		require.Equal(t, original.takeSnapshot(t), restored.takeSnapshot(t))

		snapshot[len(snapshot)-1] ^= 1
		require.Error(t, restored.instance.Restore(bytes.NewReader(snapshot)))
	}
}

func TestProducerPredictsFractionalOutputs(t *testing.T) {
	plan := newTestPlan(t, "[{name: a, outputs_per_input: 0.25}]")
	generator, runtime, outputCount := newTestGenerator(plan), startTestTask(t, plan), 0
	for range 4000 {
		input := generator.DrawMessage(0)
		outputs := runtime.process(t, input)
		require.Equal(t, len(outputs) > 0, input.Record.YieldsResult)
		outputCount += len(outputs)
	}
	require.InEpsilon(t, 1000, outputCount, 0.1)
}

func TestProbeReachesItsTaskAndYieldsOneOutput(t *testing.T) {
	plan := newTestPlan(t, "[{name: a, outputs_per_input: 0}, {name: b}, {name: c, inputs: [b], parallelism: 7}]")
	for partition, target := range plan.Topology.ListTasks(0, 2) {
		producer := plan.FindProbeProducer(target)
		require.Equal(t, checker.Endpoint{Stage: 1, IsProducer: true}, plan.Topology.Endpoints[producer])
		probe := plan.NewGenerator(producer).DrawProbe(target, 0)
		require.Equal(t, partition, task.SelectPartition(probe.Key, 7))
		require.Len(t, startTestTask(t, plan).process(t, probe), 1)
	}
}

func TestRatesFollowZipf(t *testing.T) {
	plan := newTestPlan(t, "[{name: a}]")
	for index, expected := range []float64{48, 24, 16, 12} {
		require.InDelta(t, expected, plan.Pipelines[index].Rate, 1e-9)
	}
}
