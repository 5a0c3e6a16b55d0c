package simulator_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
)

var scaleNodeCount = flag.Int("nodes", 600, "the cluster size of the benchmarks")

// BenchmarkMembershipTraffic measures what an idle cluster sends while each node restarts every 20 minutes and fades
// once a minute. It counts payloads and 60 bytes of headers for each message.
func BenchmarkMembershipTraffic(b *testing.B) {
	const duration, headerBytes = 20 * time.Second, 60
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 60, ZoneCount: 12})
	require.NoError(b, err)
	world := cluster.World
	for len(world.Hosts()) < *scaleNodeCount {
		cluster.AddNode()
		world.RunFor(2 * time.Millisecond)
	}
	world.RunFor(5 * time.Second)

	repeatFault := func(nodeInterval, faultDuration time.Duration, start, end func(*sim.Host)) {
		for at := time.Duration(0); at < duration; at += nodeInterval / time.Duration(*scaleNodeCount) {
			host := world.Hosts()[world.Random.IntN(*scaleNodeCount)]
			world.After(at, func() { start(host) })
			world.After(at+faultDuration, func() { end(host) })
		}
	}
	sentBytes, controlBytes := map[string]int{}, 0
	world.Intercept = func(packet sim.Packet) bool {
		sentBytes[packet.From.Name] += len(packet.Payload) + headerBytes
		if packet.Service == platform.ServiceControl {
			controlBytes += len(packet.Payload) + headerBytes
		}
		return true
	}
	for b.Loop() {
		repeatFault(20*time.Minute, 2*time.Second, (*sim.Host).Crash, (*sim.Host).Start)
		repeatFault(time.Minute, 200*time.Millisecond, func(h *sim.Host) { world.Isolate(h.Name) }, func(h *sim.Host) { world.Rejoin(h.Name) })
		world.RunFor(duration)
	}

	reportRate := func(byteCount int, unit string) {
		b.ReportMetric(float64(byteCount)*8/1000/duration.Seconds()/float64(b.N), unit)
	}
	sorted := slices.Sorted(maps.Values(sentBytes))
	reportRate(sorted[len(sorted)/2], "kbit/s-median")
	reportRate(sorted[len(sorted)-1], "kbit/s-busiest")
	reportRate(controlBytes / *scaleNodeCount, "kbit/s-control")
	require.NoError(b, cluster.WaitUntilHealthy())
}

// submitConcurrently keeps 16 submissions of pipelines with five tasks in progress on through, as a client 40 ms away would.
func submitConcurrently(b testing.TB, cluster *simulator.Cluster, through *node.Node, pipelineCount int) {
	const format = `{name: p%d, stages: [{name: a, handler: identity}, {name: b, handler: identity, inputs: [a], parallelism: 2},
  {name: c, handler: identity, inputs: [b], config: {note: a setting as long as those of a usual pipeline}}, {name: d, handler: identity, inputs: [c]}]}`
	world, startedCount, finishedCount := cluster.World, 0, 0
	var submitNext func()
	submitNext = func() {
		if startedCount++; startedCount > pipelineCount {
			return
		}
		file, err := spec.Parse(fmt.Appendf(nil, format, startedCount))
		require.NoError(b, err)
		creation := controlstate.CreatePipeline{ID: ident.NewPipelineID(world.Random.Uint64()), Spec: file.Pipeline}
		through.Control.Submit(world.Random.Uint64(), []controlstate.Operation{creation}, time.Minute, func(_ []error, err error) {
			require.NoError(b, err)
			finishedCount++
			world.After(80*time.Millisecond, submitNext) // A client probes its node before each submission.
		})
	}
	for range 16 {
		submitNext()
	}
	require.True(b, world.RunUntil(10*time.Minute, func() bool { return finishedCount == pipelineCount }))
}

// BenchmarkFormation starts 500 nodes a second on links of 10 Mbit/s, and then submits 150 pipelines.
func BenchmarkFormation(b *testing.B) {
	const pipelineCount = 150
	for b.Loop() {
		link := simulator.RadioLink
		link.HasTransport, link.BytesPerSecond = true, 1_250_000
		cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 3, ZoneCount: 12, Link: link})
		require.NoError(b, err)
		world, startTime := cluster.World, cluster.World.Now()
		for len(world.Hosts()) < *scaleNodeCount {
			cluster.AddNode().MessageTime = 60 * time.Microsecond
			world.RunFor(2 * time.Millisecond)
		}
		require.NoError(b, cluster.WaitUntil(func() error {
			if slices.ContainsFunc(cluster.ListActiveNodes(), func(active *node.Node) bool { return !active.Control.IsConnected() }) {
				return errors.New("a node is not connected")
			}
			return nil
		}))
		b.ReportMetric((world.Now() - startTime).Seconds(), "formation-s")

		world.RunFor(10 * time.Second)
		sentBytes, changeCount, treeMessageCount := map[string]int{}, 0, 0
		world.Intercept = func(packet sim.Packet) bool {
			if sentBytes[packet.From.Name] += len(packet.Payload); packet.Service == platform.ServiceControl {
				treeMessageCount++
			}
			return true
		}
		cluster.OnEvent(func(_, message string) {
			if message == "replicas changed" {
				changeCount++
			}
		})
		startTime = world.Now()
		submitConcurrently(b, cluster, cluster.Node(fmt.Sprint("n", *scaleNodeCount)), pipelineCount)
		duration := (world.Now() - startTime).Seconds()
		b.ReportMetric(pipelineCount/duration, "submissions/s")
		world.RunFor(2 * time.Second)
		b.ReportMetric(float64(slices.Max(slices.Collect(maps.Values(sentBytes))))/1000/pipelineCount, "busiest-kB/pipeline")
		b.ReportMetric(float64(treeMessageCount)/float64(*scaleNodeCount)/pipelineCount, "control-messages/node/pipeline")
		b.ReportMetric(float64(changeCount)/(5*pipelineCount), "replica-sets/log")
	}
}

// BenchmarkWitnessTraffic measures an idle cluster with 7.5 tasks on each node, of which a tenth leave each minute for 15 s.
// Two in five of those restart.
func BenchmarkWitnessTraffic(b *testing.B) {
	const duration = 3 * time.Minute
	for b.Loop() {
		cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: *scaleNodeCount, ZoneCount: 12})
		require.NoError(b, err)
		world := cluster.World
		submitConcurrently(b, cluster, cluster.Node("n1"), *scaleNodeCount*3/2)
		world.RunFor(30 * time.Second)
		counts, peers := map[string]int{}, map[[2]string]bool{}
		cluster.OnEvent(func(_, message string) { counts[message]++ })
		world.Intercept = func(packet sim.Packet) bool {
			var batch replogpb.Batch
			if packet.Service == platform.ServiceControl || packet.Service == platform.ServiceConsensus {
				counts["control-messages"]++
				counts["control-bytes"] += len(packet.Payload)
			} else if packet.Service == platform.ServiceLog && batch.UnmarshalVT(packet.Payload) == nil {
				peers[[2]string{packet.From.Name, packet.To}] = true
				counts["log-batches"]++
				for _, message := range batch.GetMessages() {
					if message.GetFenceWitness() != nil {
						counts["claims-and-bids"]++
					} else if message.GetStoreManifest() != nil {
						counts["manifests"]++
					}
				}
			}
			return true
		}
		for at := time.Duration(0); at < duration; at += 10 * time.Minute / time.Duration(*scaleNodeCount) {
			host, isRestart := world.Hosts()[world.Random.IntN(*scaleNodeCount)], world.DrawChance(0.4)
			if isRestart {
				world.After(at, host.Crash)
				world.After(at+15*time.Second, host.Start)
			} else {
				world.After(at, func() { world.Isolate(host.Name) })
				world.After(at+15*time.Second, func() { world.Rejoin(host.Name) })
			}
		}
		world.RunFor(duration)
		counts["witness-changes"] = counts["witness change started"]
		for _, name := range []string{"witness-changes", "claims-and-bids", "manifests", "log-batches", "control-messages", "control-bytes"} {
			b.ReportMetric(float64(counts[name])/float64(counts["task assigned"]), name+"/move")
		}
		b.ReportMetric(float64(len(peers))/float64(*scaleNodeCount), "log-peers/node")
	}
}
