package epaxos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/base/timescale"
)

func TestCommandOfAFadingCoordinatorIsRecoveredOnlyAfterTheFailureTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 2300 * time.Millisecond
	c := newCluster(t, 1, 5, 5)
	for _, host := range c.world.Hosts() {
		host.Env().Network.SetTimeScale(timescale.New(timeout))
	}
	countRecoveries := func() uint64 { return c.sumCounters(func(counters Counters) uint64 { return counters.Recoveries }) }
	c.blockLinks(listRange(1, 5), []int{0})
	c.proposeWrite(0, 0)
	c.world.RunFor(round)
	c.blockLinks([]int{0}, listRange(1, 5))
	c.world.RunFor(2 * time.Second)
	require.Zero(t, countRecoveries())
	c.waitUntil(time.Second, "the other voters have decided the command", func() bool { return c.haveConverged(listRange(1, 5)) && countRecoveries() > 0 })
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
