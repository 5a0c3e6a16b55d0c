package epaxos

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
	"furrow.example/furrow/internal/platform/sim"
)

func isVote(envelope *epaxospb.Envelope) bool {
	return slices.Contains([]epaxospb.Kind{
		epaxospb.Kind_KIND_PRE_ACCEPT_REPLY, epaxospb.Kind_KIND_ACCEPT_REPLY,
		epaxospb.Kind_KIND_RECOVER_REPLY, epaxospb.Kind_KIND_VALIDATE_REPLY,
	}, envelope.GetInstance().GetKind())
}

// forbidVotes fails the test if the node sends a vote in epoch.
func (c *cluster) forbidVotes(index int, epoch uint64) {
	c.filterMessages(func(from, _ int, envelope *epaxospb.Envelope) bool {
		if from == index && envelope.GetEpoch() == epoch && isVote(envelope) {
			c.t.Fatalf("node %d voted in epoch %d: %v", index, epoch, envelope)
		}
		return true
	})
}

func TestRestartAfterPowerLossIsUnattended(t *testing.T) {
	t.Parallel()
	for voterCount := 1; voterCount <= MaxVoters; voterCount++ {
		t.Run(fmt.Sprintf("voters=%d", voterCount), func(t *testing.T) {
			c := newCluster(t, 1, voterCount, voterCount)
			c.executeWrite(0, 1)
			for index := range voterCount {
				c.proposeWrite(index, 0)
			}
			c.world.RunFor(round)
			for _, host := range c.hosts {
				host.Crash()
			}
			survivors := listRange(0, voterCount)
			if voterCount >= 9 {
				survivors = survivors[2:]
			}
			start := c.world.Now()
			c.restartNodes(survivors...)
			c.waitForVoters(4*time.Second, survivors...)
			t.Logf("resumed after %v", c.world.Now()-start)
			require.EqualValues(t, 1, c.nodes[survivors[0]].state.Registers[1].LastWriter)
			c.executeWrite(survivors[0], 0)
		})
	}
}

// The command has a bare fast quorum, and all other voters hold a conflicting one. Its coordinator and another of its
// voters then return with old disks, and two more never return.
func TestFastCommitSurvivesTwoRollbacks(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{5, 7, 9, 15} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprintf("voters=%d/seed=%d", voterCount, seed), func(t *testing.T) {
				c, fastQuorum := newCluster(t, seed, voterCount, voterCount), newQuorums(voterCount).fast
				images := []sim.DiskImage{c.hosts[0].CopyDisk(), c.hosts[1].CopyDisk()}
				c.proposeAmong(listRange(fastQuorum, voterCount), epaxospb.Kind_KIND_COMMIT)
				committed := c.proposeAmong(listRange(0, fastQuorum), epaxospb.Kind_KIND_COMMIT)
				require.EqualValues(t, 1, c.nodes[0].group.Counters().FastCommits)

				for index, image := range images {
					c.hosts[index].RestoreDisk(image)
				}
				survivors := listRange(0, voterCount)
				if voterCount >= 9 {
					c.hosts[2].Crash()
					c.hosts[3].Crash()
					survivors = slices.Delete(survivors, 2, 4)
				}
				c.healNetwork()
				c.world.Link.Jitter = syncDelay
				c.restartNodes(survivors...)
				c.waitForVoters(10*time.Second, survivors...)
				require.Contains(t, []uint64{committed.id - 1, committed.id}, c.nodes[0].state.Registers[0].LastWriter)
			})
		}
	}
}

// Only voter 8, which is absent during the restart, has seen the instance of voter 0's first incarnation.
func TestRestartedCoordinatorReusesNoIndex(t *testing.T) {
	t.Parallel()
	c, survivors := newCluster(t, 1, 9, 9), listRange(0, 8)
	image := c.hosts[0].CopyDisk()
	c.proposeAmong([]int{0, 8}, epaxospb.Kind_KIND_UNSPECIFIED)
	c.hosts[8].Crash()
	c.hosts[0].RestoreDisk(image)
	c.healNetwork()
	c.restartNodes(survivors...)
	c.waitForVoters(5*time.Second, survivors...)
	require.True(t, c.history.commits[globalID{1, InstanceID{0, 1}}].isNop)
}

func TestRestartedVoterDoesNotVoteWhileMajorityExists(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5, 5)
	image := c.hosts[4].CopyDisk()
	c.executeWrite(4, 0)
	c.hosts[4].RestoreDisk(image)
	c.hosts[4].Start()
	c.forbidVotes(4, 1)
	for range 10 {
		c.executeWrite(0, 0)
		c.world.RunFor(time.Second)
	}
	require.False(t, c.nodes[4].group.IsVoter())
	require.Equal(t, c.nodes[0].state, c.nodes[4].state)

	c.proposeReconfigure(0, listRange(0, 5)...)
	c.waitForVoters(time.Second, listRange(0, 5)...)
}

func TestVoterWithAnotherDiskIsNotCounted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3, 3)
	c.hosts[1].Pause()
	c.hosts[2].WipeDisk()
	c.hosts[2].Start()
	c.forbidVotes(2, 1)
	proposed := c.proposeWrite(0, 0)
	c.world.RunFor(20 * time.Second)
	require.False(t, c.history.hasExecuted(proposed))
	require.False(t, c.checkQuorum(0))

	c.hosts[1].Resume()
	c.waitForVoters(2*time.Second, 0, 1)
	require.True(t, c.history.hasExecuted(proposed))
}

func TestUnusableSnapshotIsReplacedAndVotesAreKept(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3, 3)
	c.executeWrite(0, 0)
	store := c.hosts[2].Env().Store
	store.Put(applicationStream, 0, []byte("corrupt"))
	store.Sync(func() {})
	c.world.RunFor(round)

	c.restartNodes(2)
	require.Zero(t, c.nodes[2].state.Config.Epoch)
	c.world.RunFor(2 * time.Second)
	require.Equal(t, c.nodes[0].state, c.nodes[2].state)
	require.EqualValues(t, 1, c.nodes[2].group.Counters().SnapshotDownloads)
	require.Zero(t, c.nodes[2].group.Counters().CatchUpCommits)
}

func TestFaultCase02RestartedVoterCompletesNoMajority(t *testing.T) {
	t.Parallel()
	for _, isRolledBack := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRolledBack=%t", isRolledBack), func(t *testing.T) {
			c := newCluster(t, 1, 5, 5)
			image := c.hosts[2].CopyDisk()
			c.hosts[3].Pause()
			c.hosts[4].Pause()
			c.blockLinks([]int{0, 1, 2}, []int{3, 4}) // A paused process would otherwise read the messages later.
			c.executeWrite(0, 0)
			c.hosts[0].Pause()
			c.hosts[1].Pause()
			if isRolledBack {
				c.hosts[2].RestoreDisk(image)
			}
			c.restartNodes(2)
			c.healNetwork()
			c.hosts[3].Resume()
			c.hosts[4].Resume()

			conflicting := c.proposeWrite(3, 0)
			c.beginRecovery(4, InstanceID{0, 1})
			c.world.RunFor(30 * time.Second)
			require.Len(t, c.history.commits, 1)

			c.hosts[0].Resume()
			c.hosts[1].Resume()
			c.waitForVoters(5*time.Second, 0, 1, 3, 4)
			require.EqualValues(t, 1, c.history.executions[conflicting.id].result[0].LastWriter)
		})
	}
}

// Only a bare majority has the command, and two of those voters lose it during a power loss of all.
func TestPowerLossWithWipedVotersIsUnattended(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{5, 7} {
		for wipedCount := 1; wipedCount <= maxRollbacks; wipedCount++ {
			t.Run(fmt.Sprintf("voters=%d/wiped=%d", voterCount, wipedCount), func(t *testing.T) {
				c, majority := newCluster(t, 1, voterCount, voterCount), newQuorums(voterCount).majority
				image := c.hosts[1].CopyDisk()
				c.blockLinks(listRange(0, majority), listRange(majority, voterCount))
				c.executeWrite(0, 0)
				c.hosts[1].RestoreDisk(image)
				for index := range wipedCount {
					c.hosts[index].WipeDisk()
				}
				c.restartNodes(listRange(0, voterCount)...)
				c.healNetwork()
				c.waitForVoters(10*time.Second, listRange(wipedCount, voterCount)...)
				require.EqualValues(t, 1, c.nodes[majority].state.Registers[0].LastWriter)
			})
		}
	}
}

func TestWipedVotersDoNotReplaceTheAbsentIntactOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5, 5)
	c.blockLinks([]int{0, 1, 2}, []int{3, 4})
	c.executeWrite(0, 0)
	c.hosts[0].WipeDisk()
	c.hosts[1].WipeDisk()
	c.hosts[2].Crash()
	c.restartNodes(0, 1, 3, 4)
	c.healNetwork()
	c.world.RunFor(30 * time.Second)
	require.Len(t, c.history.commits, 1)

	c.restartNodes(2)
	c.waitForVoters(10*time.Second, 2, 3, 4)
	require.EqualValues(t, 1, c.nodes[4].state.Registers[0].LastWriter)
}

func TestThreeVotersSurviveTwoLosses(t *testing.T) {
	t.Parallel()
	for _, isWiped := range []bool{false, true} {
		t.Run(fmt.Sprintf("isWiped=%t", isWiped), func(t *testing.T) {
			c := newCluster(t, 1, 3, 3)
			images := []sim.DiskImage{c.hosts[0].CopyDisk(), c.hosts[1].CopyDisk()}
			c.executeWrite(0, 0)
			c.world.Isolate(c.hosts[2].Name)
			c.proposeWrite(0, 1) // The history fails the test if this executes and is then lost.
			c.world.RunFor(absenceProbeCount * absenceProbeTimeout)

			for index, image := range images {
				c.hosts[index].RestoreDisk(image)
			}
			if isWiped {
				c.hosts[0].WipeDisk()
			}
			c.restartNodes(0, 1)
			c.healNetwork()
			c.waitForVoters(5*time.Second, 1, 2)
			require.Len(t, c.nodes[2].group.Config().Voters, 3)
			require.EqualValues(t, 1, c.nodes[2].state.Registers[0].LastWriter)
			require.Less(t, c.executeWrite(2, 1), time.Second)
		})
	}
}

func TestTwoOfThreeVotersCommitOnlyWhileTheThirdIsAbsent(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3, 3)
	for range 2 {
		c.world.Isolate(c.hosts[2].Name)
		require.Greater(t, c.executeWrite(0, 0), absenceProbeCount*absenceProbeTimeout)
		require.Less(t, c.executeWrite(1, 0), time.Second)
		c.healNetwork()
		c.executeWrite(2, 0)
	}
}

func TestIsolatedVoterCountsNoOtherAsAbsent(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3, 3)
	c.world.Isolate(c.hosts[0].Name)
	proposed := c.proposeWrite(0, 0)
	c.world.RunFor(time.Minute)
	c.healNetwork()
	c.world.Isolate(c.hosts[2].Name)
	c.world.RunFor(5 * time.Second)
	require.False(t, c.history.hasExecuted(proposed))
}

func TestVoterWithSlowDiskIsNotAbsent(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3, 3)
	c.hosts[2].SyncDelay = 2 * absenceProbeTimeout
	for range 10 {
		c.proposeWrite(0, 0)
		require.False(t, c.world.RunUntil(2*time.Second, func() bool { return c.nodes[0].group.replica.quorums.regular < 3 }))
	}
}

// Voter 2 alone executes a Reconfigure and announces the next epoch. It then loses all state of the ended one.
func TestEpochEndsAgainWithoutTheVoterThatSkipsIt(t *testing.T) {
	t.Parallel()
	for _, isWiped := range []bool{false, true} {
		t.Run(fmt.Sprintf("isWiped=%t", isWiped), func(t *testing.T) {
			c, voters := newCluster(t, 1, 5, 5), listRange(0, 5)
			image := c.hosts[2].CopyDisk()
			c.proposeReconfigure(2, voters...)
			c.world.RunFor(time.Second)
			c.filterMessages(func(_, _ int, envelope *epaxospb.Envelope) bool {
				return isVote(envelope) || envelope.GetInstance().GetKind() == epaxospb.Kind_KIND_PRE_ACCEPT ||
					envelope.GetAnnouncement() != nil || envelope.GetStatus() != nil
			})
			c.proposeReconfigure(2, voters...)
			c.waitUntil(time.Minute, "announcement", func() bool { return c.nodes[0].group.Config().Epoch == 3 })

			c.hosts[2].RestoreDisk(image)
			if isWiped {
				c.hosts[2].WipeDisk()
			}
			c.restartNodes(2)
			c.nodes[0].group.sendAnnouncement(c.hosts[2].Name, false)
			c.world.RunFor(round)
			c.restartNodes(1, 3, 4)
			c.healNetwork()
			c.waitForVoters(30*time.Second, 0, 1, 3, 4)
		})
	}
}
