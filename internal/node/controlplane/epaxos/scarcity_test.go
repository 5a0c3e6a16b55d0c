package epaxos

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/platform"
)

func TestCommandOfAFadingCoordinatorIsRecoveredOnlyAfterTheFailureTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 2300 * time.Millisecond
	c := newCluster(t, 1, 5, 5)
	for _, host := range c.world.Hosts() {
		host.Env().Network.SetTimeScale(timescale.New(timeout))
	}
	c.blockLinks(listRange(1, 5), []int{0})
	c.proposeWrite(0, 0)
	c.world.RunFor(round)
	c.blockLinks([]int{0}, listRange(1, 5))
	c.world.RunFor(2 * time.Second)
	require.Zero(t, c.countRecoveries())
	c.waitUntil(time.Second, "the other voters have decided the command", func() bool { return c.haveConverged(listRange(1, 5)) && c.countRecoveries() > 0 })
}

func TestVoterIsAbsentOnlyAfterThreeFailureTimeouts(t *testing.T) {
	t.Parallel()
	const timeout = 4 * time.Second
	c := newCluster(t, 1, 3, 3)
	for _, host := range c.world.Hosts() {
		host.Env().Network.SetTimeScale(timescale.New(timeout))
	}
	hasException := func() bool {
		return c.sumCounters(func(counters Counters) uint64 { return counters.AbsenceExceptions }) > 0
	}
	c.hosts[2].Crash()
	c.proposeWrite(0, 0)
	require.False(t, c.world.RunUntil(3*timeout, hasException))
	c.waitUntil(timeout, "two voters continue", hasException)
}

func (c *cluster) setMessageTime(messageTime time.Duration) {
	for _, host := range c.hosts {
		host.MessageTime = messageTime
	}
}

func (c *cluster) countRecoveries() uint64 {
	return c.sumCounters(func(counters Counters) uint64 { return counters.Recoveries })
}

func TestOnlyOneOfManySlowVotersReconfiguresAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c, voters := newCluster(t, seed, MaxVoters, MaxVoters), listRange(0, MaxVoters)
		c.setMessageTime(time.Millisecond)
		c.restartNodes(voters...)
		c.waitForVoters(4*time.Second, voters...)
		require.Less(t, c.countRecoveries(), uint64(2*proposalWindow), "seed %d", seed)
	}
}

func TestOverloadedVotersResumeAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := newCluster(t, seed, MaxVoters, MaxVoters)
		c.setMessageTime(5 * time.Millisecond)
		c.restartNodes(listRange(0, MaxVoters)...)
		c.waitUntil(35*time.Second, "new epoch on all nodes", func() bool {
			return !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.group.config.Epoch == 1 })
		})
	}
}

func TestRestartContinuesIfTheReconfiguringVoterFails(t *testing.T) {
	t.Parallel()
	c, voters := newCluster(t, 1, MaxVoters, MaxVoters), listRange(0, MaxVoters)
	c.restartNodes(voters...)
	c.waitUntil(time.Second, "recovery", func() bool { return c.countRecoveries() > 0 })
	c.world.RunFor(round)
	c.hosts[0].Crash()
	c.waitForVoters(2*time.Second, voters[1:]...)
}

// backloggedNetwork reports a standing queue.
type backloggedNetwork struct{ platform.BudgetNetwork }

func (backloggedNetwork) QueueDelay() time.Duration { return time.Second }

func (c *cluster) reportBacklogs() {
	for index, node := range c.nodes {
		env := &node.group.replica.env
		env.Budget = platform.NewBudget(env.Clock, backloggedNetwork{c.hosts[index].Env().Network.(platform.BudgetNetwork)})
	}
}

func TestVotersThatAreBehindRecoverTheCommandOfARestartedCoordinator(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5, 5)
	c.reportBacklogs()
	c.proposeWrite(0, 0)
	c.world.RunFor(roundTripTime * 3 / 4)
	c.restartNodes(0)
	c.waitUntil(time.Second, "recovery", func() bool { return c.countRecoveries() > 0 })
}

func TestVotersThatAreBehindRecoverOnlyTheCommandOfASilentCoordinator(t *testing.T) {
	t.Parallel()
	for _, crashDelay := range []time.Duration{0, 700 * time.Millisecond, time.Minute} {
		c := newCluster(t, 1, 5, 5)
		c.reportBacklogs()
		c.proposeWrite(0, 0)
		c.hosts[0].MessageTime = 400 * time.Millisecond
		c.world.After(round+crashDelay, c.hosts[0].Crash)
		c.world.RunFor(round)
		c.waitForVoters(min(crashDelay, 3*time.Second)+time.Second, listRange(1, 5)...)
		require.Equal(t, crashDelay < time.Minute, c.countRecoveries() > 0, "crashDelay %v", crashDelay)
	}
}
