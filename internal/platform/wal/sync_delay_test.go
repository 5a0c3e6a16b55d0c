package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/vfs"
)

func TestCommitStartsAtTheEarliestDeadline(t *testing.T) {
	t.Parallel()
	store, committer := openWithCommitter(t, vfs.NewMemory(1<<30))
	var order []uint64
	putWithin := func(index uint64, maxDelay time.Duration) {
		store.Put(entryStream, index, []byte("entry"))
		store.SyncWithin(maxDelay, func() { order = append(order, index) })
	}
	requireCommitAfter := func(delay time.Duration) {
		store.world.RunFor(delay - time.Millisecond)
		require.Nil(t, committer.done)
		store.world.RunFor(time.Millisecond)
		require.NotNil(t, committer.done)
	}
	putWithin(1, 30*time.Millisecond)
	putWithin(2, 10*time.Millisecond)
	putWithin(3, 20*time.Millisecond)
	requireCommitAfter(10 * time.Millisecond)

	putWithin(4, 30*time.Millisecond) // The time of the running fsync counts.
	store.world.RunFor(10 * time.Millisecond)
	committer.complete(nil)
	require.Equal(t, []uint64{1, 2, 3}, order)
	requireCommitAfter(20 * time.Millisecond)
	committer.complete(nil)

	putWithin(5, time.Minute)
	isSynced := store.startAsyncCommit()
	committer.complete(nil)
	require.True(t, *isSynced)
	require.Equal(t, []uint64{1, 2, 3, 4, 5}, order)
}

func TestSyncWithoutWritesIsNotDelayed(t *testing.T) {
	t.Parallel()
	store, isSynced := openHarness(t, vfs.NewMemory(1<<30)), false
	store.syncAll()
	store.SyncWithin(time.Second, func() { isSynced = true })
	store.world.RunFor(0)
	require.True(t, isSynced)
}
