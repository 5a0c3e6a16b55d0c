package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/vfs"
)

// One entry in five lives for 12 segments, and the others for none. So a short log copies it once or twice.
func TestLastingLoadLengthensTheLogUntilCopiesAreRare(t *testing.T) {
	t.Parallel()
	const limitBytes, entryBytes, retainedCount, roundCount = 256 << 20, 32 << 10, 75, 1000
	disk := vfs.NewMemory(1 << 30)
	store, index := openWithLimit(t, disk, limitBytes), uint64(retainedCount)
	measureCopiedBytes := func() int64 {
		before := store.Stats().CompactedBytes
		for range roundCount {
			store.Put(entryStream, index, make([]byte, entryBytes))
			store.Put(trafficStream, 0, make([]byte, 4*entryBytes))
			store.Delete(entryStream, 0, index-retainedCount)
			store.commitAll()
			index++
		}
		return store.Stats().CompactedBytes - before
	}
	require.Greater(t, measureCopiedBytes(), int64(roundCount*entryBytes/2), "a short load prewrites few files")
	measureCopiedBytes()
	require.Less(t, measureCopiedBytes(), int64(roundCount*entryBytes/3))
	require.Less(t, disk.UsedBytes(), int64(20<<20))
}

func TestIdleBacklogLeavesBoundedGarbage(t *testing.T) {
	t.Parallel()
	const limitBytes, backlogBytes = 32 << 20, 4 << 20
	store := openWithLimit(t, vfs.NewMemory(1<<30), limitBytes)
	store.writeBacklog(backlogBytes)
	for range 100 {
		store.writeGarbage(minSegmentBytes)
		require.Less(t, store.countGarbageBytes(), int64(backlogBytes+limitBytes/maxExcessDivisor+4*minSegmentBytes))
	}
	require.Greater(t, store.Stats().CompactedBytes/growthDivisor, int64(2*limitBytes/maxExcessDivisor))
}
