package simulator_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
)

// TestUploadBarelyDelaysAProducerOfTheSameTask runs on 20 Mbit/s links. The log of the task is the bottleneck, and holds the
// messages of all producers in one order.
func TestUploadBarelyDelaysAProducerOfTheSameTask(t *testing.T) {
	t.Parallel()
	const frameBytes, frameCount = 25_000, 600
	for _, droneCount := range []int{1, 4} {
		t.Run(fmt.Sprint(droneCount, " drones"), func(t *testing.T) {
			link := sim.Link{Delay: 20 * time.Millisecond, Jitter: 5 * time.Millisecond, Loss: 0.01, BytesPerSecond: 2_500_000, HasTransport: true}
			cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 13, Link: link})
			require.NoError(t, err)
			c := addChain(t, cluster, "chain")
			others := excludeNames(c.listNodes(), slices.Concat(c.GetTaskStatus(c.source).Replicas, c.GetTaskStatus(c.sink).Replicas)...)
			live, drones := c.Node(others[0]).Gateway, others[1:1+droneCount]
			for _, drone := range drones {
				c.World.Isolate(drone)
				spooler := c.NewSpoolProducer(drone, c.pipeline)
				for range frameCount {
					spooler.Spool("frame", make([]byte, frameBytes))
				}
			}
			c.World.RunFor(10 * time.Second)

			var latencies []time.Duration
			var sequence uint64
			measureLatencies := func(isFinished func() bool) (median, p99 time.Duration) {
				for latencies = nil; !isFinished(); c.World.RunFor(50 * time.Millisecond) {
					publishTime := c.World.Now()
					sequence++
					live.Publish(c.source, "live", sequence, nil, []gateway.Message{{Payload: make([]byte, 100)}}, func(_ gateway.ProducerPosition, err error) {
						require.NoError(t, err)
						latencies = append(latencies, c.World.Now()-publishTime)
					})
				}
				slices.Sort(latencies)
				return latencies[len(latencies)/2], latencies[len(latencies)*99/100]
			}
			idleMedian, idleP99 := measureLatencies(func() bool { return len(latencies) >= 200 })

			startTime := c.World.Now()
			for _, drone := range drones {
				c.World.Rejoin(drone)
			}
			median, p99 := measureLatencies(func() bool {
				require.Less(t, c.World.Now()-startTime, 5*time.Minute)
				return !slices.ContainsFunc(drones, func(drone string) bool { return c.Node(drone).Spool.GetUsage().UsedBytes > 0 })
			})
			bytesPerSecond := float64(droneCount*frameCount*frameBytes) / (c.World.Now() - startTime).Seconds()
			t.Logf("median %v and p99 %v before the upload, %v and %v during it; %.0f kB/s", idleMedian, idleP99, median, p99, bytesPerSecond/1000)
			require.Less(t, median, 300*time.Millisecond, "a fixed window of 4 MiB gives seconds")
			require.Greater(t, bytesPerSecond, 400_000.0)
		})
	}
}
