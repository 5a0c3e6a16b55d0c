package epaxos

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
	"furrow.example/furrow/internal/platform"
)

func countDownloads(counters Counters) uint64 { return counters.SnapshotDownloads }

func (c *cluster) listStreams(index int) []platform.Stream {
	return c.hosts[index].Env().Store.ListStreams(platform.SpaceConsensus)
}

func TestDisjointVotersDownloadSnapshotAndOldOnesDeleteIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3, 6)
	c.snapshotPaddingBytes = 3 << 20
	c.world.Link.Loss = 0.02
	c.executeWrite(0, 0)
	c.blockLinks([]int{0, 1, 2}, []int{3, 4, 5})
	c.proposeReconfigure(0, 3, 4, 5)
	c.world.RunFor(time.Minute)
	c.restartNodes(0, 1, 2)

	c.healNetwork()
	c.waitForVoters(10*time.Second, 3, 4, 5)
	require.EqualValues(t, 1, c.nodes[3].state.Registers[0].LastWriter)
	require.EqualValues(t, 3, c.sumCounters(countDownloads))
	c.world.RunFor(5 * time.Second)
	for index := range 3 {
		require.Equal(t, []platform.Stream{newStream(streamHeader, 0, 0)}, c.listStreams(index))
	}
}

func TestReconfigureBoundsLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3, 3)
	c.executeWrite(0, 0)
	c.proposeReconfigure(0, 0, 1, 2)
	c.waitForVoters(2*round, 0, 1, 2)
	require.Zero(t, c.nodes[1].group.InstanceCount())
	require.Equal(t, []platform.Stream{newStream(streamHeader, 0, 0)}, c.listStreams(1))
}

func TestLearnerAheadOfBarrierBecomesVoterWithoutDownload(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2, 3)
	c.world.Isolate("n2")
	c.proposeReconfigure(0, 0, 1, 2)
	c.executeWrite(0, 0)
	c.nodes[2].learnFrom(c.nodes[0])
	c.healNetwork()
	c.executeWrite(2, 0)
	c.waitForVoters(time.Second, 0, 1, 2)
	require.Zero(t, c.sumCounters(countDownloads))

	c.restartNodes(0, 1, 2)
	c.waitForVoters(3*time.Second, 0, 1, 2)
	require.EqualValues(t, 2, c.nodes[2].state.Registers[0].LastWriter)
}

func TestLaggingVoterCrossesBarrierWithoutDownload(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4, 4)
	c.world.Isolate("n2")
	resubmitted := c.proposeWrite(2, 0)
	c.proposeReconfigure(0, 0, 1, 2, 3)
	c.executeWrite(0, 0)
	c.healNetwork()
	c.waitForVoters(2*time.Second, 0, 1, 2, 3)
	require.True(t, c.history.hasExecuted(resubmitted))
	require.Zero(t, c.sumCounters(countDownloads))
}

func TestOnlyOneConcurrentReconfigureTakesEffect(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5, 5)
	c.proposeReconfigure(0, 0, 1, 2)
	c.proposeReconfigure(1, 1, 2, 3)
	c.world.RunFor(round)
	resubmitted, abandoned := c.proposeWrite(2, 0), c.proposeWrite(4, 0)
	c.world.RunFor(5 * time.Second)

	require.Equal(t, Config{Epoch: 2, Voters: c.listMembers(0, 1, 2)}, c.nodes[3].group.Config())
	require.Equal(t, []Command{{Voters: c.listMembers(1, 2, 3)}}, c.nodes[1].abandoned)
	require.Equal(t, []Command{abandoned.encode()}, c.nodes[4].abandoned)
	require.True(t, c.history.hasExecuted(resubmitted))
}

func TestForcedRecoverySupersedesReturningVoters(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5, 5)
	c.executeWrite(0, 0)
	for _, host := range c.hosts[1:] {
		host.Crash()
	}
	node, changeCount := c.nodes[0], 0
	node.group.Watch(func() { changeCount++ })
	forced := Config{Epoch: 1 << 32, Voters: c.listMembers(0)}
	node.setState(applicationState{Config: forced, Registers: node.state.Registers})
	node.group.Adopt(forced)
	node.group.Adopt(forced)
	require.Equal(t, 1, changeCount)
	c.executeWrite(0, 0)

	c.restartNodes(1, 2)
	c.world.RunFor(time.Second)
	require.Equal(t, forced, c.nodes[1].group.Config())
	require.Len(t, c.listStreams(1), 1)
}

// The other voters learn that epoch 2 exists, but its only snapshot is lost. They must finish epoch 1 themselves.
func TestRestartedVotersFinishEpochAfterLosingOnlySnapshot(t *testing.T) {
	t.Parallel()
	c, survivors := newCluster(t, 1, 9, 9), listRange(1, 9)
	c.connectOnly(listRange(0, 9), epaxospb.Kind_KIND_COMMIT)
	c.proposeReconfigure(0, listRange(0, 9)...)
	c.world.RunFor(round)
	c.filterMessages(func(from, _ int, envelope *epaxospb.Envelope) bool {
		return from != 0 || envelope.GetAnnouncement() != nil
	})
	c.restartNodes(survivors...)
	c.world.RunFor(round)
	require.EqualValues(t, 2, c.nodes[1].group.Config().Epoch)
	c.hosts[0].Crash()
	c.waitForVoters(10*time.Second, survivors...)
}

// Voter 0 replaces voters 3 and 4 with nodes 5 and 6. One fault hits one node at each step of that, and voter 4
// then returns on its disk from before the Reconfigure.
func TestFaultCase07FaultAtEachStepOfReconfigure(t *testing.T) {
	t.Parallel()
	faults := map[string]func(c *cluster, index int){
		"crash":     func(c *cluster, index int) { c.hosts[index].Crash() },
		"partition": func(c *cluster, index int) { c.world.Isolate(c.hosts[index].Name) },
	}
	for name, injectFault := range faults {
		for _, failedIndex := range []int{0, 1, 3, 5} {
			for delay := time.Duration(0); delay <= 10*round; delay += syncDelay {
				t.Run(fmt.Sprintf("%s/node=%d/delay=%v", name, failedIndex, delay), func(t *testing.T) {
					c := newCluster(t, 1, 5, 7)
					c.executeWrite(4, 1)
					image := c.hosts[4].CopyDisk()
					c.proposeReconfigure(0, 0, 1, 2, 5, 6)
					c.proposeWrite(2, 0)
					c.world.RunFor(delay)
					injectFault(c, failedIndex)
					c.world.RunFor(3 * time.Second)

					c.hosts[4].RestoreDisk(image)
					c.hosts[4].Start()
					c.healNetwork()
					c.forbidVotes(4, 1)
					c.hosts[failedIndex].Start()
					c.world.RunFor(3 * time.Second)
					c.executeWrite(2, 0)
					c.waitForVoters(10*time.Second, 2, 6)
					require.EqualValues(t, 1, c.nodes[6].state.Registers[1].LastWriter)
					require.Equal(t, c.nodes[2].group.Config(), c.nodes[4].group.Config())
					require.Len(t, c.listStreams(4), 1, "the removed voter keeps only a header")
				})
			}
		}
	}
}

func TestFaultCase07RemovedVotersDoNotReviveEpoch(t *testing.T) {
	t.Parallel()
	c, oldVoters, newVoters := newCluster(t, 1, 3, 6), listRange(0, 3), listRange(3, 6)
	c.world.Isolate("n2")
	c.executeWrite(0, 1) // The others count voter 2 as absent from now on.
	c.proposeReconfigure(0, newVoters...)
	c.waitForVoters(5*time.Second, newVoters...)
	c.world.RunFor(time.Minute)

	// Voter 2 still runs epoch 1, and never hears a redirect.
	c.restartNodes(0, 1)
	c.healNetwork()
	c.blockLinks(newVoters, oldVoters)
	c.filterMessages(func(_, to int, envelope *epaxospb.Envelope) bool {
		require.False(t, to == 2 && isVote(envelope), "vote in a deleted epoch")
		return to != 2 || envelope.GetAnnouncement() == nil
	})
	stale := c.proposeWrite(2, 0)
	c.world.RunFor(time.Minute)
	require.False(t, c.history.hasExecuted(stale))

	c.healNetwork()
	c.world.RunFor(5 * time.Second)
	require.Equal(t, []Command{stale.encode()}, c.nodes[2].abandoned)
}
