package runner_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/task"
)

// After the assignment, one round commits the input upstream, and another the first output.
func TestFirstOutputCommitsWithinTwoRoundsOfTheAssignment(t *testing.T) {
	t.Parallel()
	var durations []time.Duration
	for seed := range uint64(9) {
		f := startChain(t, seed, "handler: number, config: {state_bytes: 250000}")
		f.publish(120, 4000)
		f.requireResults()

		eventTimes := map[string]time.Duration{}
		standby := f.GetTask(f.middle).Standby
		f.OnEvent(func(host, message string) {
			if host == standby && eventTimes[message] == 0 {
				eventTimes[message] = f.World.Now()
			}
		})
		f.getOwner(f.middle).Crash()
		f.publish(1, 4000)
		f.requireResults()
		require.Contains(t, eventTimes, "first output committed")
		durations = append(durations, eventTimes["first output committed"]-eventTimes["task acquired"])
	}
	slices.Sort(durations)
	t.Log("virtual time from assignment to first committed output:", durations)
	require.Less(t, durations[len(durations)/2], 150*time.Millisecond)
}

func TestReplayNeedsNoDeliveryAfterTheVerdict(t *testing.T) {
	t.Parallel()
	// The smaller state is prefetched at the suspicion, and the larger one is replayed continuously.
	for _, stateBytes := range []int{100_000, 2_000_000} {
		f := startChain(t, 1, fmt.Sprintf("handler: number, standby: true, config: {state_bytes: %d}", stateBytes))
		f.publish(40, 4000)
		f.publish(100, stateBytes/60)
		f.requireResults()
		f.World.RunFor(10 * time.Second)
		isHot, hasVerdict := stateBytes > 1<<20, false
		f.OnEvent(func(_, message string) { hasVerdict = hasVerdict || message == "node failed" })
		require.Equal(t, isHot, f.replayCount > 0)

		f.interceptEnvelopes(func(_ sim.Packet, envelope *proxypb.Envelope) bool {
			return envelope.GetDelivery() == nil || !hasVerdict
		})
		f.onProcess = func(ctx task.Context, _ task.Config, _ task.Message) error {
			require.True(t, isHot && ctx.IsReplay() || hasVerdict, "task code ran before the verdict")
			return nil
		}
		f.failOver(f.middle)
		f.waitForState(f.middle, taskstatus.Running)
		require.GreaterOrEqual(t, f.replayCount, 100)

		f.World.Intercept = nil
		f.publish(1, 0)
		f.requireResults()
	}
}

// rollBackReplicas runs action, and then restarts all replicas of a task with the disks that they had before it.
// No disk mark arrives meanwhile, so only the task's clients can expose the rollback.
func (f *fixture) rollBackReplicas(id ident.TaskID, action func()) {
	replicas := f.GetTaskStatus(id).Replicas
	var images []sim.DiskImage
	for _, name := range replicas {
		images = append(images, f.World.Host(name).CopyDisk())
	}
	f.World.Intercept = func(packet sim.Packet) bool { return packet.Service != platform.ServiceDiskMark }
	action()
	f.World.Intercept = nil
	require.ElementsMatch(f.t, replicas, f.GetTaskStatus(id).Replicas)
	for index, name := range replicas {
		f.World.Host(name).RestoreDisk(images[index])
		f.World.Host(name).Start()
	}
}

// findGatewayOutside returns the gateway of a node that is no replica of the task.
func (f *fixture) findGatewayOutside(id ident.TaskID) *gateway.Gateway {
	for _, candidate := range f.ListActiveNodes() {
		if !slices.Contains(f.GetTaskStatus(id).Replicas, candidate.Env.Self.Name) {
			return candidate.Gateway
		}
	}
	return nil
}

func TestProducerExposesLostEntries(t *testing.T) {
	t.Parallel()
	f := startChain(t, 2, "handler: number")
	// The task has no downstream task, which would expose the loss first if it restarted with the replicas.
	pipeline, err := f.Submit("{name: single, stages: [{name: source, handler: identity}]}")
	require.NoError(t, err)
	id := ident.NewTaskID(pipeline.ID, 0, 0)
	f.World.RunFor(10 * time.Second)
	survivor := f.findGatewayOutside(id)
	publish := func(sequence uint64) error {
		return f.Await(func(done func(error)) {
			survivor.Publish(id, "p", sequence, nil, []gateway.Message{{}},
				func(_ gateway.ProducerPosition, err error) { done(err) })
		})
	}
	require.NoError(t, publish(1))
	f.rollBackReplicas(id, func() { require.NoError(t, publish(2)) })
	require.NoError(t, f.WaitUntilHealthy())
	require.Equal(t, errcode.DataUnavailable, errcode.Of(publish(3)))
	require.Contains(t, f.waitForState(id, taskstatus.DataUnavailable).Reason, "acknowledged sequence 2")
}

func TestSubscriberExposesReplacedEntries(t *testing.T) {
	t.Parallel()
	f := startChainWithoutConsumer(t, 3, "handler: number")
	f.World.RunFor(10 * time.Second)
	var received []gateway.Result
	var lastError error
	f.findGatewayOutside(f.sink).Consume(f.sink, gateway.OutputResults, "c", nil, func(results []gateway.Result, _ uint64, err error) {
		received, lastError = append(received, results...), err
	})
	f.World.RunFor(time.Second)
	f.rollBackReplicas(f.sink, func() {
		f.publish(3, 0)
		f.waitUntil("the results arrive", func() bool { return len(received) == 3 })
	})
	f.publish(10, 0)
	f.waitUntil("the subscription fails", func() bool { return lastError != nil })
	require.Equal(t, errcode.DataUnavailable, errcode.Of(lastError))
	require.Len(t, received, 3)
	f.waitForState(f.sink, taskstatus.DataUnavailable)
}

func TestFleetRestartKeepsRolesAndReplaysLocalInputs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) { // The seed decides whether the subscription precedes the adoption of the upstream log.
		require.Zero(t, countPayloadBytesOfReplayAfterRestart(t, seed), "seed %d", seed)
	}
}

func countPayloadBytesOfReplayAfterRestart(t *testing.T, seed uint64) (payloadBytes int) {
	f := startChain(t, seed, "handler: number, config: {state_bytes: 100000}")
	f.publish(90, 4000)
	f.requireResults()
	owner, previousReplayCount := f.getOwner(f.middle).Name, f.replayCount
	standby := f.GetTask(f.middle).Standby
	for _, host := range f.World.Hosts() {
		host.Crash()
	}
	f.interceptEnvelopes(func(packet sim.Packet, envelope *proxypb.Envelope) bool {
		for _, part := range envelope.GetDelivery().GetParts() {
			if packet.To == owner && packet.Service == platform.ServiceDelivery {
				payloadBytes += len(part.Payload)
			}
		}
		return true
	})
	for _, host := range f.World.Hosts() {
		host.Start()
	}
	f.waitUntil("the inputs are replayed", func() bool { return f.replayCount > previousReplayCount })
	f.waitForState(f.middle, taskstatus.Running)
	require.Equal(t, owner, f.getOwner(f.middle).Name)
	require.Equal(t, standby, f.GetTask(f.middle).Standby)
	return payloadBytes
}

func TestMoveWaitsUntilTheTargetHasTheState(t *testing.T) {
	t.Parallel()
	for _, stateBytes := range []int{0, 8 << 20} {
		f := startChain(t, 1, fmt.Sprintf("handler: number, config: {state_bytes: %d}", stateBytes))
		f.publish(stateBytes>>17, 100_000)
		f.requireResults()
		f.World.RunFor(20 * time.Second)
		f.World.Link.BytesPerSecond = 1 << 20
		record, target := f.GetTask(f.middle), f.DrawActiveNode()
		for slices.Contains(f.GetTaskStatus(f.middle).Replicas, target.Env.Self.Name) {
			target = f.DrawActiveNode()
		}

		target.Scheduler.Move(f.middle, target.Env.Self.Name, time.Minute, func(err error) { require.NoError(t, err) })
		copyTime := 3*time.Second + time.Duration(stateBytes>>20)*5*time.Second
		require.True(t, f.World.RunUntil(copyTime, func() bool { return f.GetTask(f.middle).Epoch > record.Epoch }))
		f.publish(1, 0)
		require.True(t, f.World.RunUntil(time.Second, func() bool { return len(f.consumer.Results) == len(f.published) }), stateBytes)
		f.requireResults()
	}
}

// In most seeds the overload also costs the owner its task. Every run must repair in time, and three under that owner.
func TestOverloadThatHasEndedDoesNotPostponeARepair(t *testing.T) {
	t.Parallel()
	for seed, keptOwnerCount := uint64(1), 0; keptOwnerCount < 3; seed++ {
		require.Less(t, seed, uint64(60), "the overloaded owner kept its task in only %d runs", keptOwnerCount)
		if requireRepairAfterOverload(t, seed, false) {
			keptOwnerCount++
		}
	}
}

func TestHandoverOfAnOverloadedOwnerDoesNotPostponeARepair(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		requireRepairAfterOverload(t, seed, true)
	}
}

func requireRepairAfterOverload(t *testing.T, seed uint64, isDegradationReported bool) (isOverloadedOwnerKept bool) {
	f := startChain(t, seed, "handler: number")
	f.publish(100, 4000)
	f.requireResults()
	f.World.RunFor(10 * time.Second)
	owner, follower := f.getOwner(f.middle), f.GetTaskStatus(f.middle).Replicas[2]
	// A degraded owner hands over its task before the overload ends.
	f.World.Intercept = func(packet sim.Packet) bool {
		return isDegradationReported || packet.Service != platform.ServiceDegradation
	}
	owner.MessageTime = 8 * time.Millisecond
	f.World.RunFor(2500 * time.Millisecond)
	f.World.Host(follower).Crash()
	f.World.RunFor(500 * time.Millisecond)
	isOverloaded := owner.Env().Network.QueueDelay() > 100*time.Millisecond

	owner.MessageTime = time.Microsecond
	require.True(t, f.World.RunUntil(2*time.Second, func() bool {
		status := f.GetTaskStatus(f.middle)
		return !slices.Contains(status.Replicas, follower) && !status.IsUnderReplicated
	}), "seed %d", seed)
	return isOverloaded && owner.Name == f.getOwner(f.middle).Name
}

func TestStandbyIsReadyOnlyWithAStartedInstance(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number")
	isStandbyReady := func() bool { return f.Node(f.GetTask(f.middle).Standby).Runner.IsStandbyReady(f.middle) }
	f.waitUntil("the standby is ready", isStandbyReady)

	f.launchError = errors.New("the model is missing")
	f.updateChain(1, "handler: number, standby: true")
	f.World.RunFor(5 * time.Second)
	require.False(t, isStandbyReady())

	f.launchError = nil
	f.waitUntil("the standby is ready again", isStandbyReady)
}
