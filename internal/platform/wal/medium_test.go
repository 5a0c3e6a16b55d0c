package wal

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/vfs"
)

// faultyFS is a file system whose medium can differ from its page cache.
type faultyFS struct {
	vfs.FS
	files map[string]*faultyFile
	// dropsWrites keeps writes from reaching the medium, and makes Sync fail.
	dropsWrites bool
	// lastWrite is the range of the latest write.
	lastWrite fileRange
}

type fileRange struct {
	file   *faultyFile
	offset int64
	data   []byte
}

type faultyFile struct {
	vfs.File
	fs *faultyFS
	// uncached holds the bytes of the medium that the cache hides.
	uncached []fileRange
	// unreadableOffsets makes each read that covers one of them fail.
	unreadableOffsets []int64
}

func newFaultyFS() *faultyFS {
	return &faultyFS{FS: vfs.NewMemory(1 << 30), files: map[string]*faultyFile{}}
}

func (fs *faultyFS) Open(path string) (vfs.File, error) {
	file, err := fs.FS.Open(path)
	if fs.files[path] == nil {
		fs.files[path] = &faultyFile{File: file, fs: fs}
	}
	return fs.files[path], err
}

func (f *faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	for _, unreadable := range f.unreadableOffsets {
		if offset <= unreadable && unreadable < offset+int64(len(buffer)) {
			return 0, syscall.EIO
		}
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.fs.dropsWrites {
		replaced := make([]byte, len(data))
		_, _ = f.File.ReadAt(replaced, offset)
		f.damageMedium(offset, replaced)
	}
	f.fs.lastWrite = fileRange{f, offset, bytes.Clone(data)}
	return f.File.WriteAt(data, offset)
}

func (f *faultyFile) Sync() error {
	if f.fs.dropsWrites {
		return syscall.EIO
	}
	return f.File.Sync()
}

func (f *faultyFile) damageMedium(offset int64, data []byte) {
	f.uncached = append(f.uncached, fileRange{f, offset, data})
}

func (f *faultyFile) DropCache() error {
	for _, hidden := range f.uncached {
		if _, err := f.File.WriteAt(hidden.data, hidden.offset); err != nil {
			return err
		}
	}
	f.uncached = nil
	return nil
}

func TestTornPageDestroysNoEarlierCommit(t *testing.T) {
	const commitCount, tornBytes = 60, 4096
	disk := newFaultyFS()
	store := openHarness(t, disk)
	for index := range uint64(commitCount + 1) {
		store.Put(entryStream, index, bytes.Repeat([]byte("x"), 100))
		store.syncAll()
	}
	torn := disk.lastWrite
	_, err := torn.file.WriteAt(make([]byte, tornBytes), torn.offset-torn.offset%tornBytes)
	require.NoError(t, err)

	reopened := openHarness(t, disk)
	require.Len(t, reopened.ListIndexes(entryStream), commitCount)
	require.Len(t, reopened.readContent(), commitCount)
	require.Equal(t, store.Disk(), reopened.Disk())
}

func TestRestartAfterFailedFsyncIgnoresCachedPages(t *testing.T) {
	disk := newFaultyFS()
	store := openHarness(t, disk)
	store.Put(entryStream, 1, []byte("synced"))
	store.syncAll()

	disk.dropsWrites = true
	store.Put(entryStream, 2, []byte("only cached"))
	store.Sync(func() {})
	store.world.RunFor(0)
	require.ErrorIs(t, (<-store.toWriter).write(t.Context(), store.pool), syscall.EIO)
	disk.dropsWrites = false

	require.Equal(t, []uint64{1}, openHarness(t, disk).ListIndexes(entryStream))
}

func TestUnreadablePageCostsOnlyItsEntry(t *testing.T) {
	disk := newFaultyFS()
	store := writeThreeSegments(t, disk)
	source, _ := store.index.find(entryStream, 100)
	disk.files[source.segment.file.path].unreadableOffsets = []int64{int64(source.offset) + 5000}

	for _, current := range []*harness{store, openHarness(t, disk)} {
		require.Equal(t, store.Disk(), current.Disk())
		for index := range uint64(200) {
			_, found := current.Get(entryStream, index)
			require.Equal(t, index != 100, found)
		}
		require.Contains(t, current.ListIndexes(entryStream), uint64(100))
	}
}
