package coordinator

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/nodeproc"
	"furrow.example/furrow/internal/testing/testbed/radio"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

func TestEachActionChangesOnlyItsConditions(t *testing.T) {
	otherSide := []netip.AddrPort{netip.AddrPortFrom(netip.IPv6Loopback(), 5)}
	for fields, change := range map[string]func(*nodeproc.Conditions){
		"disconnect":                  func(c *nodeproc.Conditions) { c.IsDisconnected = true },
		"pause":                       func(c *nodeproc.Conditions) { c.IsPaused = true },
		"partition":                   func(c *nodeproc.Conditions) { c.BlockedOutbound, c.BlockedInbound = otherSide, otherSide },
		"partition_one_way":           func(c *nodeproc.Conditions) { c.BlockedOutbound = otherSide },
		"degrade, network: {loss: 0}": func(c *nodeproc.Conditions) { c.Radio.Loss = 0 },
		"fill_disk":                   func(c *nodeproc.Conditions) { c.Disk.IsFull = true },
		"slow_disk, fsync_delay: 1s":  func(c *nodeproc.Conditions) { c.Disk.SyncDelay = time.Second },
		"clock_skew, offset: -1h":     func(c *nodeproc.Conditions) { c.ClockOffset = -time.Hour },
	} {
		expected := nodeproc.Conditions{IsMeasured: true, Radio: radio.Conditions{
			RoundTripTime: 40 * time.Millisecond, Jitter: 10 * time.Millisecond, Loss: 0.01, BitsPerSecond: 20e6,
			Fades: radio.Fades{MeanInterval: time.Minute, Min: 100 * time.Millisecond, Max: 300 * time.Millisecond},
		}}
		expected.Disk.SyncDelay = 7 * time.Millisecond
		change(&expected)
		f, definition := newTestFleet(t, "select: {random: 5}, action: "+fields)
		f.addFault(definition, "abcde")
		require.Equal(t, expected, f.computeConditions(f.byName["a"]), fields)
	}
}

func TestPowerLossAndKillStopInTheirOwnWays(t *testing.T) {
	for action, expected := range map[string]nodeproc.StopMode{"power_loss": nodeproc.StopPowerLoss, "kill": nodeproc.StopKill, "pause": 0} {
		f, definition := newTestFleet(t, "select: {random: 1}, action: "+action)
		f.addFault(definition, "a")
		require.Equal(t, expected, f.byName["a"].findStopMode(), action)
	}
}

func TestQuorumFollowsTheFaultLog(t *testing.T) {
	f, partition := newTestFleet(t, "select: {random: 2}, action: partition")
	f.addFault(partition, "ab")
	require.Equal(t, f.byName["a"].getSide(), f.updateQuorum(time.Second))
	require.True(t, f.hasQuorum)
	require.Equal(t, []time.Duration{never, time.Second}, []time.Duration{f.byName["a"].lacksQuorumSince, f.byName["d"].lacksQuorumSince})

	f.addFault(scenario.Fault{Action: scenario.Pause}, "b")
	f.updateQuorum(2 * time.Second)
	require.False(t, f.hasQuorum)

	f.byName["a"].isRetired, f.byName["b"].alteredInConfig = true, f.voters.ConfigEpoch-1
	require.Nil(t, f.findDestroyedQuorum())
	f.byName["c"].alteredInConfig = f.voters.ConfigEpoch
	require.Equal(t, []string{"a", "c"}, f.findDestroyedQuorum().Nodes)
}

func TestTaskRunsOnALaterOwnerOfTheSameEpoch(t *testing.T) {
	t.Parallel()
	f, definition := newTestFleet(t, "select: {random: 1}, action: disconnect")
	task := f.tasks.Get(f.plan.Topology.ListAllTasks()[0])
	status := &history.Status{Tasks: []history.TaskStatus{{Task: "0.0.0", Epoch: 1, State: "running"}}}
	f.addFault(definition, "a")
	f.observe(checker.Record{Time: f.now(), Node: "e", Event: status})
	require.True(t, f.isTaskRunning(task))
	f.addFault(definition, "e")
	require.False(t, f.isTaskRunning(task))
}
