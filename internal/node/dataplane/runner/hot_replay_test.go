package runner_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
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
	t.Parallel()
	f := startHotChain(t)
	f.replayCount, f.snapshotCount = 0, 0
	f.publish(500, 4000)
	f.requireResults() // The replay has emitted no output.
	require.Greater(t, f.snapshotCount, 4)
	require.Greater(t, f.replayCount, 480)

	epoch := f.GetTask(f.middle).Epoch
	f.getOwner(f.middle).Crash()
	f.waitUntil("the task has moved", func() bool { return f.GetTaskStatus(f.middle).Epoch > epoch })
	f.waitForState(f.middle, taskstatus.Running)
	require.Equal(t, 500, f.replayCount)
	f.publish(1, 0)
	f.requireResults()

	f.failOver(f.middle)
	f.publish(1, 0)
	f.requireResults()
}

func TestHotStandbyWhoseInputsWereTrimmedTakesOverFromTheCheckpoint(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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

// startSlowChain gives the middle stage stateBytes and delays, on links of 20 Mbit/s.
func startSlowChain(t *testing.T, stateBytes int, delays simulator.TaskDelays) *fixture {
	link := simulator.RadioLink
	link.BytesPerSecond = 2_500_000
	f := startFixture(t, simulator.Options{
		Seed: 1, NodeCount: 9, Link: link,
		WrapLauncher: simulator.DelayTasks(func(_ string, stage *furrowv1.StageSpec) simulator.TaskDelays {
			if stage.Name != "middle" {
				return simulator.TaskDelays{}
			}
			return delays
		}),
	}, fmt.Sprintf("handler: number, config: {state_bytes: %d}", stateBytes))
	f.startConsumer()
	return f
}

func (f *fixture) publishUntil(description string, paddingBytes int, condition func() bool) {
	f.t.Helper()
	for deadline := f.World.Now() + 30*time.Second; !condition(); f.publish(1, paddingBytes) {
		require.Less(f.t, f.World.Now(), deadline, "timeout until "+description)
	}
}

func TestStandbyWhoseLaunchOutlastsACheckpointIntervalBecomesHot(t *testing.T) {
	t.Parallel()
	f := startSlowChain(t, 200_000, simulator.TaskDelays{StartupTime: 6 * time.Second})
	events := f.countEvents()
	f.publishUntil("the standby is hot", 4000, func() bool { return events["standby is hot"] > 0 })
	f.requireResults()
}

func TestStandbyIsNotHotBeforeItHasReplayedTheStepsOfItsCatchUp(t *testing.T) {
	t.Parallel()
	f := startSlowChain(t, 8<<20, simulator.TaskDelays{StepTime: 5 * time.Millisecond})
	f.publish(40, 4000)
	f.publish(500, 0)
	f.waitUntilStandbyIsReady()
	f.World.RunFor(10 * time.Second)

	events := f.countEvents()
	f.replayCount = 0
	f.World.Host(f.GetTask(f.middle).Standby).Crash()
	f.publishUntil("the next standby is hot", 0, func() bool { return events["standby is hot"] > 0 })
	require.InDelta(t, len(f.published), f.replayCount, 100)
}

// The failover ends a checkpoint that is in progress. That must not postpone the next one, or each standby would have more
// to replay than the last.
func TestNewStandbyOfALongReplayGetsAFreshSnapshotInsteadOfARepair(t *testing.T) {
	t.Parallel()
	const stateBytes = 4 << 20
	f := startSlowChain(t, stateBytes, simulator.TaskDelays{StepTime: 5 * time.Millisecond})
	f.publish(40, 4000)
	f.waitUntil("the first checkpoint starts", func() bool { return f.snapshotCount > 0 }) // The standby cannot be hot before it.
	f.waitUntilStandbyIsReady()
	f.snapshotCount = 0
	f.publishUntil("a periodic checkpoint starts", 0, func() bool { return f.snapshotCount > 0 })
	f.publish(50, 0)

	events, faultTime := f.countEvents(), f.World.Now()
	repairBytes := 0
	f.World.Intercept = func(packet sim.Packet) bool {
		if packet.Class == platform.ClassBulk {
			repairBytes += len(packet.Payload)
		}
		return true
	}
	f.getOwner(f.middle).Crash()
	f.publishUntil("the log is repaired", 0, func() bool {
		status := f.GetTaskStatus(f.middle)
		return events["hot standby promoted"] > 0 && status.State == taskstatus.Running && !status.IsUnderReplicated && events["standby is hot"] > 0
	})
	require.Less(t, f.World.Now()-faultTime, 9*time.Second)
	require.Less(t, f.GetTaskStatus(f.middle).RetainedBytes, int64(stateBytes+256<<10), "the log retains the previous checkpoint")
	require.Less(t, repairBytes, stateBytes/8)
	f.requireResults()
}

func (f *fixture) setSyncDelay(delay time.Duration) {
	for _, host := range f.World.Hosts() {
		host.SyncDelay = delay
	}
}

func TestStandbyIsColdWhileItsTaskHasABacklog(t *testing.T) {
	t.Parallel()
	f := startHotChain(t)
	events := f.countEvents()
	f.setSyncDelay(300 * time.Millisecond)
	f.publish(1000, 16_000)
	f.waitUntil("the standby yields", func() bool { return events["standby yields to an overloaded owner"] == 1 })
	f.replayCount = 0
	f.World.RunFor(3 * time.Second)
	require.Zero(t, f.replayCount)

	f.setSyncDelay(time.Millisecond)
	f.requireResults()
	f.waitUntil("the standby is hot again", func() bool { return events["standby is hot"] > 0 })
	f.failOver(f.middle)
	f.publish(1, 0)
	f.requireResults()
}
