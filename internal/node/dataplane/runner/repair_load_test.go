package runner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
)

// The messages of 300 kB, and then a repair of 50 s, fill links of 5 Mbit/s.
func TestNodesThatCopyLargeStateAreNotDegraded(t *testing.T) {
	t.Parallel()
	for _, hasTransport := range []bool{false, true} {
		t.Run(fmt.Sprint("HasTransport ", hasTransport), func(t *testing.T) {
			link := sim.Link{Delay: 20 * time.Millisecond, BytesPerSecond: 625_000, HasTransport: hasTransport}
			f := startFixture(t, simulator.Options{Seed: 1, NodeCount: 12, Link: link}, "handler: keyed, config: {entry_bytes: 300000}")
			f.OnEvent(func(host, event string) { require.NotEqual(t, "node degraded", event, host) })
			f.startConsumer()
			for range 12 {
				f.publish(10, 0)
				f.requireResults()
			}
			require.NoError(t, f.WaitUntilHealthy())

			f.getOwner(f.middle).Crash()
			f.World.RunFor(30 * time.Second)
			require.True(t, f.GetTaskStatus(f.middle).IsUnderReplicated)
			require.NoError(t, f.WaitUntilHealthy())
		})
	}
}
