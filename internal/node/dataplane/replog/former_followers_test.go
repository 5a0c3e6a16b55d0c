package replog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
