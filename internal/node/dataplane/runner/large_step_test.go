package runner_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/task"
)

func formatTile(index, callCount, size int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%5d%5d", index, callCount), size/10)
}

func startTilingChain(t *testing.T, tileCount, tileBytes int) (f *fixture, callCount *int) {
	callCount = new(0)
	return startChainWithHandler(t, 1, task.Stateless(func(ctx task.Context, _ task.Message) error {
		*callCount++
		for index := range tileCount {
			ctx.Emit("", formatTile(index, *callCount, tileBytes))
		}
		return nil
	})), callCount
}

func TestLargeStepIsWrittenGraduallyAndCommitsAtomically(t *testing.T) {
	t.Parallel()
	const tileCount, tileBytes = 200, 100_000
	f, callCount := startTilingChain(t, tileCount, tileBytes)
	f.publish(1, 0)
	for f.GetTaskStatus(f.middle).RetainedBytes < tileBytes {
		f.World.RunFor(time.Millisecond)
	}
	require.Less(t, int(f.GetTaskStatus(f.middle).RetainedBytes), 5<<20)

	// The first failover leaves committed fragments without their end. The second interrupts the delivery.
	f.waitUntil("half of the step is written", func() bool { return f.GetTaskStatus(f.middle).RetainedBytes > tileCount*tileBytes/2 })
	f.failOver(f.middle)
	f.waitForResultCount(10)
	f.failOver(f.middle)
	f.waitForResultCount(tileCount)
	require.Equal(t, 2, *callCount)
	require.Equal(t, tileCount, len(f.consumer.Results))
	for index, result := range f.consumer.Results {
		require.True(t, bytes.Equal(formatTile(index, 2, tileBytes), result.Payload), "result %d is %.10q", index, result.Payload)
	}
}

func TestStepAboveTheLimitFailsItsMessage(t *testing.T) {
	t.Parallel()
	f, _ := startTilingChain(t, 951, 300_000)
	f.publish(1, 0)
	require.Contains(t, f.waitForState(f.middle, taskstatus.Failed).Reason, "step of 285300000 bytes exceeds the limit of 285212672")
}
