package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/knownbug"
)

// maxTimerLateness is the documented 10 s, and 2 s for the outage.
const maxTimerLateness = 12 * time.Second

// measureTimerLateness fails over a task with a pending timer, after its owner's disk has had freeBytes for a minute.
func measureTimerLateness(t *testing.T, freeBytes int64) time.Duration {
	const delay = 2 * time.Minute
	f := startChain(t, 1, "handler: number")
	actualDelay, owner := f.setTimer(delay), f.getOwner(f.middle)
	capacityBytes := owner.DiskCapacity
	owner.DiskCapacity = owner.Env().Store.Usage().LiveBytes + freeBytes
	f.World.RunFor(time.Minute)
	owner.DiskCapacity = capacityBytes
	f.failOver(f.middle)
	f.World.RunUntil(2*delay, func() bool { return *actualDelay != 0 })
	require.GreaterOrEqual(t, *actualDelay, delay)
	t.Log("the timer expired after", *actualDelay)
	return *actualDelay - delay
}

func TestFailoverKeepsTimerProgressOnADiskWithLittleFreeSpace(t *testing.T) {
	require.Less(t, measureTimerLateness(t, 32<<10), maxTimerLateness)
}

func TestFailoverKeepsTimerProgressOnADiskWithoutFreeSpace(t *testing.T) {
	knownbug.ExpectFailure(t, "OTHER-25", measureTimerLateness(t, 0) < maxTimerLateness)
}
