package wal

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/vfs"
)

// manualCommitter is a vfs.Committer whose commits the test completes.
type manualCommitter struct {
	vfs.Committer
	fs      vfs.FS
	pending vfs.Commit
	done    func(vfs.FileStatus, error)
}

func (c *manualCommitter) StartCommit(commit vfs.Commit, done func(vfs.FileStatus, error)) {
	c.pending, c.done = commit, done
}

// complete performs the pending commit, unless err is set.
func (c *manualCommitter) complete(err error) {
	var status vfs.FileStatus
	if err == nil {
		_, err = c.pending.File.WriteAt(c.pending.Data, c.pending.Offset)
		err = errors.Join(err, c.pending.File.Sync())
	}
	if err == nil {
		status, err = c.fs.Stat(c.pending.Path)
	}
	done := c.done
	c.done = nil
	done(status, err)
}

func openWithCommitter(t *testing.T, fs vfs.FS) (*harness, *manualCommitter) {
	store, committer := openHarness(t, fs), &manualCommitter{fs: fs}
	store.syncAll()
	store.options.Committer = committer
	return store, committer
}

// startAsyncCommit stores a vote. The result becomes true when that is reported as durable.
func (h *harness) startAsyncCommit() *bool {
	isSynced := false
	h.Put(voteStream, 0, []byte("vote"))
	h.Sync(func() { isSynced = true })
	h.world.RunFor(0)
	require.Empty(h.t, h.toWriter)
	require.False(h.t, isSynced)
	return &isSynced
}

func TestPowerLossDuringAsyncCommitsKeepsAPrefixThatIncludesSyncedWrites(t *testing.T) {
	t.Parallel()
	random, disk := rand.New(rand.NewPCG(1, 0)), vfs.NewMemory(1<<30)
	allowed, checkCount := []content{{}}, 0
	store, committer := openWithCommitter(t, syncHookFS{disk, func() {
		if random.IntN(10) == 0 {
			checkCount++
			require.Contains(t, allowed, openHarness(t, disk.CloneAfterPowerLoss(random)).readContent())
		}
	}})
	expected := content{}
	store.Put(voteStream, 100, []byte("compaction must copy this"))
	expected.put(voteStream, 100, []byte("compaction must copy this"))
	for range 300 {
		allowed = append(allowed, maps.Clone(expected))
		for range 1 + random.IntN(4) {
			writeRandomly(random, store, expected)
			allowed = append(allowed, maps.Clone(expected))
		}
		isSynced := false
		store.Sync(func() { isSynced = true })
		for store.world.RunFor(0); len(store.writing.data) > 0; store.world.RunFor(0) {
			require.NoError(t, store.pool.adjustFiles())
			if committer.done != nil {
				committer.complete(nil)
			} else {
				require.NoError(t, (<-store.toWriter).write(t.Context(), store.pool))
				store.finishCommit()
			}
		}
		require.True(t, isSynced)
		allowed = nil
	}
	require.Equal(t, expected, openHarness(t, disk).readContent())
	require.Greater(t, checkCount, 10)
	require.Greater(t, store.Stats().AsyncCommitCount, store.Stats().CommitCount/2)
	require.Positive(t, store.Stats().CompactedBytes)
}

func TestWriterRepeatsAnAsyncCommitThatWasInterruptedOrOutOfSpace(t *testing.T) {
	t.Parallel()
	for _, failure := range []error{vfs.ErrCommitInterrupted, syscall.ENOSPC} {
		disk := vfs.NewMemory(1 << 30)
		store, committer := openWithCommitter(t, disk)
		isSynced := store.startAsyncCommit()
		committer.complete(failure)
		require.False(t, *isSynced)
		store.syncAll()
		require.True(t, *isSynced)
		require.Equal(t, []uint64{0}, openHarness(t, disk).ListIndexes(voteStream))
	}
}

func TestFailedAsyncCommitEndsTheStore(t *testing.T) {
	t.Parallel()
	store, committer := openWithCommitter(t, vfs.NewMemory(1<<30))
	isSynced := store.startAsyncCommit()
	committer.complete(syscall.EIO)
	require.ErrorIs(t, store.Run(t.Context()), syscall.EIO)
	require.False(t, *isSynced)
}

func TestAsyncCommitToAReplacedFileIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMemory(1 << 30)
	store, committer := openWithCommitter(t, disk)
	isSynced := store.startAsyncCommit()
	require.NoError(t, disk.Remove(committer.pending.Path))
	writeFile(t, disk, committer.pending.Path, bytes.Repeat([]byte{1}, minSegmentBytes))
	committer.complete(nil)
	require.ErrorContains(t, store.Run(t.Context()), "another program has replaced")
	require.False(t, *isSynced)
}
