package wal

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/vfs"
)

// allocatingFS has files that implement vfs.Allocator, and fail with err if that is not nil.
type allocatingFS struct {
	vfs.FS
	err       error
	callCount int
}

type allocatingFile struct {
	vfs.File
	fs *allocatingFS
}

func (fs *allocatingFS) Open(path string) (vfs.File, error) {
	file, err := fs.FS.Open(path)
	return allocatingFile{file, fs}, err
}

func (f allocatingFile) AllocateSpace(size int64) error {
	if f.fs.callCount++; f.fs.err != nil {
		return f.fs.err
	}
	_, err := f.WriteAt([]byte{0}, size-1)
	return err
}

const busyValueBytes = 128 << 10

func openLargeHarness(t *testing.T, fs vfs.FS, directory string) *harness {
	options, world := newOptions(fs)
	options.Directory, options.LimitBytes = directory, 4*MinLimitBytes
	store, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return &harness{Store: store, t: t, world: world}
}

// commitBytes appends byteCount in commits of four values, without advancing the clock.
func (h *harness) commitBytes(byteCount int) {
	for range byteCount / (4 * busyValueBytes) {
		for range 4 {
			h.Put(entryStream, uint64(len(h.ListIndexes(entryStream))), make([]byte, busyValueBytes))
		}
		h.syncAll()
	}
}

func TestOnlyABusyStoreAllocatesFiles(t *testing.T) {
	for _, allocationError := range []error{nil, syscall.EOPNOTSUPP} {
		disk := &allocatingFS{FS: vfs.NewMemory(1 << 30), err: allocationError}
		store := openLargeHarness(t, disk, testDirectory)
		store.commitBytes(busyBytesPerSecond - minSegmentBytes)
		require.Zero(t, disk.callCount)

		store.commitBytes(3 * minSegmentBytes)
		require.Positive(t, disk.callCount)
		for _, spare := range store.pool.spares {
			size, err := spare.Size()
			require.NoError(t, err)
			require.EqualValues(t, minSegmentBytes, size)
		}

		disk.callCount = 0
		store.world.RunFor(time.Second)
		store.commitBytes(2 * minSegmentBytes)
		require.Zero(t, disk.callCount)
	}
}

func TestAllocatedFilesOfTheOperatingSystemReopen(t *testing.T) {
	directory := t.TempDir()
	store := openLargeHarness(t, vfs.OS{}, directory)
	store.recentBytes.Add(busyBytesPerSecond, store.options.Clock.Now())
	store.commitBytes(2 * minSegmentBytes)

	reopened := openLargeHarness(t, vfs.OS{}, directory)
	require.Equal(t, store.Disk(), reopened.Disk())
	require.Equal(t, store.readContent(), reopened.readContent())
}

func TestOnlyABusyStoreKeepsLargeBuffers(t *testing.T) {
	store := openLargeHarness(t, vfs.NewMemory(1<<30), testDirectory)
	commitVotes := func() (bufferBytes int) {
		for range 2 {
			store.Put(voteStream, 0, []byte("vote"))
			store.syncAll()
		}
		return max(cap(store.open.data), cap(store.writing.data))
	}
	store.commitBytes(busyBytesPerSecond)
	require.Greater(t, commitVotes(), maxRetainedBufferBytes)

	store.world.RunFor(time.Second)
	require.LessOrEqual(t, commitVotes(), maxRetainedBufferBytes)
}
