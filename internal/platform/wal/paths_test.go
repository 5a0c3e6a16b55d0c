package wal

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/vfs"
)

var fileChanges = map[string]func(path string) error{
	"deleted file":   os.Remove,
	"moved file":     func(path string) error { return os.Rename(path, filepath.Dir(path)+"/moved") },
	"truncated file": func(path string) error { return os.Truncate(path, 0) },
	"replaced file": func(path string) error {
		_ = os.WriteFile(path+".new", make([]byte, minSegmentBytes), 0o600) // The rename fails without it.
		return os.Rename(path+".new", path)
	},
	"deleted directory": func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
	"moved parent": func(path string) error {
		parent := filepath.Dir(filepath.Dir(path))
		return os.Rename(parent, parent+".old")
	},
}

// openThreeSegments returns a store of real files, whose last segment has space.
func openThreeSegments(t *testing.T) *harness {
	directory := filepath.Join(t.TempDir(), "data", "wal")
	require.NoError(t, os.MkdirAll(directory, 0o700))
	store := openLargeHarness(t, vfs.OS{}, directory)
	store.commitBytes(2 * minSegmentBytes)
	require.Len(t, store.segments, 3)
	require.NoError(t, store.pool.checkPaths())
	return store
}

func TestCommitFailsIfItsFileIsNoLongerAtItsPath(t *testing.T) {
	t.Parallel()
	for name, changeFile := range fileChanges {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := openThreeSegments(t)
			require.NoError(t, changeFile(store.segments[2].file.path))
			store.Put(voteStream, 0, []byte("vote"))
			store.startCommit()
			require.ErrorContains(t, (<-store.toWriter).write(t.Context(), store.pool), "another program has")
		})
	}
}

func TestIdleStoreEndsIfAnOlderOrSpareFileChanges(t *testing.T) {
	t.Parallel()
	for name, changeFile := range fileChanges {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := openThreeSegments(t)
			require.NoError(t, changeFile(store.pool.spares[0].path))
			require.Error(t, store.pool.checkPaths())

			store = openThreeSegments(t)
			require.NoError(t, changeFile(store.segments[0].file.path))
			require.Error(t, store.pool.run(t.Context()))
		})
	}
}

func TestDeletedFilesAreRestoredWithAllRecords(t *testing.T) {
	t.Parallel()
	store := openThreeSegments(t)
	store.Put(voteStream, 0, []byte("vote"))
	store.syncAll()
	expected, directory := store.readContent(), store.options.Directory
	require.False(t, store.HasMissingFiles())
	require.NoError(t, os.RemoveAll(directory))
	require.True(t, store.HasMissingFiles())

	require.NoError(t, os.Mkdir(directory, 0o700))
	restoredCount, err := store.RestoreMissingFiles()
	require.NoError(t, err)
	require.Equal(t, 3, restoredCount)
	reopened := openLargeHarness(t, vfs.OS{}, directory)
	require.Equal(t, store.Disk(), reopened.Disk())
	require.Equal(t, expected, reopened.readContent())
}

func TestNothingIsRestoredBesideAReplacedFile(t *testing.T) {
	t.Parallel()
	store := openThreeSegments(t)
	require.NoError(t, os.Remove(store.segments[0].file.path))
	require.NoError(t, fileChanges["replaced file"](store.segments[1].file.path))
	_, err := store.RestoreMissingFiles()
	require.ErrorContains(t, err, "replaced")
	_, err = os.Stat(store.segments[0].file.path)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

// BenchmarkPathCheck compares a commit of one page with and without the check of its path.
func BenchmarkPathCheck(b *testing.B) {
	for name, isChecked := range map[string]bool{"unchecked": false, "checked": true} {
		b.Run(name, func(b *testing.B) {
			pool := &filePool{fs: vfs.OS{}, directory: b.TempDir(), segmentBytes: minSegmentBytes, openFiles: map[*segmentFile]bool{}}
			file, err := pool.createFile()
			require.NoError(b, err)
			defer file.Close()
			page := make([]byte, pageBytes)
			for offset := int64(0); b.Loop() && err == nil; offset = (offset + pageBytes) % minSegmentBytes {
				if _, err = file.WriteAt(page, offset); err == nil {
					err = file.Sync()
				}
				if isChecked && err == nil {
					err = file.checkPath(pool.fs)
				}
			}
			require.NoError(b, err)
		})
	}
}
