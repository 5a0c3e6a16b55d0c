package runner_test

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/task"
)

// newSummingTask adds each payload, multiplied by the setting "factor", and emits the sum.
func (f *fixture) newSummingTask(config task.Config) (task.Task, error) {
	f.launchedFactors = append(f.launchedFactors, config.Settings["factor"])
	if config.Settings["factor"] == f.brokenFactor {
		return nil, errors.New("missing library")
	}
	factor, _ := strconv.Atoi(config.Settings["factor"])
	return task.Stateful(func(ctx task.Context, sum *int, message task.Message) error {
		value, err := strconv.Atoi(string(message.Payload))
		*sum += value * factor
		ctx.Emit(message.Key, fmt.Append(nil, *sum))
		return err
	})(config)
}

func formatSum(factor int, otherSettings string) string {
	return fmt.Sprintf("handler: sum, config: {factor: %d}, %s", factor, otherSettings)
}

// startSum returns a chain whose sum of 30 exists only as three logged steps with the factor 1.
func startSum(t *testing.T, seed uint64, otherSettings string) *fixture {
	f := startChain(t, seed, formatSum(1, otherSettings))
	f.requireSum(10, 10)
	f.requireSum(10, 20)
	f.requireSum(10, 30)
	return f
}

func (f *fixture) requireSum(published, expected int) {
	f.t.Helper()
	resultCount := len(f.consumer.Results)
	f.producer.Publish("key", fmt.Append(nil, published))
	f.waitUntil("the sum arrives", func() bool { return len(f.consumer.Results) > resultCount })
	require.Equal(f.t, []string{strconv.Itoa(expected)}, f.consumer.ListPayloads()[resultCount:])
}

func (f *fixture) failSum() {
	f.producer.Publish("key", []byte("not a number"))
	f.waitForState(f.middle, taskstatus.Failed)
}

func TestUpdateOfAFailedTaskKeepsItsCommittedState(t *testing.T) {
	t.Parallel()
	f := startSum(t, 1, "")
	f.failSum()
	f.updateChain(1, formatSum(2, "on_failure: dead_letter"))
	f.requireSum(0, 30)
	f.requireSum(1, 32)
	f.failOver(f.middle)
	f.requireSum(0, 32)
}

func TestUpdatesWhileTheOwnerIsDownKeepTheCommittedState(t *testing.T) {
	t.Parallel()
	const pinned = "constraints: {name: n5}"
	f := startSum(t, 2, pinned)
	f.World.Host("n5").Crash()
	for revision := 1; revision <= 4; revision++ {
		f.updateChain(uint64(revision), formatSum(revision+1, pinned))
	}
	f.World.Host("n5").Start()
	f.requireSum(0, 30)
	f.requireSum(1, 35)
}

func TestUpdateDuringAFailoverToAStandbyKeepsTheCommittedState(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		f := startSum(t, seed, "standby: true")
		f.getOwner(f.middle).Crash()
		f.World.RunFor(time.Duration(seed) * 50 * time.Millisecond)
		f.updateChain(1, formatSum(2, "standby: true"))
		f.updateChain(2, formatSum(3, "standby: true"))
		f.requireSum(0, 30)
		f.failOver(f.middle)
		f.requireSum(1, 33)
	}
}

func TestTaskStopsWhileItsRetiredCodeCannotRun(t *testing.T) {
	t.Parallel()
	startStopped := func() *fixture {
		f := startSum(t, 3, "")
		f.failSum()
		f.brokenFactor = "1"
		f.updateChain(1, formatSum(2, "on_failure: dead_letter"))
		f.World.RunFor(10 * time.Second)
		status := f.GetTaskStatus(f.middle)
		require.Equal(t, taskstatus.Failed, status.State)
		require.Regexp(t, "the code of revision 1 must replay .* replays_revision: 1; task error: missing library", status.Reason)
		return f
	}

	repaired := startStopped()
	repaired.brokenFactor = ""
	repaired.requireSum(0, 30)

	overridden := startStopped()
	overridden.updateChain(2, formatSum(2, "on_failure: dead_letter, replays_revision: 1"))
	overridden.requireSum(0, 60)
}

func TestUpdateDoesNotRestartAnUnchangedStage(t *testing.T) {
	t.Parallel()
	f := startSum(t, 4, "standby: true")
	f.launchedFactors = nil
	checkpointCount := 0
	f.OnEvent(func(_, message string) {
		if message == "checkpoint started" {
			checkpointCount++
		}
	})
	f.updateChain(1, formatSum(1, "standby: true"))
	f.updateChain(2, formatSum(1, "standby: true, max_attempts: 1, on_failure: dead_letter"))
	f.World.RunFor(5 * time.Second)
	f.requireSum(1, 31)
	require.Empty(t, f.launchedFactors)
	require.Zero(t, checkpointCount)

	f.producer.Publish("key", []byte("not a number")) // The new failure policy applies.
	f.requireSum(1, 32)
}

func TestUnchangedUpdateRetriesAFailedTask(t *testing.T) {
	t.Parallel()
	f := startChain(t, 5, "handler: number")
	f.onProcess = func(task.Context, task.Config, task.Message) error { return errors.New("the database is down") }
	f.publish(1, 0)
	f.waitForState(f.middle, taskstatus.Failed)
	f.onProcess = nil
	f.updateChain(1, "handler: number")
	f.requireResults()
}

func TestOwnerWaitsForARevisionThatItsTaskHasRun(t *testing.T) {
	t.Parallel()
	f := startSum(t, 6, "")
	standby := f.GetTask(f.middle).Standby
	f.World.Intercept = func(packet sim.Packet) bool { // Of the control plane, only assignments reach the standby.
		envelope := &controlpb.Envelope{}
		isControl := slices.Contains([]platform.Service{platform.ServiceConsensus, platform.ServiceControl, platform.ServiceRelay}, packet.Service)
		return packet.To != standby || !isControl ||
			packet.Service == platform.ServiceControl && envelope.UnmarshalVT(packet.Payload) == nil && envelope.GetPush() != nil
	}
	file, err := spec.Parse([]byte(formatChain(formatSum(2, ""))))
	require.NoError(t, err)
	require.NoError(t, f.Execute(f.Node(f.getOwner(f.middle).Name), controlstate.UpdatePipeline{ID: f.pipeline.ID, Revision: 1, Spec: file.Pipeline}))
	f.requireSum(1, 32)
	f.getOwner(f.middle).Crash()
	f.waitUntil("the new owner waits", func() bool { return strings.Contains(f.GetTaskStatus(f.middle).Reason, "has run a revision after 1") })
	f.World.Intercept = nil
	f.requireSum(1, 34)
}

// isolateFromControl freezes the named node's view of the control state.
func (f *fixture) isolateFromControl(name string) {
	f.World.Intercept = func(packet sim.Packet) bool {
		isControl := slices.Contains([]platform.Service{platform.ServiceConsensus, platform.ServiceControl, platform.ServiceRelay}, packet.Service)
		return !isControl || packet.To != name && packet.From.Name != name
	}
}

func TestClaimantWithAStaleViewRunsNoReleasedCode(t *testing.T) {
	t.Parallel()
	f := startSum(t, 6, "")
	claimant, owner := f.Node(f.GetTask(f.middle).Standby), f.Node(f.getOwner(f.middle).Name)
	f.isolateFromControl(claimant.Env.Self.Name)
	update := func(revision uint64) {
		file, err := spec.Parse([]byte(formatChain(formatSum(2, ""))))
		require.NoError(t, err)
		require.NoError(t, f.Execute(owner, controlstate.UpdatePipeline{ID: f.pipeline.ID, Revision: revision, Spec: file.Pipeline}))
	}
	update(1)
	f.World.RunFor(3 * time.Second)
	update(2) // It deletes the code of revision 1, which the owner has released.
	pipeline, _ := owner.Control.State().Pipeline(f.pipeline.ID)
	require.Nil(t, pipeline.FindCode(1, 1))

	record, _ := claimant.Control.State().Task(f.middle)
	expected := claimant.Control.State().PredictAssignment(record, controlstate.Assign{Owner: claimant.Env.Self})
	claimant.Env.Clock.AfterFunc(0, func() { claimant.Logs.ClaimLog(record, expected, true) })
	f.producer.Publish("key", []byte("1"))
	f.World.RunFor(1500 * time.Millisecond)
	f.World.Host(claimant.Env.Self.Name).Crash()
	f.World.Intercept = nil
	f.waitUntil("the sum arrives", func() bool { return len(f.consumer.Results) == 4 })
	require.Equal(t, "32", f.consumer.ListPayloads()[3])
	f.requireSum(0, 32)
}
