package wal

import (
	"bytes"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/vfs"
)

// copyOnWriteFS needs free space for an overwrite too. With failsAtSync, a write that lacks it is dropped, and the next Sync fails.
type copyOnWriteFS struct {
	*vfs.Memory
	failsAtSync bool
}

type copyOnWriteFile struct {
	vfs.File
	fs        copyOnWriteFS
	syncError error
}

func (fs copyOnWriteFS) Open(path string) (vfs.File, error) {
	file, err := fs.Memory.Open(path)
	return &copyOnWriteFile{File: file, fs: fs}, err
}

func (f *copyOnWriteFile) WriteAt(data []byte, offset int64) (int, error) {
	if freeBytes, _ := f.fs.FreeBytes(testDirectory); freeBytes >= int64(len(data)) {
		return f.File.WriteAt(data, offset)
	}
	if !f.fs.failsAtSync {
		return 0, syscall.ENOSPC
	}
	f.syncError = syscall.ENOSPC
	return len(data), nil
}

func (f *copyOnWriteFile) Sync() (err error) {
	if err, f.syncError = f.syncError, nil; err != nil {
		return err
	}
	return f.File.Sync()
}

func (*copyOnWriteFile) DisableCopyOnWrite() bool { return false }

func TestBacklogDrainsFromAFullCopyOnWriteFileSystem(t *testing.T) {
	t.Parallel()
	for _, failsAtSync := range []bool{false, true} {
		for _, isRestarted := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				disk := copyOnWriteFS{Memory: vfs.NewMemory(4 * MinLimitBytes), failsAtSync: failsAtSync}
				store := openHarness(t, disk)
				store.commitBytes(6 * minSegmentBytes)
				disk.SetCapacity(disk.UsedBytes())
				if isRestarted {
					store = openHarness(t, disk)
				}
				for _, index := range store.ListIndexes(entryStream) {
					store.Put(voteStream, 0, []byte{byte(index)})
					store.Delete(entryStream, 0, index+1)
					store.syncAll()
				}
				require.Positive(t, store.Usage().CapacityBytes)
				store.commitBytes(minSegmentBytes)
				require.Equal(t, store.readContent(), openHarness(t, disk).readContent())
			})
		}
	}
}

func TestCommitWaitsWhileNoSpareFileFreesSpace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := copyOnWriteFS{Memory: vfs.NewMemory(4 * MinLimitBytes)}
		store := openHarness(t, disk)
		store.syncAll()
		disk.SetCapacity(0)
		time.AfterFunc(time.Minute, func() { disk.SetCapacity(4 * MinLimitBytes) })
		store.Put(voteStream, 0, []byte("vote"))
		store.syncAll()
		require.Len(t, openHarness(t, disk).readContent(), 1)
	})
}

func TestSpareFileOfACopyOnWriteFileSystemIsNotCompressible(t *testing.T) {
	t.Parallel()
	store := openHarness(t, copyOnWriteFS{Memory: vfs.NewMemory(4 * MinLimitBytes)})
	store.syncAll()
	content := make([]byte, 2*pageBytes)
	_, err := store.pool.spares[0].ReadAt(content, 0)
	require.NoError(t, err)
	require.False(t, bytes.Equal(content[:pageBytes], content[pageBytes:]))
}

// limitedFS fails to open a file while its directory has maxFileCount of them.
type limitedFS struct {
	vfs.FS
	maxFileCount int
}

func (fs *limitedFS) Open(path string) (vfs.File, error) {
	if names, _ := fs.List(testDirectory); len(names) >= fs.maxFileCount {
		return nil, syscall.EMFILE
	}
	return fs.FS.Open(path)
}

func TestFullStoreStaysWithinItsFileCount(t *testing.T) {
	t.Parallel()
	const limitBytes, maxFileCount = 4 * MinLimitBytes, 20
	options, world := newOptions(&limitedFS{FS: vfs.NewMemory(2 * limitBytes), maxFileCount: maxFileCount})
	options.LimitBytes, options.MaxFileCount = limitBytes, maxFileCount
	opened, err := Open(options)
	require.NoError(t, err)
	(&harness{Store: opened, t: t, world: world}).commitBytes(limitBytes / 2)

	options.MaxFileCount = minFileCount - 1
	_, err = Open(options)
	require.ErrorIs(t, err, ErrTooFewDescriptors)
}

func TestStoreOutlastsAShortageOfDescriptors(t *testing.T) {
	t.Parallel()
	disk := &limitedFS{FS: vfs.NewMemory(2 * MinLimitBytes), maxFileCount: reserveSegments}
	store := openHarness(t, disk)
	store.commitBytes(minSegmentBytes)
	require.Less(t, store.pool.countSpares(), reserveSegments)
	disk.maxFileCount = minFileCount
	store.commitBytes(4 * minSegmentBytes)
}
