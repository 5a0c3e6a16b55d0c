package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/status/overview"
	"furrow.example/furrow/internal/node/status/query/querypb"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
)

// BenchmarkPerNodeFleet runs a per-node stage on each of -nodes nodes, before one replicated stage. It measures the control
// state, the idle traffic, a status call, and the time until one message of every node has become a result.
func BenchmarkPerNodeFleet(b *testing.B) {
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 60, ZoneCount: 12})
	require.NoError(b, err)
	world, founder := cluster.World, cluster.Node("n1")
	for len(world.Hosts()) < *scaleNodeCount {
		cluster.AddNode()
		world.RunFor(2 * time.Millisecond)
	}
	world.RunFor(20 * time.Second)
	require.NoError(b, cluster.WaitUntilHealthy())

	waitUntil := func(description string, condition func() bool) {
		for deadline := world.Now() + simulator.SettleTimeout; !condition(); world.RunFor(10 * time.Millisecond) {
			require.Less(b, world.Now(), deadline, description)
		}
	}
	sentBytes := 0
	world.Intercept = func(packet sim.Packet) bool {
		sentBytes += len(packet.Payload)
		return true
	}
	reportIdleCost := func(phase string) {
		const duration = 10 * time.Second
		sentBytes = 0
		world.RunFor(duration)
		b.Logf("%s: each idle node sends %.0f B/s, and the control state has %d B",
			phase, float64(sentBytes / *scaleNodeCount)/duration.Seconds(), proto.Size(founder.Control.State().Encode()))
	}
	reportIdleCost("before the submission")
	pipeline, err := cluster.Submit("name: survey\nstages:\n- {name: detect, placement: per_node, handler: count}\n- {name: archive, inputs: [detect], handler: identity}\n")
	require.NoError(b, err)
	require.NoError(b, cluster.WaitUntilHealthy())
	world.RunFor(10 * time.Second)
	reportIdleCost("after the submission")

	consumer := cluster.NewConsumer(ident.NewTaskID(pipeline.ID, 1, 0), gateway.OutputResults, "consumer")
	var producers []*simulator.SpoolProducer
	for _, host := range world.Hosts() {
		producers = append(producers, cluster.NewSpoolProducer(host.Name, pipeline))
	}
	for b.Loop() {
		start, expectedCount := world.Now(), len(consumer.Results)+len(producers)
		for index, producer := range producers {
			producer.Spool(fmt.Sprint(index), []byte("frame"))
		}
		waitUntil("all results have arrived", func() bool { return len(consumer.Results) == expectedCount })
		b.ReportMetric((world.Now() - start).Seconds(), "s-to-last-result")
	}
	world.RunFor(70 * time.Second)
	reportIdleCost("after the uploads")

	state, start := founder.Control.State(), world.Now()
	var reports map[string]*querypb.Report
	founder.Query.CollectReports(overview.ListPerNodeHosts(state.Nodes(), pipeline), &querypb.Request{Pipeline: uint64(pipeline.ID)}, func(collected map[string]*querypb.Report) { reports = collected })
	waitUntil("all nodes have reported", func() bool { return reports != nil })
	summary := overview.SummarizeNodeTasks(state.Nodes(), pipeline, func(name string) *querypb.Report { return reports[name] })[0]
	require.EqualValues(b, *scaleNodeCount, summary.TaskCounts["running"])
	reportBytes := 0
	for _, report := range reports {
		reportBytes += proto.Size(report)
	}
	b.ReportMetric((world.Now() - start).Seconds(), "status-s")
	b.ReportMetric(float64(reportBytes), "status-reports-B")
	b.ReportMetric(float64(proto.Size(summary)), "status-response-B")
	b.ReportMetric(float64(len(state.TasksOfPipeline(pipeline.ID))), "task-records")
}
