package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/knownbug"
)

// maxTimerLateness is the documented 10 s, and 2 s for the outage.
const maxTimerLateness = 12 * time.Second

// measureTimerLateness fails over a task with a pending timer, after every disk has had freeBytes for a minute.
func measureTimerLateness(t *testing.T, freeBytes int64) time.Duration {
	const delay = 2 * time.Minute
	f := startChain(t, 1, "handler: number")
	actualDelay, capacityBytes := f.setTimer(delay), f.getOwner(f.middle).DiskCapacity
	for _, host := range f.World.Hosts() {
		host.DiskCapacity = host.Env().Store.Usage().LiveBytes + freeBytes
	}
	f.World.RunFor(time.Minute)
	for _, host := range f.World.Hosts() {
		host.DiskCapacity = capacityBytes
	}
	f.failOver(f.middle)
	f.World.RunUntil(2*delay, func() bool { return *actualDelay != 0 })
	require.GreaterOrEqual(t, *actualDelay, delay)
	t.Log("the timer expired after", *actualDelay)
	return *actualDelay - delay
}

func TestFailoverKeepsTimerProgressOnDisksWithLittleFreeSpace(t *testing.T) {
	t.Parallel()
	require.Less(t, measureTimerLateness(t, 32<<10), maxTimerLateness)
}

func TestFailoverKeepsTimerProgressOnDisksWithoutFreeSpace(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "OTHER-25", measureTimerLateness(t, 0) < maxTimerLateness)
}
