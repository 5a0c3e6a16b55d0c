package simulator_test

import (
	"flag"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
)

var scaleNodeCount = flag.Int("nodes", 600, "the cluster size of BenchmarkMembershipTraffic")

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
