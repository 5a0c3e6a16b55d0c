package measure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/report"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

func TestTimeBreakdownNamesLimitsBusiestNodesAndCauses(t *testing.T) {
	t.Parallel()
	definition, err := scenario.Parse([]byte(`{name: test, duration: 1m, nodes: [{class: a, count: 6, disk_limit: 1GiB, fsync_delay: 12ms}],
network: {rtt: 40ms, jitter: 10ms, fades: {mean_interval: 1m, max: 300ms}}}`))
	require.NoError(t, err)
	r := newTestRun()
	for node, busyTime := range map[string]time.Duration{"a": 1, "b": 4, "c": 2} {
		r.record(0, node, &NodeAdded{})
		r.record(0, node, &history.Usage{IsMeasured: true, Elapsed: 10, CPUBusyTime: 2 * busyTime, DownlinkTime: busyTime, SyncTime: 10 - busyTime})
	}
	r.disconnect(1000, true, "a", "d")
	r.acquire(1500, sinkTask, "e", 2)
	r.acquire(1500, sourceTask, "b", 2)
	r.trace(3500, sinkTask, history.LogFenced, 2)
	r.deliver(3700, 1000, 2)
	result := r.finish()
	result.MeasuredSeconds = 60
	CompleteTimeBreakdown(&result, definition)

	breakdown := result.TimeBreakdown
	require.Equal(t, []report.ResourceUse{
		{Name: "cpu", Median: 0.4, Busiest: 0.8, BusiestNode: "b"},
		{Name: "link", Median: 0.2, Busiest: 0.4, BusiestNode: "b"},
		{Name: "disk", Median: 0.8, Busiest: 0.9, BusiestNode: "a"},
	}, breakdown.Resources)
	require.Equal(t, []report.SlowCause{{Cause: "unfinished after notify", Count: 1, MaxMS: 59_000}, {Cause: "fence", Count: 1, MaxMS: 2700}}, breakdown.SlowestCauses)
	require.Contains(t, breakdown.FormatMarkdown(), "| fence | 1 | 2500 | 2500 | 2500 | 2500 | 325 | 2000 | 2000 |")
	require.Equal(t, 412.0, breakdown.Phases[len(phases)-1].LimitMS)
	require.Contains(t, breakdown.SlowestResult, "during: disconnect")
}
