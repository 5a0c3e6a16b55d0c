package simulator_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

func TestRunningTasksReplaceFollowersWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 24)
	owners := []string{c.getOwner(c.source), c.getOwner(c.sink)}
	voters := listNames(c.Node(owners[0]).Control.State().Voters())
	follower := excludeNames(c.GetTaskStatus(c.source).Replicas, owners...)[0]
	c.crashNodes(append(excludeNames(voters, owners...)[:len(voters)/2+1], follower)...)

	_, err := c.Submit(formatChain("refused"))
	require.Equal(t, errcode.NoQuorum, errcode.Of(err))
	c.requireDelivery()
	require.NotContains(t, c.GetTaskStatus(c.source).Replicas, follower)

	c.startNodes(c.listNodes()...)
	require.NoError(t, c.WaitUntilHealthy())
	c.requireDelivery()
	require.Len(t, c.DrawActiveNode().Control.State().Pipelines(), 1)
}

// crashVoters crashes a majority of the voters, or all that are no replica.
func (c *chain) crashVoters(crashesAll bool) {
	voters := listNames(c.DrawActiveNode().Control.State().Voters())
	crashed := excludeNames(voters, slices.Concat(c.GetTaskStatus(c.source).Replicas, c.GetTaskStatus(c.sink).Replicas)...)
	if !crashesAll {
		crashed = crashed[:len(voters)/2+1]
	}
	c.crashNodes(crashed...)
}

// findRunningNode returns the node that runs a task, whatever the control state says.
func (c *chain) findRunningNode(id ident.TaskID) string {
	for _, active := range c.ListActiveNodes() {
		if slices.ContainsFunc(active.Runner.ListStatuses(), func(status taskstatus.Status) bool { return status.Task == id }) {
			return active.Env.Self.Name
		}
	}
	c.t.Fatalf("no node runs task %s", id)
	return ""
}

func TestTasksFailOverWithoutAQuorum(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := startChain(t, seed, 60)
		c.crashVoters(seed%2 == 1)
		c.crashNodes(c.getOwner(c.source), c.getOwner(c.sink))
		_, err := c.Submit(formatChain("refused"))
		require.Equal(t, errcode.NoQuorum, errcode.Of(err))
		c.requireDelivery()

		// The task's record names neither the lost owner nor, in general, its successor.
		c.World.RunFor(3 * time.Second)
		c.crashNodes(c.findRunningNode(c.source))
		c.requireDelivery()

		c.startNodes(c.listNodes()...)
		require.NoError(t, c.WaitUntilHealthy())
		c.requireDelivery()
		require.Len(t, c.DrawActiveNode().Control.State().Pipelines(), 1)
	}
}

func TestVerdictAtTheLossOfTheQuorumStopsNoTask(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := startChain(t, seed, 60)
		owner, hasVerdict := c.getOwner(c.source), false
		c.OnEvent(func(_, message string) { hasVerdict = hasVerdict || message == "node failed" })
		c.World.Isolate(owner)
		for !hasVerdict {
			c.World.RunFor(time.Millisecond)
		}
		c.World.RunFor(25 * time.Millisecond) // The intent has left, and no reply of a voter has arrived.
		c.crashVoters(false)
		c.World.RunFor(200 * time.Millisecond)
		c.World.Rejoin(owner)

		c.requireDelivery()
		require.NotEqual(t, owner, c.findRunningNode(c.source))
		for _, active := range c.ListActiveNodes() {
			record, _ := active.Control.State().Task(c.source)
			require.Equal(t, owner, record.Owner.Name)
		}
	}
}

func TestReadersReturnToAnOwnerThatHasOutbidATakeover(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 60)
	c.crashVoters(false)
	c.World.RunFor(5 * time.Second)
	record := c.GetTask(c.source)
	owner, claimant := record.Owner.Name, c.Node(record.Standby)
	expected := claimant.Control.State().PredictAssignment(record, controlstate.Assign{Owner: claimant.Env.Self})
	claimLog := func(hasVerdict bool) {
		claimant.Env.Clock.AfterFunc(0, func() { claimant.Logs.ClaimLog(record, expected, hasVerdict) })
	}

	// The owner replaces the claimant as its follower between the claim and the verdict.
	c.World.Intercept = func(packet sim.Packet) bool {
		isOwnerLink := packet.From.Name == owner && packet.To == record.Standby || packet.From.Name == record.Standby && packet.To == owner
		return !isOwnerLink && packet.Service != platform.ServiceRelay
	}
	claimLog(false)
	c.requireDelivery()

	// The claimant announces its takeover, and crashes before it has fenced a replica.
	c.World.Intercept = func(packet sim.Packet) bool {
		return packet.From.Name != record.Standby || packet.Service != platform.ServiceLog
	}
	counts := c.countEvents()
	claimLog(true)
	c.World.RunFor(100 * time.Millisecond)
	require.Equal(t, 1, counts["log fenced"])
	c.crashNodes(record.Standby)

	c.publish(1, 0)
	c.World.RunFor(5 * time.Second)
	require.Equal(t, c.published, c.consumer.ListPayloads())
	require.Equal(t, owner, c.findRunningNode(c.source))
}

func (c *chain) forceRecovery() (possibleLosses string) {
	require.NoError(c.t, c.Await(func(done func(error)) {
		c.DrawActiveNode().Control.ForceRecovery(false, func(report control.RecoveryReport, err error) {
			possibleLosses = strings.Join(report.PossibleLosses, "\n")
			done(err)
		})
	}))
	return possibleLosses
}

// listExpendable returns names without one follower of each task.
func (c *chain) listExpendable(names []string) []string {
	return excludeNames(names, c.GetTaskStatus(c.source).Replicas[2], c.GetTaskStatus(c.sink).Replicas[2])
}

func TestForcedRecoveryResumesTasksWithoutAWitnessMajority(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		c := startChain(t, seed, 9)
		c.publish(5, 0)
		lost := c.listExpendable(c.listNodes())[:5+seed%2]
		c.crashNodes(lost...)
		if survivors := excludeNames(c.listNodes(), lost...); seed >= 3 {
			c.crashNodes(survivors...)
			c.startNodes(survivors...)
		}
		require.Contains(t, c.forceRecovery(), "chain/source/0, chain/sink/0")
		c.requireDelivery()

		c.startNodes(lost...)
		require.NoError(t, c.WaitUntilHealthy())
		c.requireDelivery()
	}
}

// Only the manifest of the second owner describes its entries.
func TestForcedRecoveryFindsAManifestThatNoSurvivingWitnessHas(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 9)
	witnessStream, earlierRecords := platform.Stream{Space: platform.SpaceWitness}, map[string][]byte{}
	for _, name := range c.listNodes() {
		record, found := c.Node(name).Env.Store.Get(witnessStream, uint64(c.source))
		require.True(t, found)
		earlierRecords[name] = slices.Clone(record)
	}
	witnesses := c.GetTask(c.source).Witnesses
	c.crashNodes(c.getOwner(c.source))
	c.requireDelivery()
	require.Equal(t, witnesses, c.GetTask(c.source).Witnesses)

	survivors := c.GetTaskStatus(c.source).Replicas
	c.crashNodes(excludeNames(c.listNodes(), survivors...)...)
	for _, name := range survivors {
		store := c.Node(name).Env.Store
		require.NoError(t, c.Await(func(done func(error)) {
			store.Put(witnessStream, uint64(c.source), earlierRecords[name])
			store.Sync(func() { done(nil) })
		}))
		c.crashNodes(name)
	}
	c.startNodes(survivors...)
	c.forceRecovery()
	c.requireDelivery()
}

func TestForcedRecoveryResumesWithAFollowerThatNoSurvivingWitnessNames(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 9)
	previous := c.GetTaskStatus(c.source).Replicas
	c.crashNodes(previous[1])
	survivors := []string{previous[0], previous[2]}
	c.World.Intercept = func(packet sim.Packet) bool {
		var batch replogpb.Batch
		if packet.Service != platform.ServiceLog || batch.UnmarshalVT(packet.Payload) != nil {
			return packet.Service != platform.ServiceRelay
		}
		// The new replicas are the survivors, and only the others store the manifest that names them.
		return !slices.ContainsFunc(batch.Messages, func(message *replogpb.Message) bool {
			if message.Task == uint64(c.source) && message.GetWrite() != nil && len(survivors) < len(previous) && !slices.Contains(previous, packet.To) {
				survivors = append(survivors, packet.To)
			}
			maySurvive := len(survivors) < len(previous) || slices.Contains(survivors, packet.To)
			return message.Task == uint64(c.source) && (maySurvive && message.GetStoreManifest() != nil || !maySurvive && message.GetWrite() != nil)
		})
	}
	c.requireDelivery()
	c.crashNodes(excludeNames(c.listNodes(), survivors...)...)
	c.World.RunFor(time.Second)
	c.forceRecovery()
	c.World.Intercept = nil
	c.waitUntil("the source runs", func() bool { return c.GetTaskStatus(c.source).State == taskstatus.Running })
	require.EqualValues(t, len(c.published), c.GetTaskStatus(c.source).InputCount)
}

func TestForcedRecoveryWithAQuorumResumesATaskThatLostItsWitnesses(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 24)
	voters := listNames(c.DrawActiveNode().Control.State().Voters())
	witnesses := c.listExpendable(listNames(c.GetTask(c.source).Witnesses.Members))
	learners := excludeNames(witnesses, voters...)
	c.crashNodes(append(slices.Concat(learners, excludeNames(witnesses, learners...))[:6], c.getOwner(c.source))...)
	c.waitUntil("the task is unavailable", func() bool { return c.GetTaskStatus(c.source).State == taskstatus.DataUnavailable })
	require.Contains(t, c.forceRecovery(), "chain/source/0")
	c.requireDelivery()
}

func TestForcedRecoveryNeverRestartsALostLogEmpty(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 9)
	replicas := c.GetTaskStatus(c.source).Replicas
	c.crashNodes(append(excludeNames(c.listNodes(), replicas...)[:2], replicas...)...)
	c.forceRecovery()
	c.World.RunFor(20 * time.Second)
	require.Equal(t, taskstatus.DataUnavailable, c.GetTaskStatus(c.source).State)

	c.startNodes(c.listNodes()...)
	c.requireDelivery()
}
