package platform

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/base/timescale"
)

// budgetEnv is the clock and the network of a Budget.
type budgetEnv struct {
	Clock
	Network
	now, inboxDelay time.Duration
	silentPeerCount int
	scale           timescale.Scale
}

func (e *budgetEnv) Now() time.Duration         { return e.now }
func (e *budgetEnv) QueueDelay() time.Duration  { return 0 }
func (e *budgetEnv) InboxDelay() time.Duration  { return e.inboxDelay }
func (e *budgetEnv) MeasureUplink() Uplink      { return Uplink{} }
func (e *budgetEnv) TimeScale() timescale.Scale { return e.scale }

func (e *budgetEnv) CountSilentPeers(_, _ time.Duration) int { return e.silentPeerCount }

func countAdmissions(admit func(Work) bool) (count int) {
	for admit(WorkDial) {
		count++
	}
	return count
}

func TestBudgetRefillsWithTimeScale(t *testing.T) {
	t.Parallel()
	for _, timeout := range []time.Duration{timescale.BaseTimeout, 3 * time.Second} {
		env := &budgetEnv{scale: timescale.New(timeout)}
		budget := NewBudget(env, env)
		require.Equal(t, budgetBurst, countAdmissions(budget.AdmitOptional))
		env.now += timeout
		require.Equal(t, budgetPerTimeout, countAdmissions(budget.AdmitOptional))
		env.now += budget.RetryDelay()
		require.True(t, budget.AdmitOptional(WorkMove))
	}
}

func TestBudgetAdmitsOnlyRepairsWhileNodeIsBehind(t *testing.T) {
	t.Parallel()
	env := &budgetEnv{inboxDelay: time.Second}
	budget := NewBudget(env, env)
	require.False(t, budget.AdmitOptional(WorkDial))
	require.True(t, budget.AdmitRepair(WorkDial))

	env.now, env.inboxDelay = timescale.BaseTimeout-1, 0
	require.False(t, budget.AdmitOptional(WorkDial))
	env.now++
	require.Equal(t, budgetBurst, countAdmissions(budget.AdmitOptional))
	require.Equal(t, budgetBurst, countAdmissions(budget.AdmitRepair), "optional work must leave a burst for repairs")
}

func TestBudgetAdmitsOnlyRepairsWhileSeveralPeersAreSilent(t *testing.T) {
	t.Parallel()
	env := &budgetEnv{silentPeerCount: minUnroutedPeerCount}
	budget := NewBudget(env, env)
	require.False(t, budget.AdmitOptional(WorkRelaySearch))
	require.True(t, budget.AdmitRepair(WorkFollowerChange))
	require.False(t, budget.IsBehind())

	env.now, env.silentPeerCount = timescale.BaseTimeout, minUnroutedPeerCount-1
	require.True(t, budget.AdmitOptional(WorkRelaySearch))
}
