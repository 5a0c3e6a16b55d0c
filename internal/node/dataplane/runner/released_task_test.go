package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// The task moves while the release of its previous owner waits for its proposal. That release then deletes the stage.
func TestNewOwnerOfAReleasedTaskAcceptsOnlyAConsumerThatIsInherited(t *testing.T) {
	t.Parallel()
	const stages = "name: chain\nstages:\n- {name: source, handler: identity}\n- {name: middle, inputs: [source], handler: identity}"
	f := startChainWithoutConsumer(t, 1, "handler: identity")
	isReleased := false
	f.OnEvent(func(_, event string) { isReleased = isReleased || event == "task released" })
	f.updatePipeline(stages)
	require.True(t, f.World.RunUntil(time.Minute, func() bool { return isReleased }))
	f.World.RunFor(300 * time.Millisecond)

	record := f.GetTask(f.sink)
	successor := f.Node(record.Standby)
	successor.Control.Propose(0, []controlstate.Operation{controlstate.Assign{Task: f.sink, Epoch: record.Epoch, Owner: successor.Env.Self}}, time.Second, nil)
	require.True(t, f.World.RunUntil(time.Second, func() bool { return f.GetTaskStatus(f.sink).Epoch > record.Epoch }))
	isAccepted := false
	subscription := successor.Gateway.ConsumeWithScope(f.sink, gateway.OutputResults, "offline", furrowv1.ConsumerScope_CONSUMER_SCOPE_STAGE,
		gateway.ConsumerHistory{}, nil, func([]gateway.Result, uint64, error) {})
	subscription.OnOpen = func(uint64) { isAccepted = true }
	require.True(t, f.World.RunUntil(time.Minute, func() bool { return f.GetPipeline(f.pipeline.ID).IsStageDeleted(f.sink.StageIndex()) }))
	subscription.Close()

	f.updatePipeline(formatChain("handler: identity"))
	f.World.RunFor(5 * time.Second)
	f.sink = f.findTask("sink")
	f.startConsumer()
	f.publish(1, 0)
	require.Len(t, f.takePayloads(0, 1), 1)
	missedCount := f.registerConsumer(f.sink, gateway.OutputResults, "offline")
	require.True(t, !isAccepted || missedCount == 0, "the accepted consumer has missed %d results", missedCount)
}
