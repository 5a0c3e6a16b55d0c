package runner_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/runner"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/task"
)

const hotStage = "handler: number, config: {state_bytes: 200000}"

func (f *fixture) waitUntilStandbyIsReady() {
	f.waitUntil("the standby is ready", func() bool { return f.Node(f.GetTask(f.middle).Standby).Runner.IsStandbyReady(f.middle) })
}

func startHotChain(t *testing.T) *fixture {
	f := startChain(t, 1, hotStage)
	f.publish(60, 4000)
	f.requireResults()
	f.waitUntilStandbyIsReady()
	return f
}

// countEvents returns the number of each event that any node logs from now on.
func (f *fixture) countEvents() map[string]int {
	counts := map[string]int{}
	f.OnEvent(func(_, message string) { counts[message]++ })
	return counts
}

func TestHotStandbyReplaysEachStepOnceAcrossCheckpointsAndTheTakeover(t *testing.T) {
	f := startHotChain(t)
	f.replayCount, f.snapshotCount = 0, 0
	f.publish(500, 4000)
	f.requireResults() // The replay has emitted no output.
	require.Greater(t, f.snapshotCount, 4)
	require.Greater(t, f.replayCount, 480)

	epoch := f.GetTask(f.middle).Epoch
	f.getOwner(f.middle).Crash()
	f.waitUntil("the task has moved", func() bool { return f.GetTaskStatus(f.middle).Epoch > epoch })
	f.waitForState(f.middle, runner.StateRunning)
	require.Equal(t, 500, f.replayCount)
	f.publish(1, 0)
	f.requireResults()

	f.failOver(f.middle)
	f.publish(1, 0)
	f.requireResults()
}

func TestHotStandbyWhoseInputsWereTrimmedTakesOverFromTheCheckpoint(t *testing.T) {
	f := startHotChain(t)
	record := f.GetTask(f.middle)
	f.interceptEnvelopes(func(packet sim.Packet, envelope *proxypb.Envelope) bool {
		return envelope.GetDelivery() == nil || packet.To != record.Standby || f.GetTask(f.middle).Epoch > record.Epoch
	})
	f.replayCount = 0
	f.publish(500, 4000)
	require.Less(t, f.replayCount, 20)
	f.failOver(f.middle)
	f.publish(1, 0)
	f.requireResults()
	require.Less(t, f.replayCount, 300)
}

func TestFailedHotReplayResumesFromTheNextCheckpoint(t *testing.T) {
	f := startHotChain(t)
	events := f.countEvents()
	f.onProcess = func(ctx task.Context, _ task.Config, _ task.Message) error {
		if ctx.IsReplay() && events["standby replay stopped"] == 0 {
			return errors.New("out of memory")
		}
		return nil
	}
	f.publish(500, 4000)
	f.requireResults()
	require.Equal(t, 1, events["standby replay stopped"])
	require.Equal(t, 1, events["standby is hot"])
}

func TestOnlyANewStandbyWithoutTheLogStartsFromAFreshSnapshot(t *testing.T) {
	for _, hasLog := range []bool{false, true} {
		f := startHotChain(t)
		f.publish(60, 4000)
		f.requireResults()
		f.snapshotCount = 0
		lost := f.GetTask(f.middle).Standby
		f.World.Host(lost).Crash()
		f.waitUntil("the owner knows the new standby", func() bool {
			record, _ := f.Node(f.GetTask(f.middle).Owner.Name).Control.State().Task(f.middle)
			return record.Standby != lost
		})
		if hasLog {
			f.World.RunFor(5 * time.Second)
		}
		f.publish(1, 0)
		f.requireResults()
		require.Equal(t, hasLog, f.snapshotCount == 0)
		f.waitUntilStandbyIsReady()
	}
}
