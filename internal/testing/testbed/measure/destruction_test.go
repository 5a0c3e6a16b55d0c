package measure

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

func (r *testRun) destroyDisks(at int, nodes ...string) {
	fault := r.disconnect(at, true, nodes...)
	fault.Return = scenario.EmptyDisk
	r.reconnect(at+100, fault, true)
}

func TestDataIsDestroyedOnlyByThreeLossesWithinOneRepairTime(t *testing.T) {
	for name, test := range map[string]struct {
		isDestroyed    bool
		afterTwoLosses func(r *testRun)
	}{
		"third disk is lost":      {true, func(r *testRun) { r.destroyDisks(9000, "c") }},
		"third node only leaves":  {false, func(r *testRun) { r.reconnect(3000, r.disconnect(2000, true, "c"), false) }},
		"another disk is lost":    {false, func(r *testRun) { r.destroyDisks(2000, "d") }},
		"repair has had its time": {false, func(r *testRun) { r.destroyDisks(12_000, "c") }},
		"repair had no quorum": {true, func(r *testRun) {
			r.reconnect(7000, r.disconnect(2000, false, "g"), false)
			r.destroyDisks(12_000, "c")
		}},
		"repair had no source": {true, func(r *testRun) {
			r.reconnect(7000, r.disconnect(2000, true, "c"), false)
			r.destroyDisks(12_000, "c")
		}},
		"repair has finished": {false, func(r *testRun) {
			r.trace(2000, sourceTask, history.LogRepaired, 2, "c", "a", "b")
			r.destroyDisks(3000, "c")
		}},
	} {
		r := newTestRun()
		r.destroyDisks(1000, "a", "b")
		test.afterTwoLosses(r)
		require.Equal(t, test.isDestroyed, r.isDataDestroyed, name)
	}
}
