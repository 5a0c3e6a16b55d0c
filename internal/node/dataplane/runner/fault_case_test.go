package runner_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/task"
)

// hotStateBytes makes a standby replay continuously. With coldStateBytes, the replay starts after a failover.
const coldStateBytes, hotStateBytes = 100_000, 300_000

func forEachStandbyKind(t *testing.T, test func(t *testing.T, stateBytes int)) {
	t.Run("cold standby", func(t *testing.T) { test(t, coldStateBytes) })
	t.Run("hot standby", func(t *testing.T) { test(t, hotStateBytes) })
}

func TestFaultCase10ConsumerDiesAfterCatchingUp(t *testing.T) {
	t.Parallel()
	forEachStandbyKind(t, requireReplayAfterCatchUp)
}

func requireReplayAfterCatchUp(t *testing.T, stateBytes int) {
	f := startChain(t, 10, fmt.Sprintf("handler: number, config: {state_bytes: %d}", stateBytes))
	f.publish(40, 4000)
	f.requireResults()
	require.Equal(t, 1, f.snapshotCount)

	f.interceptEnvelopes(func(_ sim.Packet, envelope *proxypb.Envelope) bool {
		return envelope.Task != uint64(f.source) || envelope.GetDelivery() == nil
	})
	f.publish(100, min(4000, stateBytes/40)) // Enough for a checkpoint of the source, but not of the middle stage.
	f.World.RunFor(10 * time.Second)
	require.Len(t, f.consumer.Results, 40)
	f.World.Intercept = nil
	f.requireResults()
	f.World.RunFor(10 * time.Second) // The source checkpoints, and receives acknowledgements for all its deliveries.
	require.Equal(t, 1, f.snapshotCount)

	f.failOver(f.middle)
	f.publish(5, 0)
	f.requireResults()
	require.GreaterOrEqual(t, f.replayCount, 100)
}

// rawMessage resends a recorded payload.
type rawMessage []byte

func (m rawMessage) SizeVT() int                                       { return len(m) }
func (m rawMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, m), nil }

func TestFaultCase13OldMessagesHaveNoEffect(t *testing.T) {
	t.Parallel()
	f := startChain(t, 13, "handler: number")
	var recorded []sim.Packet
	f.World.Intercept = func(packet sim.Packet) bool {
		if slices.Contains([]platform.Service{platform.ServiceLog, platform.ServiceDelivery, platform.ServiceGateway}, packet.Service) {
			recorded = append(recorded, packet)
		}
		return true
	}
	f.publish(100, 4000)
	f.requireResults()
	f.World.Intercept = nil
	publishAmongOldMessages := func() {
		for chunk := range slices.Chunk(recorded, len(recorded)/50) {
			for _, packet := range chunk {
				f.World.Host(packet.From.Name).Env().Network.Send(packet.To, packet.Service, packet.Class, rawMessage(packet.Payload))
			}
			f.publish(1, 1000)
		}
		f.requireResults()
	}

	// A paused owner keeps its incarnation, so its old messages are authentic.
	owner, epoch := f.getOwner(f.middle), f.GetTask(f.middle).Epoch
	owner.Pause()
	f.waitUntil("the task has moved", func() bool { return f.GetTaskStatus(f.middle).Epoch > epoch })
	owner.Resume()
	publishAmongOldMessages()
	require.NoError(t, f.WaitUntilHealthy())
	f.failOver(f.middle) // Needs the inputs that an old release must not have trimmed.
	f.publish(1, 0)
	f.requireResults()

	f.execute(controlstate.DeletePipeline{ID: f.pipeline.ID})
	f.submitChain("handler: number")
	f.startConsumer()
	publishAmongOldMessages()
}

func TestFaultCase14PublishIsRetriedAfterBothSidesMove(t *testing.T) {
	t.Parallel()
	f := startChain(t, 14, "handler: number")
	f.publish(5, 0)
	f.requireResults()

	var gatewayName string
	f.interceptEnvelopes(func(packet sim.Packet, envelope *proxypb.Envelope) bool {
		isAcknowledgement := envelope.Task == uint64(f.source) && envelope.GetReply() != nil
		if isAcknowledgement {
			gatewayName = packet.To
		}
		return !isAcknowledgement
	})
	f.publish(5, 0)
	f.waitUntil("the messages are delivered", func() bool { return len(f.consumer.Results) == 10 })
	f.World.Host(gatewayName).Crash()
	f.failOver(f.source)
	require.Equal(t, 5, f.producer.PendingCount())

	f.World.Intercept = nil
	f.publish(5, 0)
	f.requireResults()
}

func TestFaultCase15TaskIsInterruptedDuringReplay(t *testing.T) {
	t.Parallel()
	forEachStandbyKind(t, requireRecoveryFromInterruptedReplays)
}

func requireRecoveryFromInterruptedReplays(t *testing.T, stateBytes int) {
	f := startChain(t, 15, fmt.Sprintf("handler: number, config: {state_bytes: %d}", stateBytes))
	f.publish(150, 4000)
	f.requireResults()

	for round := range 4 {
		isInterrupted := false
		f.onProcess = func(ctx task.Context, _ task.Config, _ task.Message) error {
			if ctx.IsReplay() && !isInterrupted {
				isInterrupted = true
				owner := f.getOwner(f.middle)
				if round%2 == 0 {
					f.World.After(0, owner.Crash)
				} else {
					f.Node(owner.Name).Control.Propose(0, []controlstate.Operation{controlstate.Drain{Member: owner.Env().Self}}, time.Second, nil)
					f.World.After(3*time.Second, owner.Crash)
				}
				f.World.After(4*time.Second, owner.Start)
			}
			return nil
		}
		epoch := f.GetTask(f.middle).Epoch
		f.failOver(f.middle)
		f.publish(3, 0)
		f.requireResults()
		require.NoError(t, f.WaitUntilHealthy())
		require.GreaterOrEqual(t, f.GetTask(f.middle).Epoch, epoch+2, "round %d", round)
	}
}

func TestFaultCase18AttemptCountSurvivesMigration(t *testing.T) {
	t.Parallel()
	f := startChain(t, 18, "handler: number, max_attempts: 6")
	var attemptedIDs []string
	f.onProcess = func(_ task.Context, config task.Config, message task.Message) error {
		if string(message.Payload) == "m3" && config.Settings["is_fixed"] == "" {
			attemptedIDs = append(attemptedIDs, message.ID)
			panic("unreadable image")
		}
		return nil
	}
	f.publish(5, 0)
	f.waitUntil("the fourth attempt", func() bool { return len(attemptedIDs) == 4 })
	f.World.RunFor(400 * time.Millisecond) // Half of the backoff.
	f.failOver(f.middle)

	status := f.waitForState(f.middle, taskstatus.Failed)
	require.Contains(t, status.Reason, attemptedIDs[0])
	require.Contains(t, status.Reason, "unreadable image")
	f.failOver(f.middle)
	require.Equal(t, status.Reason, f.waitForState(f.middle, taskstatus.Failed).Reason)
	require.Equal(t, slices.Repeat(attemptedIDs[:1], 6), attemptedIDs)
	require.Len(t, f.consumer.Results, 2)

	f.updateChain(1, "handler: number, config: {is_fixed: yes}")
	f.requireResults()
}
