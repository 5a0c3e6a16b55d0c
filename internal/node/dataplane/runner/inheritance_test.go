package runner_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/task"
)

// findTask returns the present task of a stage that receives the key of fixture.publish.
func (f *fixture) findTask(stageName string) ident.TaskID {
	recorded := f.GetPipeline(f.pipeline.ID).Spec
	stageIndex, _ := spec.FindStage(recorded, stageName)
	return ident.NewTaskID(f.pipeline.ID, stageIndex, task.SelectPartition("key", int(recorded.Stages[stageIndex].Parallelism)))
}

// registerConsumer subscribes without reading, and returns the number of messages that the consumer has missed.
func (f *fixture) registerConsumer(id ident.TaskID, output gateway.Output, name string) uint64 {
	var subscription *gateway.Subscription
	require.NoError(f.t, f.Await(func(done func(error)) {
		subscription = f.DrawActiveNode().Gateway.Consume(id, output, name, nil, func([]gateway.Result, uint64, error) {})
		subscription.OnOpen = func(uint64) { done(nil) }
	}))
	subscription.Close()
	return subscription.MissedCount()
}

func TestOfflineConsumerIsInheritedAcrossUpdates(t *testing.T) {
	t.Parallel()
	const sink, other = "\n- {name: sink, inputs: [middle], handler: identity", "\n- {name: other, inputs: [middle], handler: identity}"
	const second, third = sink + "}\n- {name: second, inputs: [sink], handler: identity", "}\n- {name: other, inputs: [second], handler: identity}"
	for name, updates := range map[string][]string{
		"subscribed before a commit": {sink + ", parallelism: 2}" + other},
		"added beside, then removed": {sink + "}" + other, other},
		"after an unplaced stage":    {second + ", constraints: {class: absent}}", second + third},
		"rescaled, then replaced":    {sink + ", parallelism: 3}", "", other},
	} {
		t.Run(name, func(t *testing.T) {
			f := startChain(t, 1, "handler: number")
			f.registerConsumer(f.sink, gateway.OutputResults, "offline")
			for _, stages := range updates {
				f.updatePipeline("name: chain\nstages:\n- {name: source, handler: identity}\n- {name: middle, inputs: [source], handler: number}" + stages)
			}
			f.getOwner(f.sink).Crash()
			f.sink = f.findTask("other")
			f.World.RunFor(500 * time.Millisecond)
			f.startConsumer()
			f.publish(5, 0)
			f.requireResults()
			require.Zero(t, f.registerConsumer(f.sink, gateway.OutputResults, "offline"))
			f.consumer = f.NewConsumer(f.sink, gateway.OutputResults, "offline")
			f.requireResults()
			f.World.RunFor(15 * time.Second)
			require.Equal(t, uint64(5), f.registerConsumer(f.sink, gateway.OutputResults, "late"), "the results are released in the end")
		})
	}
}

func TestStageThatGainsDeadLettersInheritsTheirConsumers(t *testing.T) {
	t.Parallel()
	f := startCustomChain(t, task.Stateless(func(task.Context, task.Message) error { return errors.New("refused") }), "handler: custom, on_failure: dead_letter")
	f.registerConsumer(f.middle, gateway.OutputDeadLetters, "offline")
	for _, settings := range []string{"", ", parallelism: 2", ", parallelism: 2, max_attempts: 1, on_failure: dead_letter"} {
		f.updatePipeline(formatChain("handler: custom" + settings))
		f.World.RunFor(5 * time.Second)
	}
	f.consumer = f.NewConsumer(f.findTask("middle"), gateway.OutputDeadLetters, "online")
	f.publish(1, 0)
	require.Equal(t, []string{"m1"}, f.takePayloads(0, 1))
	require.Zero(t, f.registerConsumer(f.findTask("middle"), gateway.OutputDeadLetters, "offline"))
}

func TestInheritanceDoesNotRestoreADeletedConsumer(t *testing.T) {
	t.Parallel()
	f := startChainWithoutConsumer(t, 1, "handler: number")
	f.registerConsumer(f.sink, gateway.OutputResults, "deleted")
	f.updatePipeline(formatChain("handler: number") + "\n- {name: last, inputs: [sink], handler: identity}")
	f.World.RunFor(200 * time.Millisecond)
	require.NoError(t, f.Await(func(done func(error)) {
		f.DrawActiveNode().Gateway.DeleteConsumer(f.findTask("last"), gateway.OutputResults, "deleted", 0, done)
	}))
	f.World.RunFor(10 * time.Second)
	require.Empty(t, f.GetTaskStatus(f.findTask("last")).Consumers)
}

func TestLateConsumerIsToldOfTheResultsOfDeletedTasks(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number")
	f.publish(10, 0)
	f.requireResults()
	chain := formatChain("handler: number")
	f.updatePipeline(chain[:len(chain)-1] + ", parallelism: 2}")
	f.waitUntil("the old task is deleted", func() bool { return f.GetTask(f.sink) == nil })
	for consumer, expected := range map[string]uint64{"consumer": 0, "late": 10} {
		var missedCount uint64
		for partition := range 2 {
			missedCount += f.registerConsumer(ident.NewTaskID(f.pipeline.ID, 3, partition), gateway.OutputResults, consumer)
		}
		require.Equal(t, expected, missedCount, consumer)
	}
}

func TestUnplacedStageDelaysNoOtherInheritance(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number, on_failure: dead_letter")
	chain := formatChain("handler: number, on_failure: dead_letter")
	const vehicle = "\n- {name: vehicle, handler: identity, constraints: {class: absent}, on_failure: dead_letter}"
	f.updatePipeline(chain + vehicle)
	f.updatePipeline(chain[:len(chain)-1] + ", parallelism: 2}" + vehicle + "\n- {name: other, inputs: [middle], handler: identity}")
	f.waitUntil("the old task is deleted", func() bool { return f.GetTask(f.sink) == nil })
	f.publish(5, 0)
	for _, stageName := range []string{"sink", "other"} {
		f.sink = f.findTask(stageName)
		f.startConsumer()
		f.requireResults()
		f.World.RunFor(5 * time.Second)
		require.Equal(t, uint64(5), f.registerConsumer(f.sink, gateway.OutputResults, "late"), "stage %s has released its results", stageName)
	}
}

// updateWithoutStandby updates the pipeline, and returns the sink's standby, which receives no control messages.
func (f *fixture) updateWithoutStandby(revision uint64, pipelineFile string) *node.Node {
	t := f.t
	owner := f.Node(f.GetTask(f.sink).Owner.Name)
	stale := f.Node(f.GetTask(f.sink).Standby)
	f.World.Intercept = func(packet sim.Packet) bool {
		isControl := packet.Service == platform.ServiceConsensus || packet.Service == platform.ServiceControl || packet.Service == platform.ServiceRelay
		return packet.To != stale.Env.Self.Name || !isControl
	}
	file, err := spec.Parse([]byte(pipelineFile))
	require.NoError(t, err)
	require.NoError(t, f.Execute(owner, controlstate.UpdatePipeline{ID: f.pipeline.ID, Revision: revision, Spec: file.Pipeline}))
	f.World.RunFor(3 * time.Second)
	return stale
}

func (f *fixture) subscribeOnNode(target *node.Node, consumer string) error {
	return f.Await(func(done func(error)) {
		target.Gateway.Consume(f.sink, gateway.OutputResults, consumer, nil, func(_ []gateway.Result, _ uint64, err error) { done(err) })
	})
}

func TestNodeThatMissedAnUpdateRegistersNoNewConsumer(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number")
	stale := f.updateWithoutStandby(1, formatChain("handler: number")+"\n- {name: last, inputs: [sink], handler: identity}")
	require.NoError(t, f.subscribeOnNode(stale, "consumer"))
	require.ErrorContains(t, f.subscribeOnNode(stale, "new"), "needs a node that has revision 2")
}

func TestOwnerThatMissedAnUpdateRegistersNoNewConsumer(t *testing.T) {
	t.Parallel()
	f := startChainWithoutConsumer(t, 1, "handler: number")
	f.registerConsumer(f.sink, gateway.OutputResults, "consumer")
	f.publish(1, 0)
	f.World.RunFor(time.Second)
	f.updatePipeline(strings.ReplaceAll(formatChain("handler: number"), "sink", "other"))
	f.World.RunFor(10 * time.Second)
	stale := f.updateWithoutStandby(2, formatChain("handler: number"))
	f.World.Intercept = func(packet sim.Packet) bool { // Without a quorum, the standby takes over by itself.
		return packet.Service != platform.ServiceConsensus && packet.Service != platform.ServiceControl && packet.Service != platform.ServiceRelay
	}
	f.getOwner(f.sink).Crash()
	f.World.RunFor(20 * time.Second)
	require.NoError(t, f.subscribeOnNode(stale, "consumer"))
	require.ErrorContains(t, f.subscribeOnNode(stale, "new"), "needs a node that has revision 3")
}

func TestConsumerThatSubscribesBeforeItsInheritanceHasMissedNothing(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number")
	f.publish(10, 0)
	f.requireResults()
	chain := formatChain("handler: number")
	f.updatePipeline(chain[:len(chain)-1] + ", parallelism: 2}")
	f.waitUntil("the old task is deleted", func() bool { return f.GetTask(f.sink) == nil })
	f.updatePipeline(chain)
	f.World.RunFor(300 * time.Millisecond)
	require.Zero(t, f.registerConsumer(f.findTask("sink"), gateway.OutputResults, "consumer"))
	f.registerConsumer(f.findTask("sink"), gateway.OutputResults, "new")
	f.World.RunFor(10 * time.Second)
	for consumer, expected := range map[string]uint64{"consumer": 0, "new": 10} {
		require.Equal(t, expected, f.registerConsumer(f.findTask("sink"), gateway.OutputResults, consumer), consumer)
	}
}
