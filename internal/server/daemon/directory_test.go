package daemon

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/vfs"
)

func startNodeOnRealDisk(t *testing.T) (*runningNode, *Daemon) {
	n := startRunningNode(t, Config{Listen: "127.0.0.1:0", System: System{FS: vfs.OS{}}})
	d := n.waitForStart()
	commitMarker(d, 0)
	return n, d
}

func TestNodeRestoresItsDeletedFilesAndRestartsWithoutTheCredentialsFile(t *testing.T) {
	t.Parallel()
	n, first := startNodeOnRealDisk(t)
	for _, name := range []string{WALDirectoryName, lockFileName} {
		require.NoError(t, os.Rename(filepath.Join(first.config.DataDirectory, name), filepath.Join(t.TempDir(), name)))
	}
	require.NoError(t, os.Remove(first.config.CredentialsPath))

	second := n.waitForStart()
	require.Equal(t, first.Node.Env.Self.Disk, second.Node.Env.Self.Disk)
	var hasCommitted bool
	require.NoError(t, second.Loop.Call(t.Context(), func() { _, hasCommitted = second.Store.Get(markerStream, 0) }))
	require.True(t, hasCommitted)
}

// deletingFS deletes the WAL directory, or only its files, before a number of calls of List.
type deletingFS struct {
	vfs.OS
	remainingCount *atomic.Int32
}

func (f deletingFS) List(directory string) ([]string, error) {
	if count := f.remainingCount.Add(-1); count >= 0 {
		if err := os.RemoveAll(directory); err == nil && count%2 == 0 {
			_ = os.Mkdir(directory, 0o700) // List reports a failure.
		}
	}
	return f.OS.List(directory)
}

func TestDeletionBetweenARestorationAndTheNextOpenLosesNothing(t *testing.T) {
	t.Parallel()
	fileSystem := deletingFS{remainingCount: &atomic.Int32{}}
	n := startRunningNode(t, Config{Listen: "127.0.0.1:0", System: System{FS: fileSystem}})
	first := n.waitForStart()
	commitMarker(first, 0)
	fileSystem.remainingCount.Store(2)
	require.NoError(t, os.Rename(filepath.Join(first.config.DataDirectory, WALDirectoryName), filepath.Join(t.TempDir(), "moved")))

	require.Equal(t, first.Node.Env.Self.Disk, n.waitForStart().Node.Env.Self.Disk)
	last := n.waitForStart() // The previous incarnation had only the descriptors.
	var hasCommitted bool
	require.NoError(t, last.Loop.Call(t.Context(), func() { _, hasCommitted = last.Store.Get(markerStream, 0) }))
	require.True(t, hasCommitted)
	require.False(t, last.Store.HasMissingFiles())
}

func TestNodeExitsWithoutAnAcknowledgementIfItsDataDirectoryMoves(t *testing.T) {
	t.Parallel()
	n, d := startNodeOnRealDisk(t)
	require.NoError(t, os.Rename(d.config.DataDirectory, filepath.Join(t.TempDir(), "moved")))
	var isAcknowledged atomic.Bool
	d.Loop.Post(func() {
		d.Store.Put(markerStream, 1, []byte("unacknowledged"))
		d.Store.Sync(func() { isAcknowledged.Store(true) })
	})
	<-n.stopped
	require.ErrorContains(t, n.err, "was deleted, moved, replaced or unmounted")
	n.err = nil
	require.False(t, isAcknowledged.Load())
	require.NoDirExists(t, d.config.DataDirectory)
}

func TestDataDirectoryStaysLockedWithoutItsLockFile(t *testing.T) {
	t.Parallel()
	_, first := startNodeOnRealDisk(t)
	require.NoError(t, os.Remove(filepath.Join(first.config.DataDirectory, lockFileName)))
	second := &Daemon{config: first.config}
	require.ErrorContains(t, second.lockDataDirectory(), "in use by another node process")
}
