package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/vfs"
)

func TestCompactionCopiesALargeLiveSegmentInParts(t *testing.T) {
	const recordBytes, liveCount = 100_000, 70
	options, world := newOptions(vfs.NewMemory(1 << 32))
	store, maxBatchBytes := &harness{t: t, world: world}, 0
	options.LimitBytes = 8 * minSegmentBytes * targetFileCount
	options.OnRead = func(int) { maxBatchBytes = max(maxBatchBytes, len(store.open.data)) }
	var err error
	store.Store, err = Open(options)
	require.NoError(t, err)

	first := store.segments[0]
	for index := uint64(0); !store.isReleased(first); index++ {
		require.Less(t, index, uint64(1000), "compaction has not released the first segment")
		store.Put(entryStream, min(index, liveCount), make([]byte, recordBytes))
		store.syncAll()
	}
	require.GreaterOrEqual(t, store.Stats().CompactedBytes, int64(liveCount*recordBytes))
	require.Less(t, maxBatchBytes, 2*minSegmentBytes)
	require.Len(t, store.readContent(), liveCount+1)
}
