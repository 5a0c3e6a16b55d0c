package epaxos

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
)

const round = roundTripTime + syncDelay

func TestFastPathTakesOneRoundTripAndOneSync(t *testing.T) {
	t.Parallel()
	for voterCount := 1; voterCount <= MaxVoters; voterCount++ {
		t.Run(fmt.Sprintf("voters=%d", voterCount), func(t *testing.T) {
			c := newCluster(t, 1, voterCount, voterCount)
			expected := round
			if voterCount == 1 {
				expected = syncDelay
			}
			require.Equal(t, expected, c.executeWrite(0, 0))
			require.EqualValues(t, 1, c.nodes[0].group.Counters().FastCommits)
			c.waitForVoters(roundTripTime/2, listRange(0, voterCount)...)
		})
	}
}

func TestOnlyConflictingCommandsLeaveFastPath(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 9, 9)
	countSlowCommits := func(counters Counters) uint64 { return counters.SlowCommits }
	for index := range 3 {
		_, err := c.tryPropose(index, 1<<3, 1<<index)
		require.NoError(t, err)
	}
	c.waitForVoters(2*round, listRange(0, 9)...)
	require.Zero(t, c.sumCounters(countSlowCommits))

	for index := range 3 {
		c.proposeWrite(index, 0)
	}
	c.waitForVoters(3*round, listRange(0, 9)...)
	require.EqualValues(t, 2, c.sumCounters(countSlowCommits))
}

func TestMissingFastQuorumCostsFractionOfRound(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 9, 9)
	for _, host := range c.hosts[5:] {
		host.Crash()
	}
	require.LessOrEqual(t, c.executeWrite(0, 0), 2*round+roundTripTime/2)
	require.EqualValues(t, 1, c.nodes[0].group.Counters().SlowCommits)
}

func TestSlowDisksCauseNoRecovery(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5, 5)
	for _, host := range c.hosts {
		host.SyncDelay = time.Second
	}
	require.Equal(t, roundTripTime+time.Second, c.executeWrite(0, 0))
	require.Zero(t, c.sumCounters(func(counters Counters) uint64 { return counters.Recoveries }))
}

func TestProposalWindowAndQueueAreBounded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3, 3)
	c.world.Isolate("n0")
	for range 5 * proposalWindow {
		c.proposeWrite(0, 0)
	}
	require.Equal(t, proposalWindow, c.nodes[0].group.InstanceCount())
	c.payloadPaddingBytes = 256 << 10
	for range maxQueueBytes/c.payloadPaddingBytes - 1 {
		c.proposeWrite(0, 0)
	}
	_, err := c.tryPropose(0, 0, 1)
	require.ErrorIs(t, err, ErrQueueFull)

	c.healNetwork()
	c.waitForVoters(5*time.Second, 0, 1, 2)
	require.Len(t, c.history.executions, int(c.lastOperationID)-1)
	require.Greater(t, c.nodes[1].group.LogBytes(), int64(maxQueueBytes/2))
	c.proposeWrite(0, 0)
}

func TestProposeRejectsInvalidCalls(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 2)
	require.ErrorIs(t, c.nodes[1].group.Propose(Command{}), ErrNotVoter)
	require.ErrorIs(t, c.nodes[0].group.Propose(Command{Payload: make([]byte, MaxCommandBytes)}), ErrInvalidCommand)
	require.ErrorIs(t, c.nodes[0].group.Propose(Command{Voters: c.listMembers(0, 0)}), ErrInvalidCommand)
}

func TestVoterCatchesUpWithoutNewCommands(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5, 5)
	c.filterMessages(func(from, to int, _ *epaxospb.Envelope) bool { return from != 4 && to != 4 })
	c.payloadPaddingBytes = maxBatchBytes / 10
	for index := range 80 {
		c.executeWrite(index%4, index%keyCount)
	}
	c.world.RunFor(time.Minute)
	c.healNetwork()
	c.waitForVoters(maxStatusInterval+time.Second, listRange(0, 5)...)
	require.EqualValues(t, 80, c.nodes[4].group.Counters().CatchUpCommits)
}

func TestIdleVoterSendsOneStatusPerInterval(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, MaxVoters, 2*MaxVoters)
	c.executeWrite(0, 0)
	c.world.RunFor(time.Minute)
	before := c.world.Traffic()
	c.world.RunFor(10 * maxStatusInterval)
	require.EqualValues(t, 10*MaxVoters, c.world.Traffic().MessageCount-before.MessageCount)
}

// awaitAnswer runs the cluster until the callback passed to ask has been called.
func (c *cluster) awaitAnswer(ask func(done func(bool))) bool {
	var answer *bool
	ask(func(result bool) { answer = &result })
	c.waitUntil(10*time.Second, "answer", func() bool { return answer != nil })
	return *answer
}

func (c *cluster) checkQuorum(index int) bool {
	return c.awaitAnswer(func(done func(bool)) { c.nodes[index].group.CheckQuorum(time.Second, done) })
}

func TestCheckQuorum(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5, 6)
	require.False(t, c.checkQuorum(5), "node without a configuration")
	c.nodes[5].learnFrom(c.nodes[0])
	c.hosts[1].Crash()
	c.hosts[2].Crash()
	require.True(t, c.checkQuorum(0))
	require.True(t, c.checkQuorum(5))
	c.hosts[3].Pause()
	require.False(t, c.checkQuorum(0))
	c.hosts[1].Start()
	require.False(t, c.checkQuorum(0), "a restarted voter does not complete a majority")
	c.hosts[3].Resume()
	require.True(t, c.checkQuorum(0))
}
