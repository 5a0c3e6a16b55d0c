package wal

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/vfs"
)

func TestOnlyTheLatestEntriesAreReadFromMemory(t *testing.T) {
	t.Parallel()
	const entryCount, cachedCount, valueBytes = 300, 20, 10_000
	store, readCount := openHarness(t, vfs.NewMemory(1<<30)), 0
	store.options.CacheBytes, store.options.OnRead = cachedCount*(valueBytes+cachedValueOverheadBytes), func(int) { readCount++ }
	for index := range uint64(entryCount) {
		store.Put(entryStream, index, make([]byte, valueBytes))
		store.syncAll()
	}
	require.Len(t, store.readContent(), entryCount)
	require.Equal(t, entryCount-cachedCount, readCount)
}

func TestCacheFollowsReplacementsDeletionsAndCompaction(t *testing.T) {
	t.Parallel()
	random, store, expected := rand.New(rand.NewPCG(1, 0)), openHarness(t, vfs.NewMemory(1<<30)), content{}
	store.options.CacheBytes = MinLimitBytes
	store.Put(entryStream, 100, []byte("compaction must copy this"))
	expected.put(entryStream, 100, []byte("compaction must copy this"))
	for range 600 {
		writeRandomly(random, store, expected)
		store.syncAll()
		require.True(t, maps.Equal(expected, store.readContent()))
	}
	require.Positive(t, store.Stats().CompactedBytes)
}

func TestCachedEntryIsNotFoundOnceItsRecordIsKnownToBeDamaged(t *testing.T) {
	t.Parallel()
	store := openHarness(t, vfs.NewMemory(1<<30))
	store.options.CacheBytes = 1 << 20
	store.Put(entryStream, 1, []byte("entry"))
	store.syncAll()
	source, _ := store.index.find(entryStream, 1)
	_, err := source.segment.file.WriteAt([]byte("damage"), int64(source.offset))
	require.NoError(t, err)

	store.scrubber.finishRequest(scrubRequest{segment: source.segment}, false, nil)
	_, found := store.Get(entryStream, 1)
	require.False(t, found)
}
