package replog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform/sim"
)

func (o *testOwner) startChangeTo(spare string) {
	h := o.history
	h.apply(controlstate.SetStandby{Task: h.task, Epoch: h.getRecord().Epoch, Standby: spare})
	h.waitUntil(5*time.Second, "the change starts", func() bool { return slices.Contains(o.listReplicas(), spare) })
}

func TestPartitionDuringAnOptionalFollowerChangeStopsNoCommit(t *testing.T) {
	t.Parallel()
	c, owner, spare := startWithClaims(t)
	others := c.listOtherNodes(append(owner.listReplicas(), spare)...)
	owner.startChangeTo(spare)
	for _, name := range others {
		c.Isolate(name)
	}
	for range 10 {
		owner.commitEntries(1, 100)
		isConfirmed := false
		owner.log.ConfirmOwnership(func() { isConfirmed = true })
		c.RunFor(3 * time.Second)
		require.True(t, isConfirmed)
		require.Empty(t, owner.log.Status().Code)
		owner.history.checkDisks()
	}
	c.Heal()
	owner.waitUntilRepaired(10 * time.Second)
}

func TestFollowerThatReturnsWithoutMostWitnessesResumesTheLog(t *testing.T) {
	t.Parallel()
	c, owner, spare := startWithClaims(t)
	replicas := owner.listReplicas()
	c.failNodes(c.listOtherNodes(append([]string{spare}, replicas...)...)...)
	c.RunFor(5 * time.Second)
	for _, name := range []string{replicas[2], spare, replicas[1], replicas[2]} {
		c.Host(name).Pause()
		c.markDown(name)
		owner.appendEntries(1, 100)
		c.RunFor(2 * time.Second)
		require.Less(t, owner.commitIndex, owner.log.LastIndex())
		c.Host(name).Resume()
		c.rejoinNode(name)
		owner.commitEntries(1, 100)
		owner.history.checkDisks()
	}
}

func TestSuccessorThatFencesOnlyAFormerFollowerStopsTheOwner(t *testing.T) {
	t.Parallel()
	c, first, spare := startWithClaims(t)
	former := first.listReplicas()
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		return packet.From.Name != "n0" || message.GetStoreManifest() == nil
	})
	first.startChangeTo(spare)
	first.commitEntries(1, 100)
	current := first.listReplicas()
	former = slices.DeleteFunc(former, func(name string) bool { return slices.Contains(current, name) })
	c.freezeViews(current...)
	for _, name := range current {
		c.markDown(name)
		for _, other := range c.listOtherNodes(current...) {
			c.Block(name, other)
			c.Block(other, name)
		}
	}
	second := first.history.openOn(former[0], "")
	second.requireComplete()
	second.commitEntries(1, 100)
	first.log.ConfirmOwnership(func() { t.Error("the replaced owner was confirmed") })
	requireNoCommit(t, first)
}

// startChangeWithoutWitnesses returns an owner that reaches only its followers and the one that it is replacing.
func startChangeWithoutWitnesses(t *testing.T) (c *cluster, owner *testOwner, former string) {
	c, owner, spare := startWithClaims(t)
	replicas := owner.listReplicas()
	owner.startChangeTo(spare)
	for _, name := range c.listOtherNodes(append([]string{spare}, replicas...)...) {
		c.Isolate(name)
	}
	owner.commitEntries(1, 100)
	require.False(t, owner.log.isSegmentDurable())
	return c, owner, slices.DeleteFunc(replicas, func(name string) bool { return slices.Contains(owner.listReplicas(), name) })[0]
}

func TestBacklogLeavesSpaceOnTheDiskOfAFormerFollower(t *testing.T) {
	t.Parallel()
	const capacityBytes, lastIndex = 4 << 20, 400
	c, owner, former := startChangeWithoutWitnesses(t)
	c.Host(former).DiskCapacity = capacityBytes
	owner.commitEntries(1, 100)
	owner.appendWhileWritable(lastIndex, 16<<10)
	runWithinCapacity(c, 10*time.Second)
	require.Equal(t, owner.log.LastIndex(), owner.commitIndex)
	require.Equal(t, errcode.Backpressure, owner.log.Status().Code)
	require.Contains(t, owner.log.Status().Reason, former)
	require.False(t, c.RunUntil(time.Second, func() bool { return owner.log.ReserveSpace(capacityBytes, 0) }))

	for owner.commitIndex < lastIndex {
		commitIndex := owner.commitIndex
		owner.trim(commitIndex)
		c.waitUntil(5*time.Second, "the trim frees space", func() bool { return owner.commitIndex > commitIndex })
		c.RunFor(time.Second)
	}
	require.False(t, owner.log.isSegmentDurable())
}

func TestOwnerWaitsForItsFormerFollowerOrMostWitnesses(t *testing.T) {
	t.Parallel()
	c, owner, former := startChangeWithoutWitnesses(t)
	c.Isolate(former)
	owner.appendEntries(1, 100)
	c.RunFor(30 * time.Second)
	require.Less(t, owner.commitIndex, owner.log.LastIndex())
	c.Heal()
	owner.waitUntilCommitted(10 * time.Second)
}

func TestFormerFollowerThatWasWrittenToIsReleased(t *testing.T) {
	t.Parallel()
	c, owner, spare := startWithClaims(t)
	owner.trim(owner.log.LastIndex() + 1) // No repair follows, whose manifest would be newer than the writes.
	previous := owner.listReplicas()
	c.interceptMessages(func(_ sim.Packet, message *replogpb.Message) bool { return message.GetStoreManifest() == nil })
	owner.startChangeTo(spare)
	owner.commitEntries(1, 100)
	c.Intercept = nil
	owner.waitUntilRepaired(5 * time.Second)
	c.RunFor(2 * sweepInterval)
	former := slices.DeleteFunc(previous, func(name string) bool { return slices.Contains(owner.listReplicas(), name) })
	require.Len(t, former, 1)
	require.Zero(t, c.countEntries(former[0]))
}

func TestFormerFollowerThatWasPolledIsReleased(t *testing.T) {
	t.Parallel()
	c, owner, spare := startWithClaims(t)
	owner.trim(owner.log.LastIndex() + 1)
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		return packet.From.Name == spare || message.GetWriteReply() == nil
	})
	owner.appendEntries(1, 100)
	owner.startChangeTo(spare)
	former := owner.log.formerFollowers[0].member.Name
	c.Intercept = nil
	owner.log.service.handleReconnect(former)
	owner.waitUntilRepaired(5 * time.Second)
	c.RunFor(2 * sweepInterval)
	require.NotContains(t, owner.listReplicas(), former)
	require.Zero(t, c.countEntries(former))
}
