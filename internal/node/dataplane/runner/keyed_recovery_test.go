package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
)

const largeKeyedStateBytes = 100 * 100_000

// startLargeKeyedChain returns a chain on links of 20 Mbit/s, whose keyed state takes 4 s to copy.
func startLargeKeyedChain(t *testing.T) *fixture {
	link := sim.Link{Delay: 20 * time.Millisecond, BytesPerSecond: 2_500_000, HasTransport: true}
	f := startFixture(t, simulator.Options{Seed: 1, NodeCount: 12, Link: link}, "handler: keyed, config: {entry_bytes: 100000}")
	f.startConsumer()
	f.publish(120, 0)
	f.requireResults()
	f.World.RunFor(10 * time.Second)
	require.NoError(t, f.WaitUntilHealthy())
	return f
}

func TestTakeoverByEitherStandbyReadsLittleOfTheKeyedState(t *testing.T) {
	t.Parallel()
	for _, losesFirstStandby := range []bool{false, true} {
		f := startLargeKeyedChain(t)
		record := f.GetTask(f.middle)
		successor := f.World.Host(record.Standby)
		if f.getOwner(f.middle).Crash(); losesFirstStandby {
			successor.Crash()
			successor = f.World.Host(record.SecondStandby)
		}
		initialBytes := successor.DiskReadBytes
		f.publish(1, 0)
		f.waitUntil("the result arrives", func() bool { return len(f.consumer.Results) == len(f.published) })
		require.Equal(t, successor, f.getOwner(f.middle))
		require.Less(t, successor.DiskReadBytes-initialBytes, int64(largeKeyedStateBytes/5), "includes the start of the repair")
		f.requireResults()
	}
}

func TestReturningReplicaReceivesOnlyWhatItsDiskLacks(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name       string
		alterDisk  func(host *sim.Host, stale sim.DiskImage)
		keepsState bool
	}{
		{"intact disk", func(*sim.Host, sim.DiskImage) {}, true},
		{"stale disk", (*sim.Host).RestoreDisk, true},
		{"empty disk", func(host *sim.Host, _ sim.DiskImage) { host.WipeDisk() }, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := startLargeKeyedChain(t)
			returning := f.getOwner(f.middle)
			stale := returning.CopyDisk()
			f.publish(20, 0)
			f.requireResults()

			copiedBytes := map[string]int{}
			f.World.Intercept = func(packet sim.Packet) bool {
				if packet.Service == platform.ServiceLog {
					copiedBytes[packet.To] += len(packet.Payload)
				}
				return true
			}
			f.World.Link.BytesPerSecond /= 4
			returning.Crash()
			f.publish(100, 0)
			test.alterDisk(returning, stale)
			returning.Start()
			require.NoError(t, f.WaitUntilHealthy())

			mostBytes := 0
			for _, byteCount := range copiedBytes {
				mostBytes = max(mostBytes, byteCount)
			}
			require.Equal(t, test.keepsState, mostBytes < largeKeyedStateBytes/2, "bytes by receiver: %v", copiedBytes)

			// The third replica alone must now have the whole state.
			replicas := f.GetTaskStatus(f.middle).Replicas
			if test.keepsState {
				require.Equal(t, returning.Name, replicas[2])
			}
			f.World.Host(replicas[0]).Crash()
			f.World.Host(replicas[1]).Crash()
			f.publish(100, 0)
			f.requireResults()
		})
	}
}
