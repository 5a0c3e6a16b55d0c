package runner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

func TestIdlePartitionsDoNotPreventTrim(t *testing.T) {
	t.Parallel()
	const parallelism = 4
	f := startChain(t, 1, fmt.Sprint("handler: number, parallelism: ", parallelism))
	rareKey := "rare"
	for task.SelectPartition(rareKey, parallelism) == task.SelectPartition("key", parallelism) {
		rareKey += "r"
	}
	f.producer.Publish(rareKey, nil) // One partition receives one message, and two receive none.
	f.publish(500, 8000)
	f.waitUntil("all results arrive", func() bool { return len(f.consumer.Results) == 501 })
	for _, id := range []ident.TaskID{f.source, f.sink} {
		f.waitUntil("the log is trimmed", func() bool { return f.GetTaskStatus(id).RetainedBytes < 400_000 })
	}
}

func TestFullDisksBlockThePublisherAndDrain(t *testing.T) {
	t.Parallel()
	const diskBytes = 4 << 20
	for seed := range uint64(4) {
		f := startChainWithoutConsumer(t, seed, "handler: number, config: {state_bytes: 200000}")
		for _, host := range f.World.Hosts() {
			host.DiskCapacity = diskBytes
		}
		for errcode.Of(f.producer.LastError) != errcode.Backpressure {
			require.Less(t, len(f.published), 2000, "the publisher was never blocked")
			f.publish(5, 20_000)
			f.World.RunFor(100 * time.Millisecond)
		}
		f.World.RunFor(20 * time.Second)
		require.Contains(t, f.waitForState(f.sink, taskstatus.Blocked).Reason, "results have no consumer")
		for _, host := range f.World.Hosts() {
			require.LessOrEqual(t, host.Env().Store.Usage().LiveBytes, int64(diskBytes))
		}

		f.startConsumer()
		f.requireResults()
	}
}

// The checkpoints of many tasks and the repairs after two failures compete for the space that stalled logs leave.
func TestFullDisksDrainWithManyCheckpointsAndRepairs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			drainFullDisks(t, seed)
		})
	}
}

func drainFullDisks(t *testing.T, seed uint64) {
	const pipelineCount, messageCount = 16, 60
	f := startChainWithoutConsumer(t, seed, "handler: number")
	for _, host := range f.World.Hosts() {
		host.DiskCapacity = 10 << 20
	}
	var pipelines []*controlstate.Pipeline
	for index := range pipelineCount {
		pipeline, err := f.Submit(fmt.Sprintf(`{name: p%d, stages: [{name: a, handler: identity},
  {name: b, inputs: [a], handler: number, config: {state_bytes: 60000}},
  {name: c, inputs: [b], handler: number, config: {state_bytes: 250000}}]}`, index))
		require.NoError(t, err)
		pipelines = append(pipelines, pipeline)
	}
	f.World.RunFor(2 * time.Second)
	for _, pipeline := range pipelines {
		producer := f.NewProducer(ident.NewTaskID(pipeline.ID, 0, 0), "producer")
		for index := range time.Duration(messageCount) {
			f.World.After(index*100*time.Millisecond, func() { producer.Publish("key", make([]byte, 30_000)) })
		}
	}
	f.World.RunFor(8 * time.Second)
	require.Equal(t, taskstatus.Blocked, f.GetTaskStatus(ident.NewTaskID(pipelines[0].ID, 2, 0)).State)
	for _, host := range f.World.Hosts()[:2] {
		host.Crash()
		f.World.RunFor(5 * time.Second)
	}

	var consumers []*simulator.Consumer
	for _, pipeline := range pipelines {
		consumers = append(consumers, f.NewConsumer(ident.NewTaskID(pipeline.ID, 2, 0), gateway.OutputResults, "consumer"))
	}
	for index, consumer := range consumers {
		f.pipeline = pipelines[index]
		f.waitUntil("all results arrive", func() bool { return len(consumer.Results) == messageCount })
	}
}
