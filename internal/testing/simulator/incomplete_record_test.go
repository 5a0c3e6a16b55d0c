package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

func TestFragmentsOfAnIncompleteStepDoNotBlockItsRepetition(t *testing.T) {
	t.Parallel()
	const outputBytes = admissionDiskBytes * 4 / 10
	newTask := func(task.Config) (task.Task, error) {
		return task.Func(func(context task.Context, _ task.Message) error {
			context.Emit("", make([]byte, outputBytes))
			return nil
		}), nil
	}
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 3, Handlers: task.Registry{"expand": newTask}})
	require.NoError(t, err)
	c := submitWithoutConsumer(t, cluster, "name: chain\nstages:\n- {name: source, handler: identity}\n"+
		"- {name: middle, inputs: [source], handler: expand}\n- {name: sink, inputs: [middle], handler: identity}")
	c.startConsumer()
	c.setDiskCapacity(admissionDiskBytes)
	c.World.RunFor(3 * time.Second)
	owner, sentBytes := c.getOwner(ident.NewTaskID(c.pipeline.ID, 1, 0)), map[string]int{}
	c.World.Intercept = func(packet sim.Packet) bool {
		if packet.Service != platform.ServiceLog || len(packet.Payload) < 10_000 {
			return true
		}
		sentBytes[packet.To] += len(packet.Payload)
		return sentBytes[packet.To] < outputBytes*9/10
	}
	c.publishPayload("key", "expand")
	c.World.RunFor(3 * time.Second)
	require.Empty(t, c.consumer.Results)
	c.crashNodes(owner)
	c.World.RunFor(3 * time.Second)
	c.World.Intercept = nil
	c.startNodes(owner)
	c.waitForResults(1)
}
