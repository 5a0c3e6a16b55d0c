package daemon

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"

	"github.com/stretchr/testify/require"
)

func countCollections() uint64 {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func TestLargeStepDefersCollectionsUpToItsAllowance(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	const inputBytes = 64 << 20
	debug.FreeOSMemory()
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(memoryBudgetBytes))
	finish := worldStops.deferForStep(inputBytes)
	defer finish()
	allocateCopies := func(count int) (collectionCount uint64) {
		initialCount := countCollections()
		for range count {
			runtime.KeepAlive(make([]byte, inputBytes))
		}
		return countCollections() - initialCount
	}
	require.Zero(t, allocateCopies(3))
	require.Positive(t, allocateCopies(int(debug.SetMemoryLimit(-1)/inputBytes)+2))

	finish()
	require.Less(t, debug.SetMemoryLimit(-1), int64(stepAllocationFactor*inputBytes))
}
