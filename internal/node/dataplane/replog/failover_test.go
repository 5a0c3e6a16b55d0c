package replog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

// testRound is one round trip with one fsync.
const testRound = testRoundTrip + testSyncDelay

// startWithUnknownTail returns a log of 20 nodes whose owner has just failed. The followers do not know that the last
// entries are committed.
func startWithUnknownTail(t *testing.T) (*cluster, *history) {
	c, owner := startLog(t, 20, 10)
	c.RunFor(2 * time.Second)
	owner.commitEntries(3, 100)
	c.failNodes("n0")
	return c, owner.history
}

func TestStandbyCommitsItsFirstAppendInTwoRounds(t *testing.T) {
	t.Parallel()
	c, h := startWithUnknownTail(t)
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		if owner := h.findOwner(); owner != nil && !owner.isOpen {
			require.Equal(t, platform.ClassUrgent, packet.Class, "%v", message)
			require.Less(t, len(packet.Payload), 1000)
		}
		return true
	})
	owner := h.startOn("n1", "n7")
	owner.onAdopted = func() { owner.appendEntries(1, 100) }
	owner.waitUntilCommitted(time.Second)
	require.Equal(t, 2*testRound, c.Now()-owner.startTime)
	require.EqualValues(t, 14, owner.commitIndex)
}

func TestNodeWithoutReplicaFailsOverInFiveRounds(t *testing.T) {
	t.Parallel()
	c, h := startWithUnknownTail(t)
	owner := h.openOn(c.listOtherNodes(h.findOwner().listReplicas()...)[0], "n19")
	require.LessOrEqual(t, owner.openTime-owner.startTime, 5*testRound)
	owner.requireComplete()
}

func TestSilentCandidateAndWitnessesDelayFailoverByOneReplyTimeout(t *testing.T) {
	t.Parallel()
	c, h := startWithUnknownTail(t)
	silent := c.listOtherNodes(h.findOwner().listReplicas()...)[:4]
	for _, name := range silent {
		c.Host(name).Pause()
	}
	owner := h.openOn("n1", silent[0])
	require.LessOrEqual(t, owner.openTime-owner.startTime, 2*testRound+computeReplyTimeout(owner.log.env, ""))
	require.NotContains(t, owner.listReplicas(), silent[0])
}

func TestStandbyWithOutdatedManifestAdoptsTheLastSegment(t *testing.T) {
	t.Parallel()
	c, first := startLog(t, 9, 5)
	c.Isolate("n1")
	first.commitEntries(5, 100)
	require.NotContains(t, first.listReplicas(), "n1")
	c.failNodes("n0")
	c.Heal()
	second := first.history.openOn("n1", "n2")
	require.EqualValues(t, 10, second.adoptedIndex)
	second.requireComplete()
}

func TestUnavailableLogResumesWhenOneReplicaReturns(t *testing.T) {
	t.Parallel()
	c, first := startLog(t, 15, 5)
	replicas := first.listReplicas()
	for _, name := range replicas {
		c.Isolate(name)
		c.markDown(name)
	}
	second := first.history.startOn(c.listOtherNodes(replicas...)[0], "")
	c.RunFor(time.Minute)
	require.False(t, second.isAdopted)
	require.Equal(t, errcode.DataUnavailable, second.log.Status().Code)
	require.Contains(t, second.log.Status().Reason, replicas[2])
	require.Equal(t, second.log.service.placement.ChooseWitnesses(second.log.task), second.history.getRecord().Witnesses.Members)

	c.Rejoin(replicas[2])
	second.waitUntilCommitted(2 * time.Second)
	second.requireComplete()
}

func TestRestartedReplicaIsNotTrustedAlone(t *testing.T) {
	t.Parallel()
	c, first := startLog(t, 15, 5)
	image, intact := c.Host("n1").CopyDisk(), first.listReplicas()[2]
	first.commitEntries(5, 100)
	c.failNodes("n0", intact)
	c.damageDisk("n1", func(host *sim.Host) { host.RestoreDisk(image) })
	c.Host("n1").Start()

	second := first.history.startOn("n1", "")
	c.Host(intact).Start()
	c.RunFor(10 * time.Second)
	require.Equal(t, errcode.DataUnavailable, second.log.Status().Code)

	c.removeNode("n0")
	second.waitUntilCommitted(2 * time.Second)
	require.EqualValues(t, 10, second.adoptedIndex)
}

func TestLogWithoutAnyDiskNeverRestartsEmpty(t *testing.T) {
	t.Parallel()
	c, first := startLog(t, 15, 5)
	for _, name := range first.listReplicas() {
		c.damageDisk(name, (*sim.Host).WipeDisk)
		c.Host(name).Start()
	}
	second := first.history.startOn("n1", "")
	c.RunFor(time.Minute)
	require.False(t, second.isAdopted)
	require.Equal(t, errcode.DataUnavailable, second.log.Status().Code)
}

func TestCreationWaitsForThreeNodesAndConsensus(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2, 1)
	c.authority.HasQuorum = false
	owner := c.histories[0].startOn("n0", "n1")
	c.RunFor(time.Second)
	owner.appendEntries(1, 100)
	c.RunFor(5 * time.Second)
	require.Equal(t, errcode.InsufficientReplicas, owner.log.Status().Code)

	c.addNode()
	c.RunFor(5 * time.Second)
	require.Equal(t, errcode.NoQuorum, owner.log.Status().Code)
	require.False(t, owner.isOpen)

	c.authority.HasQuorum = true
	owner.waitUntilCommitted(time.Second)
}

func TestEpochCannotBeOpenedTwice(t *testing.T) {
	t.Parallel()
	c, first := startLog(t, 3, 1)
	first.log.Close()
	second := &testOwner{history: first.history}
	second.log = c.nodes["n0"].service.Open(first.history.getRecord(), second)
	c.RunFor(time.Second)
	require.True(t, second.isFenced)
	require.False(t, second.isAdopted)
}

func TestFailoverSyncsEntriesFromTheClaimOfAnotherNode(t *testing.T) {
	t.Parallel()
	c, h := startWithUnknownTail(t)
	name := c.listOtherNodes(h.findOwner().listReplicas()...)[0]
	c.interceptMessages(func(_ sim.Packet, message *replogpb.Message) bool { return message.GetReadReply() == nil })
	owner := h.startOn(name, "n19")
	c.RunFor(4 * testRound)
	require.Equal(t, phaseAdopting, owner.log.phase)

	standby := c.nodes["n1"].service.replicas.GetOrCreate(h.task)
	known, commitIndex := standby.KnownManifest()
	extent := manifest.Extent{Epoch: known.Version.Epoch, First: owner.log.commitIndex + 1, Last: 13}
	write := &replogpb.Write{Incarnation: c.nodes[name].env.Self.Incarnation, FirstIndex: 1, CommitIndex: commitIndex, Entries: &replogpb.Entries{
		Epoch: extent.Epoch, FirstIndex: extent.First, Data: standby.Read(extent, maxWriteBytes),
	}}
	c.nodes[name].service.server.serveWrite(request{from: "n1", task: h.task, epoch: owner.log.epoch}, write)
	c.waitUntil(5*time.Second, "the log opens", func() bool { return owner.log.phase == phaseOpen })
}

func TestIdleLogCountsCommittedEntriesThatItsFirstFsyncMissed(t *testing.T) {
	t.Parallel()
	c, previous := startLog(t, 5, 10)
	previous.commitEntries(1, maxUnannouncedBytes)
	c.RunFor(2 * noticeDelay)
	c.failNodes("n0")
	owner := previous.history.startOn("n1", "n2")
	c.waitUntil(time.Second, "the first fsync ends", func() bool { return len(owner.log.synced) > 0 })
	require.False(t, owner.isAdopted)

	owner.log.synced = nil // The state of a replica that received its entries after that fsync.
	owner.waitUntilRepaired(5 * time.Second)
}
