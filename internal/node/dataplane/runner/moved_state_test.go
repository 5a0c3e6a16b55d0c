package runner_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// startCustomChain runs factory as the handler "custom".
func startCustomChain(t *testing.T, factory task.Factory, middleSettings string) *fixture {
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 5, Handlers: task.Registry{"custom": factory}})
	require.NoError(t, err)
	f := &fixture{Cluster: cluster, t: t}
	f.submitChain(middleSettings)
	f.startConsumer()
	return f
}

func (f *fixture) updatePipeline(pipelineFile string) {
	file, err := spec.Parse([]byte(pipelineFile))
	require.NoError(f.t, err)
	f.execute(controlstate.UpdatePipeline{ID: f.pipeline.ID, Revision: f.GetPipeline(f.pipeline.ID).Revision, Spec: file.Pipeline})
}

// takePayloads returns all results after the first skippedCount, once there are at least count of them.
func (f *fixture) takePayloads(skippedCount, count int) []string {
	f.t.Helper()
	f.waitUntil("the results arrive", func() bool { return len(f.consumer.Results) >= skippedCount+count })
	f.World.RunFor(3 * time.Second)
	return f.consumer.ListPayloads()[skippedCount:]
}

func TestRescaleKeepsTheKeylessStateOfEachPartition(t *testing.T) {
	t.Parallel()
	f := startCustomChain(t, task.KeyedEntries(func(ctx task.Context, entries task.Entries, message task.Message) error {
		value, _ := entries.Get("value")
		value = slices.Concat(value, message.Payload)
		entries.Put("value", value)
		ctx.Emit("", value)
		return nil
	}), "handler: custom, parallelism: 4")
	f.setPaused(true)
	for partition, id := range simulator.ListTasks(f.pipeline, 1) { // The state that a start step leaves.
		f.middle = id
		require.NoError(t, f.writePages(1, 0, &furrowv1.StatePage{
			Entries: []*furrowv1.StateEntry{{Name: []byte("value"), Value: fmt.Append(nil, partition, "/4")}},
			Timers:  []*furrowv1.StateTimer{{Key: []byte{}, Name: []byte("report"), RemainingMs: 60_000}},
			IsLast:  true,
		}))
	}
	f.setPaused(false)
	value := fmt.Sprint(task.SelectPartition("", 4), "/4")
	for index, parallelisms := range [][]int{{3}, {1, 4}, {2}} {
		for _, parallelism := range parallelisms {
			f.updatePipeline(formatChain(fmt.Sprint("handler: custom, parallelism: ", parallelism)))
		}
		f.producer.Publish("", []byte("+"))
		value += "+"
		require.Equal(t, []string{value}, f.takePayloads(index, 1))
	}
	f.World.RunFor(time.Minute)
	require.ElementsMatch(t, []string{"0/4", "1/4+++", "2/4", "3/4"}, f.takePayloads(3, 4))
}

func TestRescaleKeepsEquallyNamedTimersUntilTheyAreCanceled(t *testing.T) {
	t.Parallel()
	f := startCustomChain(t, task.Stateless(func(ctx task.Context, message task.Message) error {
		switch string(message.Payload) {
		case "set":
			ctx.SetTimer("flush", 30*time.Second)
			ctx.SetTimer("canceled", 30*time.Second)
		case "cancel":
			ctx.CancelTimer("canceled")
		default:
			ctx.Emit("", []byte(message.Key+message.Timer))
		}
		return nil
	}), "handler: custom, parallelism: 4")
	for index := range 20 {
		f.producer.Publish(fmt.Sprint("k", index), []byte("set"))
	}
	for _, parallelism := range []int{5, 1} {
		f.World.RunFor(2 * time.Second)
		f.updatePipeline(formatChain(fmt.Sprint("handler: custom, parallelism: ", parallelism)))
	}
	f.World.RunFor(3 * time.Second)
	f.failOver(simulator.ListTasks(f.GetPipeline(f.pipeline.ID), 4)...)
	f.producer.Publish("", []byte("cancel"))
	require.Equal(t, slices.Repeat([]string{"flush"}, 4), f.takePayloads(0, 1))
}

func TestNewTaskRunsNoTimerBeforeAllMovedState(t *testing.T) {
	t.Parallel()
	const timerCount = 300 // More than one record holds.
	f := startCustomChain(t, task.KeyedEntries(func(ctx task.Context, _ task.Entries, message task.Message) error {
		ctx.Emit("", append([]byte(message.Timer), message.Payload...))
		for index := range timerCount {
			if message.Timer == "" {
				ctx.SetTimer("close", 5*time.Second)
				ctx.SetTimer("late"+strconv.Itoa(index), 6*time.Second)
			} else {
				ctx.CancelTimer("late" + strconv.Itoa(index))
			}
		}
		return nil
	}), "handler: custom")
	f.producer.Publish("key", []byte("open"))
	f.World.RunFor(time.Second)
	f.setPaused(true)
	f.World.RunFor(20 * time.Second)
	f.updateChain(1, "handler: custom, parallelism: 2")
	f.setPaused(false)
	require.Equal(t, []string{"open", "close"}, f.takePayloads(0, 2))
}

func TestOverdueTimersKeepTheirOrderInAnImportAndARescale(t *testing.T) {
	t.Parallel()
	for _, isImport := range []bool{false, true} {
		f := startCustomChain(t, task.KeyedEntries(func(ctx task.Context, _ task.Entries, message task.Message) error {
			if message.Timer == "" {
				ctx.SetTimer("open", 3*time.Second)
				ctx.SetTimer("close", 5*time.Second)
			} else {
				ctx.Emit("", []byte(message.Timer))
			}
			return nil
		}), "handler: custom")
		f.producer.Publish("key", nil)
		f.World.RunFor(time.Second)
		f.setPaused(true)
		f.World.RunFor(20 * time.Second)
		if isImport {
			pages := f.exportState(func() {})
			f.recreatePaused("handler: custom")
			require.NoError(t, f.writePages(1, 0, pages...))
		} else {
			f.updateChain(1, "handler: custom, parallelism: 2")
		}
		f.setPaused(false)
		require.Equal(t, []string{"open", "close"}, f.takePayloads(0, 2), "isImport=%t", isImport)
	}
}
