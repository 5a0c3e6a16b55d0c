package replog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/replog/replica"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform/sim"
)

func (o *testOwner) damageEntry(name string, index uint64, scrubDelay time.Duration) {
	o.history.damageDisk(name, func(host *sim.Host) {
		host.DamageRecord(replica.EntryStream(o.history.task, o.log.epoch), index, scrubDelay)
	})
}

func TestDamagedReplicaIsReportedAndRestoredInPlace(t *testing.T) {
	t.Parallel()
	for position := range 3 {
		t.Run(fmt.Sprintf("replica=%d", position), func(t *testing.T) {
			c, owner := startLog(t, 5, 200)
			replicas, version := owner.listReplicas(), owner.log.layout.Version
			c.interceptMessages(func(_ sim.Packet, message *replogpb.Message) bool { return message.GetReadReply() == nil })
			for _, index := range []uint64{1, 100, 101, 200} {
				owner.damageEntry(replicas[position], index, time.Second)
			}
			c.RunFor(2 * time.Second)
			require.True(t, owner.log.Status().IsUnderReplicated)

			c.Intercept = nil
			c.RunFor(2 * time.Second)
			for index := range uint64(200) {
				require.True(t, owner.history.isStoredOn(replicas[position], index+1), "entry %d stays damaged", index+1)
			}
			owner.waitUntilRepaired(damageReportLifetime)
			require.Equal(t, version, owner.log.layout.Version)
		})
	}
}

func TestEntryThatNoReplicaHasDoesNotBlockTheRestoreOfTheNext(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 3, 20)
	for _, name := range owner.listReplicas() {
		c.Host(name).DamageRecord(replica.EntryStream(owner.history.task, owner.log.epoch), 10, 0)
	}
	owner.damageEntry("n0", 11, 0)
	c.RunFor(time.Minute)
	require.True(t, owner.history.isStoredOn("n0", 11))
}

func TestOwnerReadsADamagedEntryFromAFollower(t *testing.T) {
	t.Parallel()
	_, owner := startLog(t, 3, 20)
	owner.damageEntry("n0", 1, time.Hour)
	owner.damageEntry("n0", 10, time.Hour)
	owner.requireComplete()
}

func TestOwnerRewritesADamagedEntryThatNoFollowerHas(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 3, 20)
	c.interceptMessages(func(_ sim.Packet, message *replogpb.Message) bool { return message.GetWrite() == nil })
	owner.appendEntries(1, 100)
	c.RunFor(3 * testSyncDelay)
	owner.damageEntry("n0", 21, 0)
	c.RunFor(3 * testSyncDelay)
	c.Intercept = nil
	owner.waitUntilCommitted(5 * time.Second)
	require.True(t, owner.history.isStoredOn("n0", 21))
}

func TestDamagedReplicaIsNeitherCompleteNorShortInAFailover(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		for _, isNewOwner := range []bool{false, true} {
			for _, scrubDelay := range []time.Duration{0, time.Hour} {
				t.Run(fmt.Sprint(isRestarted, isNewOwner, scrubDelay), func(t *testing.T) {
					testFailoverWithDamagedReplica(t, isRestarted, isNewOwner, scrubDelay)
				})
			}
		}
	}
}

func testFailoverWithDamagedReplica(t *testing.T, isRestarted, isNewOwner bool, scrubDelay time.Duration) {
	c, first := startLog(t, 15, 20)
	h, replicas := first.history, first.listReplicas()
	c.failNodes("n0")
	c.Host(replicas[2]).Pause()
	first.damageEntry("n1", 20, scrubDelay)
	if isRestarted {
		c.Host("n1").Crash()
		c.Host("n1").Start()
	}
	successor := c.listOtherNodes(replicas...)[0]
	if isNewOwner {
		successor = "n1"
	}

	h.startOn(successor, "")
	c.RunFor(time.Minute)
	require.False(t, h.findOwner().isAdopted)
	require.Equal(t, errcode.DataUnavailable, h.findOwner().log.Status().Code)

	c.Host(replicas[2]).Resume()
	h.findOwner().waitUntilCommitted(3 * time.Second)
	require.EqualValues(t, 20, h.findOwner().adoptedIndex)
	h.findOwner().requireComplete()
}

func TestDamagedUncommittedEntryDoesNotBlockAFailover(t *testing.T) {
	t.Parallel()
	c, first := startLog(t, 5, 20)
	c.Isolate("n0")
	first.appendEntries(1, 100)
	c.RunFor(3 * testSyncDelay)
	c.Host("n0").Crash()
	first.damageEntry("n0", 21, 0)
	c.Rejoin("n0")
	for _, name := range first.listReplicas() {
		c.Host(name).Crash()
		c.Host(name).Start()
	}
	second := first.history.openOn("n0", "n1")
	require.EqualValues(t, 20, second.adoptedIndex)
	second.commitEntries(1, 100)
	second.waitUntilRepaired(5 * time.Second)
}
