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
