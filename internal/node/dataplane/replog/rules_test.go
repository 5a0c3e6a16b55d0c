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

// These tests direct the interleavings in which one rule alone protects the log, which random faults rarely reach.

var (
	oldWitnesses = []string{"n4", "n5", "n6"}
	newWitnesses = []string{"n7", "n8", "n9"}
)

// startWithSeparateWitnesses returns a log on n0, n1 and n2 whose witnesses are oldWitnesses.
func startWithSeparateWitnesses(t *testing.T) (*cluster, *testOwner) {
	c, owner := startLog(t, 3, 5)
	for range 7 {
		c.addNode()
	}
	c.preferWitnesses("n0", oldWitnesses...)
	c.RunFor(2 * time.Second)
	return c, owner
}

func requireNoCommit(t *testing.T, owner *testOwner) {
	t.Helper()
	commitIndex := owner.commitIndex
	owner.appendEntries(1, 100)
	owner.history.RunFor(10 * time.Second)
	require.Equal(t, commitIndex, owner.commitIndex)
}

func TestWitnessFenceStopsOwnerThatReplacesFencedFollowers(t *testing.T) {
	t.Parallel()
	c, first := startWithSeparateWitnesses(t)
	c.nodes["n0"].control.SetConnected(false)
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		// Only a silent follower is replaced.
		return packet.To != "n0" || message.GetRejection() == nil && packet.From.Name != "n1" && packet.From.Name != "n2"
	})
	first.history.openOn("n1", "n2")
	requireNoCommit(t, first)
	require.NotContains(t, first.listReplicas(), "n1")
	require.NotContains(t, first.listReplicas(), "n2")
}

func TestProposedWitnessesAreNeededUntilTheOutcomeIsKnown(t *testing.T) {
	t.Parallel()
	c, owner := startWithSeparateWitnesses(t)
	c.authority.HasQuorum = false
	c.preferWitnesses("n0", newWitnesses...)
	c.RunFor(3 * proposalTimeout)
	c.preferWitnesses("n0", oldWitnesses...)
	for _, name := range newWitnesses {
		c.Isolate(name)
	}
	c.failNodes("n2")
	requireNoCommit(t, owner)
	c.Heal()
	owner.waitUntilCommitted(2 * time.Second)
}

func TestWitnessAcknowledgementsOfAnotherGenerationDoNotCount(t *testing.T) {
	t.Parallel()
	c, owner := startWithSeparateWitnesses(t)
	var acknowledgements []sim.Packet
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		if message.GetStoreManifestReply() != nil {
			acknowledgements = append(acknowledgements, packet)
		}
		return true
	})
	for _, names := range [][]string{newWitnesses, oldWitnesses} {
		c.preferWitnesses("n0", names...)
		c.RunFor(2 * sweepInterval)
	}
	generation := owner.history.getRecord().Witnesses.Generation

	c.interceptMessages(func(_ sim.Packet, message *replogpb.Message) bool { return message.GetStoreManifest() == nil })
	c.preferWitnesses("n0", newWitnesses...)
	c.RunFor(time.Second)
	for _, packet := range acknowledgements {
		c.deliverPacket(packet)
	}
	c.RunFor(time.Second)
	require.Equal(t, generation, owner.history.getRecord().Witnesses.Generation)
}

func TestReplacedFollowerKeepsEntriesUntilTheRepairIsDurable(t *testing.T) {
	t.Parallel()
	c, owner := startWithSeparateWitnesses(t)
	c.interceptMessages(func(_ sim.Packet, message *replogpb.Message) bool {
		return len(message.GetStoreManifest().GetManifest().GetSegments()) != 1
	})
	c.failNodes("n2")
	c.RunFor(time.Second)
	require.False(t, owner.log.layout.NamesNode("n2"))
	c.Host("n2").Start()
	c.RunFor(3 * sweepInterval)
	require.Equal(t, 5, c.countEntries("n2"))

	c.Intercept = nil
	c.RunFor(2 * time.Second)
	require.Zero(t, c.countEntries("n2"))
}

func TestRestartedReplicaAcceptsNoWriteForItsEarlierReplicaSet(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 3, 5)
	c.nodes["n0"].control.SetConnected(false)
	c.Block("n1", "n0")
	c.Host("n1").Crash()
	c.Host("n1").Start()
	requireNoCommit(t, owner)
	require.Equal(t, 5, c.countEntries("n1"))

	// The owner's view still has the old incarnation, as it would without a quorum.
	c.Heal()
	owner.waitUntilCommitted(2 * time.Second)
}

func TestRolledBackWitnessDoesNotCompleteAFenceQuorum(t *testing.T) {
	t.Parallel()
	c, first := startLog(t, 15, 5)
	witnesses := c.listOtherNodes(first.listReplicas()...)[:5]
	c.preferWitnesses("n0", witnesses...)
	c.RunFor(time.Second)
	outdated, rolledBack, current := witnesses[:2], witnesses[2], witnesses[3:]
	image := c.Host(rolledBack).CopyDisk()
	c.interceptMessages(func(packet sim.Packet, _ *replogpb.Message) bool { return !slices.Contains(outdated, packet.To) })
	c.apply(controlstate.SetStandby{Task: first.history.task, Epoch: first.log.epoch, Standby: rolledBack})
	c.failNodes("n1")
	first.commitEntries(5, 100)

	c.failNodes("n0")
	c.damageDisk(rolledBack, func(host *sim.Host) { host.RestoreDisk(image) })
	c.Host(rolledBack).Start()
	c.interceptMessages(func(packet sim.Packet, _ *replogpb.Message) bool { return !slices.Contains(current, packet.To) })
	second := first.history.startOn(rolledBack, "")
	c.RunFor(10 * time.Second)
	require.Equal(t, "fencing", second.log.Status().Phase)

	c.Intercept = nil
	second.waitUntilCommitted(2 * time.Second)
	second.requireComplete()
}

func TestReplyOfALostReplicaDoesNotBlockAdoption(t *testing.T) {
	t.Parallel()
	c, first := startWithSeparateWitnesses(t)
	c.Isolate("n0")
	first.appendEntries(1, 100)
	c.RunFor(50 * time.Millisecond)
	c.failNodes("n0", "n1", "n2")
	c.Rejoin("n0")
	for _, name := range []string{"n0", "n1", "n2"} {
		c.Host(name).Start()
	}
	c.interceptMessages(func(_ sim.Packet, message *replogpb.Message) bool { return message.GetRead() == nil })
	second := first.history.startOn("n1", "")
	c.RunFor(10 * time.Second)
	require.Contains(t, second.log.Status().Reason, "no reachable node has entry 6")

	c.damageDisk("n0", (*sim.Host).WipeDisk)
	c.Host("n0").Start()
	c.Intercept = nil
	second.waitUntilCommitted(5 * time.Second)
	require.EqualValues(t, 5, second.adoptedIndex)
}
