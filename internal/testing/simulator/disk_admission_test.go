package simulator_test

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

// The sizes are an eighth of those of a 64 MiB disk with messages of 8 MB.
const (
	admissionDiskBytes = 6 << 20
	largeMessageBytes  = 1_000_000
	fanOut             = 8
)

func runDiskSeeds(t *testing.T, seedCount uint64, runSeed func(t *testing.T, seed uint64)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed)
		})
	}
}

// startSmallDisks starts a pipeline without a consumer on three nodes, so that each disk holds all logs.
func startSmallDisks(t *testing.T, seed uint64, laterStages string) *chain {
	repeatMessage := task.Stateless(func(context task.Context, message task.Message) error {
		for range fanOut {
			context.Emit(message.Key, message.Payload)
		}
		return nil
	})
	cluster, err := simulator.StartCluster(simulator.Options{Seed: seed, NodeCount: 3, Handlers: task.Registry{"repeat": repeatMessage}})
	require.NoError(t, err)
	pipeline, err := cluster.Submit("name: large\nstages:\n- {name: source, handler: identity}\n" + laterStages)
	require.NoError(t, err)
	cluster.World.RunFor(3 * time.Second)
	c := &chain{Cluster: cluster, t: t, pipeline: pipeline, source: ident.NewTaskID(pipeline.ID, 0, 0)}
	c.producer = c.NewProducer(c.source, "producer")
	c.setDiskCapacity(admissionDiskBytes)
	return c
}

// requireLateDelivery starts a consumer for each of the last sinkCount stages, and waits for resultCount results of each.
func (c *chain) requireLateDelivery(sinkCount, resultCount int) {
	var consumers []*simulator.Consumer
	for offset := range sinkCount {
		sink := ident.NewTaskID(c.pipeline.ID, len(c.pipeline.Spec.Stages)-1-offset, 0)
		consumers = append(consumers, c.NewConsumer(sink, gateway.OutputResults, "consumer"))
	}
	for count := 1; count <= resultCount; count++ {
		for _, consumer := range consumers {
			c.waitUntil("the next result arrives", func() bool { return len(consumer.Results) >= count })
			require.NoError(c.t, consumer.Violation)
		}
	}
}

// requireThroughput requires that 2 s of messages arrive within another 3 s.
func (c *chain) requireThroughput(messageBytes int) {
	startTime := c.World.Now()
	c.publish(40, messageBytes)
	c.requireDelivery()
	require.Less(c.t, c.World.Now()-startTime, 5*time.Second)
}

func TestLargeStepsDrainAfterALateConsumerStarts(t *testing.T) {
	t.Parallel()
	var branches, sinks string
	for index := range fanOut {
		branches += fmt.Sprintf("- {name: branch%d, inputs: [source], handler: identity}\n", index)
		sinks += fmt.Sprintf("- {name: sink%d, inputs: [branch%d], handler: identity}\n", index, index)
	}
	const repeater = "- {name: repeater, inputs: [source], handler: repeat}\n- {name: sink, inputs: [repeater], handler: identity}"
	const messageCount = 4
	for _, testCase := range []struct {
		name, stages                             string
		messageBytes, sinkCount, outputsPerInput int
	}{
		{"readers", branches, largeMessageBytes, fanOut, 1},
		{"branches", branches + sinks, largeMessageBytes, fanOut, 1},
		{"outputs", repeater, 2 * largeMessageBytes / fanOut, 1, fanOut},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runDiskSeeds(t, 12, func(t *testing.T, seed uint64) {
				c := startSmallDisks(t, seed, testCase.stages)
				unrelated := addChain(t, c.Cluster, "unrelated")
				c.publish(messageCount, testCase.messageBytes)
				c.World.RunFor(30 * time.Second)
				unrelated.requireDelivery()
				c.requireLateDelivery(testCase.sinkCount, messageCount*testCase.outputsPerInput)
			})
		})
	}
}

func TestStepThatExceedsTheDiskTakesNoSpace(t *testing.T) {
	t.Parallel()
	c := startSmallDisks(t, 1, "- {name: repeater, inputs: [source], handler: repeat}")
	unrelated, repeater := addChain(t, c.Cluster, "unrelated"), ident.NewTaskID(c.pipeline.ID, 1, 0)
	c.publish(1, largeMessageBytes)
	c.waitUntil("the repeater is blocked", func() bool { return c.GetTaskStatus(repeater).State == taskstatus.Blocked })
	unrelated.requireThroughput(10_000)
	require.Regexp(t, `requires 8\d{6} free bytes`, c.GetTaskStatus(repeater).Reason)

	c.setDiskCapacity(2 * admissionDiskBytes)
	c.requireLateDelivery(1, fanOut)
}

// fillingTask calls onMessage in each step, and has a state.
type fillingTask struct{ onMessage func(task.Message) }

func (f fillingTask) Process(context task.Context, message task.Message) error {
	f.onMessage(message)
	context.Emit(message.Key, message.Payload)
	return nil
}

func (fillingTask) Snapshot(io.Writer) error { return nil }
func (fillingTask) Restore(io.Reader) error  { return nil }

func TestDiskThatFillsDuringAStepRestartsNoTask(t *testing.T) {
	t.Parallel()
	var c *chain
	instanceCount, fillsDisks := 0, false
	newTask := func(task.Config) (task.Task, error) {
		instanceCount++
		return fillingTask{onMessage: func(task.Message) {
			for _, host := range c.World.Hosts() {
				if fillsDisks {
					host.DiskCapacity = host.Env().Store.Usage().LiveBytes + 8<<10 // That admits only cursors and manifests.
				}
			}
		}}, nil
	}
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 3, Handlers: task.Registry{"fill": newTask}})
	require.NoError(t, err)
	pipeline, err := cluster.Submit("name: filled\nstages:\n- {name: source, handler: fill}")
	require.NoError(t, err)
	id := ident.NewTaskID(pipeline.ID, 0, 0)
	c = &chain{Cluster: cluster, t: t, pipeline: pipeline, source: id, sink: id}
	c.producer, c.consumer = c.NewProducer(id, "producer"), c.NewConsumer(id, gateway.OutputResults, "consumer")
	c.publish(5, 10_000)
	c.requireDelivery()
	c.World.RunFor(3 * time.Second)

	instanceCount, fillsDisks = 0, true
	c.publish(1, 0)
	c.World.RunFor(30 * time.Second)
	require.Equal(t, taskstatus.Blocked, c.GetTaskStatus(id).State)
	fillsDisks = false
	c.setDiskCapacity(admissionDiskBytes)
	c.requireDelivery()
	require.Zero(t, instanceCount)
}

// The nodes with the largest replicas leave one by one, so that those are repaired onto the disks of the other pipeline.
func TestRepairOfAnUnconsumedPipelineDoesNotBlockAnother(t *testing.T) {
	t.Parallel()
	runDiskSeeds(t, 6, func(t *testing.T, seed uint64) {
		flooded := startChain(t, seed, 7)
		unrelated := addChain(t, flooded.Cluster, "unrelated")
		flooded.setDiskCapacity(admissionDiskBytes)
		flooded.consumer.IsStalled = true
		flooded.publish(200, 50_000)
		flooded.waitUntil("the producer is refused", func() bool { return errcode.Of(flooded.producer.LastError) == errcode.Backpressure })

		for _, id := range []ident.TaskID{flooded.sink, flooded.source, flooded.sink} {
			flooded.crashNodes(slices.Max(flooded.GetTaskStatus(id).Replicas))
			flooded.World.RunFor(15 * time.Second)
			unrelated.requireThroughput(10_000)
		}
		flooded.consumer.IsStalled = false
		flooded.requireDelivery()
	})
}
