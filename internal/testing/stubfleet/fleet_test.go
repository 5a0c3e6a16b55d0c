package stubfleet_test

import (
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/status/query/querypb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/stubfleet"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

var (
	seed     = flag.Uint64("seed", 1, "the seed of BenchmarkFleet")
	slowdown = flag.Int("slowdown", 0, "if not 0, BenchmarkFleet models CPUs that are this many times slower")
	duration = flag.Duration("duration", 30*time.Second, "the virtual time for which BenchmarkFleet measures the churn")
)

func TestVotersFailOverAZoneOfStubsUnderChurn(t *testing.T) {
	runtime.LockOSThread()
	fleet, err := stubfleet.Start(1, 300)
	require.NoError(t, err)
	fleet.StartChurn()
	fleet.LoseZones(2, 20*time.Second)
	result := fleet.Measure(15 * time.Second)
	require.Greater(t, result.Assignment.Count, int64(50))
	require.Less(t, result.Assignment.P99, 1500.0)
	require.Zero(t, result.OverdueTaskCount)
	require.Positive(t, result.WitnessChangesPerSecond)

	learner, _, err := fleet.JoinLearner("newcomer")
	require.NoError(t, err)
	rejoin, err := fleet.DisconnectLearner(learner, 5*time.Second)
	require.NoError(t, err)
	require.Less(t, rejoin.Duration, 3*time.Second)
}

func collectGarbage() (heapBytes uint64) {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc
}

// pauseCollector keeps the garbage of one node from being charged to another.
func pauseCollector() (resume func()) {
	collectGarbage()
	percent, limitBytes := debug.SetGCPercent(-1), debug.SetMemoryLimit(12<<30)
	return func() {
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limitBytes)
	}
}

func measurePeriod(fleet *stubfleet.Fleet, duration time.Duration) stubfleet.Result {
	defer pauseCollector()()
	return fleet.Measure(duration)
}

// reportStateSize measures the heap of a copy of the control state.
func reportStateSize(b *testing.B, state *controlstate.State) {
	encoded := platform.Encode(state.Encode())
	heapBytes := collectGarbage()
	var snapshot controlstatepb.Snapshot
	require.NoError(b, snapshot.UnmarshalVT(encoded))
	copied, err := controlstate.DecodeState(&snapshot)
	require.NoError(b, err)
	snapshot.Reset()
	b.ReportMetric(float64(collectGarbage()-heapBytes)/(1<<20), "state-MiB")
	runtime.KeepAlive([]any{copied, encoded})
}

func reportCost(b *testing.B, role string, cost stubfleet.NodeCost) {
	b.ReportMetric(1000*cost.CPUShare, role+"-cpu-ms/s")
	b.ReportMetric(cost.LongestEvent.Seconds()*1000, role+"-longest-ms")
	b.ReportMetric(cost.MessagesPerSecond, role+"-messages/s")
	b.ReportMetric(cost.SentBitsPerSecond/1000, role+"-sent-kbit/s")
	b.ReportMetric(cost.ReceivedBitsPerSecond/1000, role+"-received-kbit/s")
}

func reportFailovers(b *testing.B, phase string, result stubfleet.Result) {
	b.ReportMetric(result.Assignment.P50, phase+"-assign-p50-ms")
	b.ReportMetric(result.Assignment.P99, phase+"-assign-p99-ms")
	b.ReportMetric(float64(result.OverdueTaskCount), phase+"-overdue-tasks")
	b.ReportMetric(float64(result.FalseVerdictCount), phase+"-false-verdicts")
}

// reportStatusCost measures the queries of `furrow cluster status`, and one poll of the dashboard.
func reportStatusCost(b *testing.B, fleet *stubfleet.Fleet) {
	state, startTime := fleet.Learner.Control.State(), fleet.World.Now()
	var names []string
	for _, node := range state.Nodes() {
		if !state.IsDown(node.Member.Name) {
			names = append(names, node.Member.Name)
		}
	}
	isDone := false
	fleet.Learner.Query.CollectReportsThrough(detector.RankVoters(state, ""), names, &querypb.Request{UnhealthyTasks: true}, func(map[string]*querypb.Report) { isDone = true })
	require.True(b, fleet.World.RunUntil(time.Minute, func() bool { return isDone }))
	b.ReportMetric((fleet.World.Now()-startTime).Seconds()*1000, "status-ms")

	fleet.Learner.Overview.DescribeCluster(&furrowv1.GetOverviewRequest{}, func(*furrowv1.Overview) {})
	b.ReportMetric(measurePeriod(fleet, 2*time.Second).Learner.LongestEvent.Seconds()*1000, "dashboard-longest-ms")
}

// reportCatchUps measures a node that joins, and its return after 30 s.
func reportCatchUps(b *testing.B, fleet *stubfleet.Fleet) {
	defer pauseCollector()()
	learner, join, err := fleet.JoinLearner("newcomer")
	require.NoError(b, err)
	rejoin, err := fleet.DisconnectLearner(learner, 30*time.Second)
	require.NoError(b, err)
	for phase, result := range map[string]stubfleet.CatchUp{"join": join, "return": rejoin} {
		b.ReportMetric(result.Duration.Seconds()*1000, phase+"-ms")
		b.ReportMetric(result.LongestEvent.Seconds()*1000, phase+"-longest-ms")
		b.ReportMetric(float64(result.ReceivedBytes)/1000, phase+"-kB")
	}
}

// BenchmarkFleet measures steady churn, and then the loss of two of 40 zones. Run it with -benchtime 1x.
func BenchmarkFleet(b *testing.B) {
	for _, stubCount := range []int{600, 2000, 5000, 10000} {
		b.Run(fmt.Sprint(stubCount), func(b *testing.B) {
			runtime.LockOSThread()
			for b.Loop() {
				fleet, err := stubfleet.Start(*seed, stubCount)
				require.NoError(b, err)
				fleet.StartChurn()
				fleet.World.RunFor(90 * time.Second) // With the catch-ups, the witness sets become as stale as they will stay.
				reportCatchUps(b, fleet)
				reportStateSize(b, fleet.Learner.Control.State())
				fleet.SlowDown(*slowdown)
				churn := measurePeriod(fleet, *duration)
				reportCost(b, "voter", churn.Voter)
				reportCost(b, "learner", churn.Learner)
				reportFailovers(b, "churn", churn)
				b.ReportMetric(churn.CommandsPerSecond, "commands/s")
				b.ReportMetric(churn.WitnessChangesPerSecond, "witness-changes/s")
				reportStatusCost(b, fleet)

				fleet.LoseZones(2, 20*time.Second)
				reportFailovers(b, "zones", measurePeriod(fleet, 10*time.Second))
			}
		})
	}
}
