package experiment_test

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/simulator/experiment"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

const (
	smallFieldPath = "testdata/small_field.yaml"
	faultDuration  = 20 * time.Second
)

var (
	seedOffset       = flag.Uint64("seed-offset", 0, "added to the seed of each benchmark's scenario")
	loadFactor       = flag.Float64("load-factor", 1, "multiplies the input rates of the file that -scenario names")
	scenarioDuration = flag.Duration("duration", 0, "replaces the duration of the file that -scenario names")
	hasNoChurn       = flag.Bool("no-churn", false, "removes the churn, which is not simulated, from the file that -scenario names")
	hasCensus        = flag.Bool("census", false, "prints the bytes of the file that -scenario names, by purpose and by node")
	scenarioPath     = flag.String("scenario", "", "the file that BenchmarkScenario runs instead of its own")
)

// An experiment allocates much and retains little.
func TestMain(m *testing.M) {
	debug.SetGCPercent(200)
	m.Run()
}

func loadScenario(t testing.TB, path string) *scenario.Scenario {
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	definition, err := scenario.Parse(source)
	require.NoError(t, err)
	return definition
}

// runExperiment calls inject at the end of warmup.
func runExperiment(t testing.TB, definition *scenario.Scenario, inject func(*experiment.Experiment)) experiment.Result {
	e, err := experiment.Start(definition)
	require.NoError(t, err)
	inject(e)
	return e.Finish()
}

// runBenchmark reports figures in virtual time, which are the same in each iteration. Only ns/op is real time.
func runBenchmark(b *testing.B, name, path string, inject func(*experiment.Experiment)) {
	runDefinitionBenchmark(b, name, *loadScenario(b, path), inject)
}

func runDefinitionBenchmark(b *testing.B, name string, definition scenario.Scenario, inject func(*experiment.Experiment)) {
	b.Run(name, func(b *testing.B) {
		definition.Seed += *seedOffset
		var result experiment.Result
		for b.Loop() {
			result = runExperiment(b, &definition, inject)
		}
		b.ReportMetric(result.Latency.P50, "p50-ms")
		b.ReportMetric(result.Latency.P99, "p99-ms")
		b.ReportMetric(result.Latency.Max, "max-ms")
		b.ReportMetric(float64(result.MoveCount), "moves")
		b.ReportMetric(float64(len(result.DegradedNodes)), "degraded")
		b.ReportMetric(float64(result.FalseFailoverCount), "false-failovers")
		b.ReportMetric(float64(result.UndeliveredCount), "undelivered")
		b.ReportMetric(float64(result.SentBytes)/1e6, "sent-MB")
		b.ReportMetric(float64(len(result.Goodput))-definition.Duration.Seconds(), "drain-s")
		b.ReportMetric(float64(result.DiskBytes)/1e6, "written-MB")
		if result.Failover.Count > 0 {
			b.ReportMetric(result.Failover.P50, "failover-p50-ms")
			b.ReportMetric(result.Failover.P99, "failover-p99-ms")
		}
		for name, pipeline := range result.Pipelines {
			if len(result.Pipelines) > 1 {
				b.ReportMetric(pipeline.Latency.P50, name+"-p50-ms")
				b.ReportMetric(pipeline.Latency.P99, name+"-p99-ms")
			}
			if len(result.Pipelines) > 1 && pipeline.Failover.Count > 0 {
				b.ReportMetric(pipeline.Failover.P50, name+"-failover-p50-ms")
				b.ReportMetric(pipeline.Failover.P99, name+"-failover-p99-ms")
			}
		}
		if result.Mesh != nil {
			b.ReportMetric(100*result.Mesh.Cells.HighestUtilization, "busiest-cell-%")
			b.ReportMetric(100*result.Mesh.Links.HighestUtilization, "busiest-link-%")
		}
		if len(result.Faults) == 1 {
			b.ReportMetric(result.Faults[0].GoodputRatio, "goodput-ratio")
			b.ReportMetric(result.Faults[0].MeanGoodput, "results/s")
		}
		if testing.Verbose() {
			for _, fault := range result.Faults {
				b.Logf("%s on %d nodes: goodput_ratio %.2f, latency_ms %v", fault.Action, len(fault.Nodes), fault.GoodputRatio, fault.Latency)
			}
			if result.Mesh != nil {
				b.Logf("cells: %v, %d channel accesses; links: %v", result.Mesh.Cells, result.Mesh.ChannelAccesses, result.Mesh.Links)
			}
			b.Log("results in each second:", result.Goodput)
		}
	})
}

// getBusiestSink returns the last stage of the pipeline with the highest rate.
func getBusiestSink(e *experiment.Experiment) checker.EndpointID {
	return slices.Max(e.Plan.Topology.ListPipelineTasks(0))
}

var grayFaults = []struct {
	name string
	scenario.Fault
}{
	{"hung_disk", scenario.Fault{Action: scenario.SlowDisk, FsyncDelay: 20 * time.Second}},
	{"slow_disk", scenario.Fault{Action: scenario.SlowDisk, FsyncDelay: 1500 * time.Millisecond}},
	{"full_disk", scenario.Fault{Action: scenario.FillDisk}},
	{"slow_link", scenario.Fault{Action: scenario.Degrade, Network: scenario.Network{NodeBandwidth: new(scenario.Bandwidth(500_000))}}},
	{"lossy_link", scenario.Fault{Action: scenario.Degrade, Network: scenario.Network{Loss: new(0.4)}}},
	{"slow_cpu", scenario.Fault{Action: scenario.LimitCPU, Factor: 0.25}},
}

// roles select nodes by one of their roles. In a loaded fleet, each node has the others too.
var roles = []struct {
	name        string
	selectNodes func(*experiment.Experiment) []string
}{
	{"owner", func(e *experiment.Experiment) []string { return e.ListHolders(getBusiestSink(e))[:1] }},
	{"follower", func(e *experiment.Experiment) []string { return e.ListHolders(getBusiestSink(e))[2:3] }},
	{"gateway", func(e *experiment.Experiment) []string { return []string{e.GetConsumerGateway(getBusiestSink(e))} }},
	{"voter", func(e *experiment.Experiment) []string {
		return e.SelectNodes(scenario.Selector{Voters: scenario.VotersAll})[:1]
	}},
	{"two", func(e *experiment.Experiment) []string { return e.ListHolders(getBusiestSink(e))[:2] }},
	{"zone", func(e *experiment.Experiment) []string { return e.SelectNodes(scenario.Selector{Zones: 1}) }},
	{"all", func(e *experiment.Experiment) []string { return e.SelectNodes(scenario.Selector{All: true}) }},
}

func BenchmarkGrayFailure(b *testing.B) {
	for _, role := range roles {
		for _, fault := range grayFaults {
			fault.For = faultDuration
			runBenchmark(b, role.name+"/"+fault.name, smallFieldPath, func(e *experiment.Experiment) {
				e.InjectFault(fault.Fault, role.selectNodes(e)...)
			})
		}
	}
}

func runFactorBenchmarks(b *testing.B, action scenario.Action, factors ...float64) {
	for _, factor := range factors {
		fault := scenario.Fault{Action: action, Select: scenario.Selector{All: true}, Factor: factor, For: faultDuration}
		runBenchmark(b, fmt.Sprintf("%gx", factor), smallFieldPath, func(e *experiment.Experiment) {
			e.InjectFault(fault, e.SelectNodes(fault.Select)...)
		})
	}
}

// The links carry about three times the usual load, so the last factor is four times their capacity.
func BenchmarkOfferedLoad(b *testing.B) {
	runFactorBenchmarks(b, scenario.LoadBurst, 1, 2, 3, 4, 8, 12)
}

// The last factor makes the usual load four times the capacity.
func BenchmarkLimitedCPU(b *testing.B) {
	runFactorBenchmarks(b, scenario.LimitCPU, 2, 1.2, 0.9, 0.6, 0.25)
}

func BenchmarkLoss(b *testing.B) {
	for index, name := range []string{"clean", "double"} {
		runBenchmark(b, name, smallFieldPath, func(e *experiment.Experiment) {
			e.InjectFault(scenario.Fault{Action: scenario.PowerLoss, For: faultDuration}, e.ListHolders(getBusiestSink(e))[:index+1]...)
		})
	}
}

// BenchmarkScenario runs files of the testbed, with which its figures can be compared.
func BenchmarkScenario(b *testing.B) {
	if *scenarioPath != "" {
		definition := loadScenario(b, *scenarioPath)
		definition.ScaleLoad(*loadFactor)
		definition.Duration = cmp.Or(*scenarioDuration, definition.Duration)
		for index := range definition.Nodes {
			if *hasNoChurn {
				definition.Nodes[index].Uptime = nil
			}
		}
		var census *experiment.Census
		runDefinitionBenchmark(b, "file", *definition, func(e *experiment.Experiment) {
			if *hasCensus {
				census = e.StartCensus()
			}
		})
		if census != nil {
			fmt.Print(census.Format())
		}
		return
	}
	for _, name := range []string{"gray_failures", "overload", "double_loss", "large_state"} {
		runBenchmark(b, name, "../../../../scenarios/"+name+".yaml", func(*experiment.Experiment) {})
	}
}

// BenchmarkFailover loses one random node every 4 s, among fades.
func BenchmarkFailover(b *testing.B) {
	definition := *loadScenario(b, "../../../../scenarios/double_loss.yaml")
	definition.Faults = nil
	for at := time.Second; at < definition.Duration-10*time.Second; at += 4 * time.Second {
		definition.Faults = append(definition.Faults, scenario.Fault{At: at, Action: scenario.PowerLoss, Select: scenario.Selector{Random: 1}, For: 3 * time.Second})
	}
	runDefinitionBenchmark(b, "single", definition, func(*experiment.Experiment) {})
}
