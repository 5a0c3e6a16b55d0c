package replog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

func openAllOn(c *cluster, name, standby string) (owners []*testOwner) {
	for _, h := range c.histories {
		h.assign(name, standby)
	}
	c.RunFor(2 * time.Second)
	for _, h := range c.histories {
		require.True(c.t, h.findOwner().isOpen)
		owners = append(owners, h.findOwner())
	}
	return owners
}

func TestAppendsOfOneIterationShareMessagesAndIdleLogsSendNone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3, 8)
	owners := openAllOn(c, "n0", "n1")
	messageCounts := map[platform.Service]int{}
	c.Intercept = func(packet sim.Packet) bool {
		messageCounts[packet.Service]++
		return true
	}
	for _, owner := range owners {
		owner.appendEntries(10, 100)
	}
	c.RunFor(testRound)
	for _, owner := range owners {
		require.EqualValues(t, 10, owner.commitIndex)
		require.Empty(t, owner.log.uncommitted)
	}
	c.RunFor(2 * time.Second) // One disk mark follows the appends.
	traffic := c.Traffic()
	c.RunFor(time.Minute)
	// Each of three nodes sends its mark to two observers, which acknowledge it.
	require.Equal(t, map[platform.Service]int{platform.ServiceLog: 4, platform.ServiceDiskMark: 12}, messageCounts)
	require.Equal(t, traffic, c.Traffic())
}

func TestFollowersOfIdleLogLearnTrimAndCommitIndex(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 3, 0)
	owner.commitEntries(10, 4096)
	c.RunFor(time.Second)
	first, last := c.nodes["n1"].service.LocalCommitted(owner.history.task)
	require.Equal(t, [2]uint64{1, 10}, [2]uint64{first, last})

	owner.trim(8)
	c.RunFor(time.Second)
	for _, name := range owner.listReplicas() {
		require.Equal(t, 3, c.countEntries(name))
		require.True(t, owner.log.HasReplica(name, 8))
		require.False(t, owner.log.HasReplica(name, 7))
		_, found := c.nodes[name].service.ReadLocal(owner.history.task, 8, owner.log.epoch)
		require.True(t, found)
	}
	require.EqualValues(t, 3*4096, owner.log.RetainedBytes())
}

func TestSilentFollowersAreReplacedWithoutQuorum(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 30, 5)
	c.authority.HasQuorum = false
	isWitness := func(name string) bool {
		return slices.ContainsFunc(owner.history.getRecord().Witnesses.Members, func(m ident.Member) bool { return m.Name == name })
	}
	for _, name := range c.listOtherNodes("n0") {
		if !isWitness(name) || slices.Contains(owner.listReplicas(), name) {
			c.Isolate(name)
		}
	}
	owner.appendEntries(1, 100)
	owner.waitUntilCommitted(testFollowerTimeout + 4*testRound)
	owner.waitUntilRepaired(time.Second)
}

func TestFadeAndOwnerPauseReplaceNoFollower(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 9, 5)
	c.Link.RetransmitFor = time.Minute
	segment := owner.log.segmentVersion

	c.Isolate("n1")
	c.After(300*time.Millisecond, c.Heal)
	owner.commitEntries(1, 100)

	owner.appendEntries(1, 100)
	c.RunFor(time.Millisecond)
	c.Host("n1").Pause()
	c.Host("n0").Pause()
	c.RunFor(5 * time.Second)
	c.Host("n0").Resume()
	c.Host("n1").Resume()
	owner.waitUntilCommitted(time.Second)
	require.Equal(t, segment, owner.log.segmentVersion)
}

func TestIsolatedOwnerContactsFewNodes(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 60, 5)
	contacted := map[string]bool{}
	c.interceptMessages(func(packet sim.Packet, _ *replogpb.Message) bool {
		contacted[packet.To] = true
		return false
	})
	owner.appendEntries(1, 100)
	c.RunFor(time.Minute)
	require.Less(t, len(contacted), 16)
	require.Equal(t, errcode.InsufficientReplicas, owner.log.Status().Code)
	c.Intercept = nil
	owner.waitUntilCommitted(2 * time.Second)
}

func TestIdleLogIsRepairedOnlyOnTheNewFollower(t *testing.T) {
	t.Parallel()
	const entryCount, entryBytes = 1000, 4096
	c, owner := startLog(t, 9, 0)
	owner.commitEntries(entryCount, entryBytes)
	repairBytes := map[string]int{}
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		if _, byteCount, _ := measureEntries(message.GetWrite().GetEntries()); byteCount > 0 {
			require.Equal(t, platform.ClassBulk, packet.Class)
			repairBytes[packet.To] += byteCount
		}
		return true
	})
	c.failNodes("n1")
	c.RunFor(c.authority.ViewDelay)
	require.True(t, owner.log.Status().IsUnderReplicated)
	owner.waitUntilRepaired(time.Second)
	require.Equal(t, map[string]int{owner.listReplicas()[2]: entryCount * entryBytes}, repairBytes)
	owner.history.checkDisks()
}

func TestRepairServesFewestCopiesFirst(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 15, 6)
	var owners []*testOwner
	for position, h := range c.histories {
		standby := "n1"
		if position == len(c.histories)-1 {
			standby = "n5"
		}
		owners = append(owners, h.openOn("n0", standby))
		owners[position].commitEntries(32, 128<<10)
	}
	endangered := owners[len(owners)-1]
	c.failNodes(append(endangered.listReplicas()[1:], "n1")...)
	c.RunFor(c.authority.ViewDelay)
	endangered.waitUntilRepaired(2 * time.Second)
	require.True(t, owners[len(owners)-2].log.Status().IsUnderReplicated)
}

func TestNewStandbyBecomesFollowerOnceItAnswers(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 9, 5)
	previous := owner.listReplicas()
	standby := c.listOtherNodes(previous...)[0]
	c.Block("n0", standby)
	c.apply(controlstate.SetStandby{Task: owner.history.task, Epoch: owner.log.epoch, Standby: standby})
	c.RunFor(10 * time.Second)
	require.Equal(t, previous, owner.listReplicas())

	c.Heal()
	c.RunFor(reviewRetryDelay + time.Second)
	require.Contains(t, owner.listReplicas(), standby)
	require.Equal(t, 5, c.countEntries(standby))
	require.Equal(t, 5, c.countEntries(previous[1])+c.countEntries(previous[2]))
}

func TestReturningReplicaDeletesOnlyOnEvidence(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 9, 5)
	replaced := owner.listReplicas()[2]
	c.failNodes(replaced)
	c.RunFor(time.Second)
	c.Block(replaced, "n0")
	c.Host(replaced).Start()
	c.RunFor(10 * time.Minute)
	require.Equal(t, 5, c.countEntries(replaced))
	c.Heal()
	c.RunFor(sweepInterval + time.Second)
	require.Zero(t, c.countEntries(replaced))
}

func TestWitnessesOfAllLogsAreReplacedByOneProposal(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 20, 8)
	owners := openAllOn(c, "n0", "n1")
	require.Equal(t, 1, c.authority.ProposalCount)
	previous := c.histories[0].getRecord().Witnesses
	previous.Members = slices.DeleteFunc(slices.Clone(previous.Members), func(member ident.Member) bool { return member.Name == "n0" })
	c.failNodes(previous.Members[0].Name, previous.Members[1].Name, previous.Members[2].Name)
	c.RunFor(2 * time.Second)
	require.Equal(t, 2, c.authority.ProposalCount)
	for _, owner := range owners {
		require.NotContains(t, owner.history.getRecord().Witnesses.Members, previous.Members[0])
	}

	c.Host(previous.Members[0].Name).Start()
	returned := c.nodes[previous.Members[0].Name].service.server.witnesses
	require.Len(t, returned.ListTasksWithManifest(), len(owners))
	c.RunFor(sweepInterval)
	require.Empty(t, returned.ListTasksWithManifest())
	require.Len(t, returned.ListTasks(), len(owners))
}

func TestDeletedPipelineLeavesNoRecordOnceConfirmed(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 5, 5)
	c.Host("n1").Crash()
	c.authority.HasQuorum = false
	c.apply(controlstate.DeletePipeline{ID: testPipeline})
	c.Host("n1").Start()
	c.RunFor(time.Minute)
	require.True(t, owner.isFenced)
	require.Equal(t, 5, c.countEntries("n1"))

	c.authority.HasQuorum = true
	c.RunFor(2 * sweepInterval)
	for name, node := range c.nodes {
		require.Zero(t, node.countLogRecords(), name)
	}
}

// BenchmarkAppend measures the CPU time of all three replicas, and of the simulator, per entry of 4 KiB.
func BenchmarkAppend(b *testing.B) {
	const batchSize = 32
	c, owner := startLog(b, 3, 0)
	log, data := owner.log, make([]byte, 4096)
	log.observer = discardingObserver{}
	b.ReportAllocs()
	for b.Loop() {
		if log.Append(data)%batchSize == 0 {
			c.RunFor(testRound)
			log.Trim(log.CommitIndex() + 1)
		}
	}
}

type discardingObserver struct{ Observer }

func (discardingObserver) OnCommit(uint64) {}

func TestCongestedPathCarriesOneWriteOfALogAtATime(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 8, 1)
	c.CongestionChance = 1
	owner.appendEntries(5, maxWriteBytes*3/4)
	c.RunFor(2*testRound - time.Millisecond)
	require.Equal(t, 1+2, c.countEntries("n1"))

	c.CongestionChance = 0
	owner.waitUntilCommitted(2 * testRound)
}

func TestCongestionReplacesOnlyAnUnreachableFollower(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 8, 1)
	replicas := owner.listReplicas()
	c.CongestionChance = 1
	owner.appendEntries(5, maxWriteBytes*3/4)
	c.RunFor(10 * time.Second)
	require.Equal(t, replicas, owner.listReplicas())

	c.Block("n0", "n1")
	owner.appendEntries(5, 1000)
	c.RunFor(3 * testFollowerTimeout)
	require.NotContains(t, owner.listReplicas(), "n1")
}
