package replog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

// salvageOn forces a recovery, and returns the named node's owner once that has opened the only log.
func (c *cluster) salvageOn(name string) *testOwner {
	survivor, _ := c.authority.State().Node(name)
	c.authority.StartGeneration(*survivor)
	owner := c.histories[0].startOn(name, "")
	owner.waitUntilCommitted(30 * time.Second)
	return owner
}

// editWrites passes each write to edit before its delivery.
func (c *cluster) editWrites(edit func(*replogpb.Write)) {
	c.Intercept = func(packet sim.Packet) bool {
		var batch replogpb.Batch
		if packet.Service != platform.ServiceLog || batch.UnmarshalVT(packet.Payload) != nil {
			return true
		}
		for _, message := range batch.Messages {
			if message.GetWrite() != nil {
				edit(message.GetWrite())
			}
		}
		packet.Payload = platform.Encode(&batch)
		c.After(testRoundTrip/2, func() { c.deliverPacket(packet) })
		return false
	}
}

func TestOwnerReplacesTheBoundsOfADiscardedGeneration(t *testing.T) {
	t.Parallel()
	c, first := startLog(t, 6, 10)
	replicas := first.listReplicas()
	survivors := append(c.listOtherNodes(replicas...), replicas[1])
	c.RunFor(3 * time.Second)
	first.log.Trim(11) // The history does not record the trim, which the recovery discards.
	for _, name := range survivors {
		c.Host(name).Crash()
	}
	c.RunFor(3 * time.Second)
	for _, name := range survivors {
		c.Host(name).Start()
	}
	c.failNodes(replicas[0], replicas[2])
	second := c.salvageOn(replicas[1])

	c.Host(replicas[2]).Start()
	c.apply(controlstate.SetStandby{Task: first.history.task, Epoch: first.history.getRecord().Epoch, Standby: replicas[2]})
	c.waitUntil(20*time.Second, "the returning node follows", func() bool { return slices.Contains(second.listReplicas(), replicas[2]) })
	second.commitEntries(1, 100)
	second.waitUntilRepaired(10 * time.Second)
	second.requireComplete()
	require.Equal(t, 11, c.countEntries(replicas[2]))
}

func TestSalvageResumesFromARestartedReplicaThatFollowedALaterOwner(t *testing.T) {
	t.Parallel()
	for expectedCount, isManifestLost := range map[uint64]bool{1010: false, 10: true} {
		c, first := startLog(t, 7, 10)
		replicas := first.listReplicas()
		others := c.listOtherNodes(replicas...)
		c.RunFor(3 * time.Second)
		c.failNodes(replicas[0], others[0], others[1])
		c.nodes[replicas[1]].policy.witnesses = first.history.getRecord().Witnesses.Members
		c.editWrites(func(write *replogpb.Write) {
			if isManifestLost {
				write.Manifest = nil
			}
		})
		survivor := c.nodes[replicas[2]]
		witnessStream := platform.Stream{Space: platform.SpaceWitness}
		witnessRecord, _ := survivor.env.Store.Get(witnessStream, uint64(first.history.task))
		second := first.history.openOn(replicas[1], replicas[2])
		second.commitEntries(999, 100)
		second.commitEntries(1, 100)
		// As a witness, the survivor has missed the second owner's manifests.
		survivor.env.Store.Put(witnessStream, uint64(first.history.task), witnessRecord)
		survivor.env.Store.Sync(func() {})
		c.RunFor(5 * testSyncDelay)

		c.Host(replicas[2]).Crash()
		for _, name := range []string{replicas[2], others[0], others[1]} {
			c.Host(name).Start()
		}
		c.failNodes(replicas[1], others[2], others[3])
		c.removeNode(replicas[0])
		c.Intercept, first.history.owners, first.history.epochs = nil, nil, first.history.epochs[:expectedCount]
		third := c.salvageOn(others[0])
		require.Equal(t, expectedCount, third.commitIndex)
		third.requireComplete()
	}
}

// deleteReplica has the effect of a deletion that a later forced recovery undoes.
func (c *cluster) deleteReplica(name string) {
	c.nodes[name].service.replicas.Delete(c.histories[0].task)
	c.nodes[name].env.Store.Sync(func() {})
	c.RunFor(5 * testSyncDelay)
}

func TestSalvageIgnoresUnrestartedReplicasThatHaveDeletedTheLog(t *testing.T) {
	t.Parallel()
	c, first := startLog(t, 6, 10)
	replicas := first.listReplicas()
	c.RunFor(3 * time.Second)
	c.Host(replicas[2]).Crash()
	first.log.Close()
	c.Host(replicas[2]).Start()
	c.deleteReplica(replicas[0])
	c.deleteReplica(replicas[1])
	second := c.salvageOn(replicas[1])
	require.EqualValues(t, 10, second.commitIndex)
	second.requireComplete()
}

func TestDeletedLogStaysUnavailableAcrossFailoversAndRestarts(t *testing.T) {
	t.Parallel()
	c, first := startLog(t, 6, 10)
	replicas := first.listReplicas()
	c.RunFor(3 * time.Second)
	first.log.Close()
	for _, name := range replicas {
		c.deleteReplica(name)
	}
	survivor, _ := c.authority.State().Node(replicas[0])
	c.authority.StartGeneration(*survivor)
	for _, name := range replicas {
		owner := first.history.startOn(name, "")
		c.RunFor(30 * time.Second)
		require.Equal(t, errcode.DataUnavailable, owner.log.Status().Code)
		require.Contains(t, owner.log.Status().Reason, "deleted the log")
		c.Host(name).Crash()
		c.Host(name).Start()
		c.RunFor(time.Second)
	}
}

func TestSalvageResumesAnEmptyLogFromOneRestartedReplica(t *testing.T) {
	t.Parallel()
	c, first := startLog(t, 6, 0)
	replicas := first.listReplicas()
	c.RunFor(3 * time.Second)
	first.log.Close()
	c.Host(replicas[2]).Crash()
	c.Host(replicas[2]).Start()
	c.failNodes(replicas[0], replicas[1])
	c.salvageOn(replicas[2]).commitEntries(1, 100)
}

func TestSalvageResumesAnEmptyLogWhoseNewFollowerWasNotReached(t *testing.T) {
	t.Parallel()
	c, first := startLog(t, 7, 0)
	replicas := first.listReplicas()
	c.RunFor(3 * time.Second)
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		return message.GetWrite() == nil || slices.Contains(replicas, packet.To)
	})
	c.failNodes(replicas[2])
	c.RunFor(3 * time.Second)
	require.NotContains(t, first.listReplicas(), replicas[2])

	first.log.Close()
	c.Host(replicas[2]).Start()
	c.RunFor(time.Second)
	c.failNodes(replicas[0], replicas[1])
	c.Intercept = nil
	c.salvageOn(replicas[2]).commitEntries(1, 100)
}
