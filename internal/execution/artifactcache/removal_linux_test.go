package artifactcache

import (
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// dropCapabilities makes file modes apply to the calling goroutine, even as root. Its thread ends with it.
func dropCapabilities(t *testing.T) {
	runtime.LockOSThread()
	var sets [2]unix.CapUserData
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]))
}

func TestReadOnlyDirectoriesOfATaskAreRemoved(t *testing.T) {
	dropCapabilities(t)
	directory, linkedDirectory := filepath.Join(t.TempDir(), "artifacts"), t.TempDir()
	require.NoError(t, os.MkdirAll(directory+"/model/weights/layer", 0o700))
	require.NoError(t, os.Symlink(linkedDirectory, directory+"/model/link"))
	require.NoError(t, os.Chmod(directory+"/model/weights", 0))
	require.NoError(t, os.Chmod(directory+"/model", 0o500))
	require.NoError(t, os.Chmod(linkedDirectory, 0o500))

	_, err := New(Config{Directory: directory, Logger: slog.Default()})
	require.NoError(t, err)
	require.NoDirExists(t, directory)
	info, err := os.Stat(linkedDirectory)
	require.NoError(t, err)
	require.EqualValues(t, 0o500, info.Mode().Perm())
}

func TestOnlyFilesThatOtherStagesMayShareAreReadOnly(t *testing.T) {
	t.Parallel()
	dropCapabilities(t)
	c := newTreeCache(t)
	table := c.addArtifact("table", "values", "table", ".")
	single, err := c.PrepareWorkingDirectory(t.Context(), "stage", []*furrowv1.ArtifactSpec{table})
	require.NoError(t, err)
	combined, err := c.PrepareWorkingDirectory(t.Context(), "stage", []*furrowv1.ArtifactSpec{c.addArtifact("main.py", "code", ".", "."), table})
	require.NoError(t, err)

	require.ErrorIs(t, os.WriteFile(combined+"/table", []byte("changed"), 0o600), os.ErrPermission)
	require.NoError(t, os.WriteFile(combined+"/scratch", nil, 0o600))
	require.NoError(t, os.WriteFile(single+"/table", []byte("changed"), 0o600))
	requireContent(t, "values", combined+"/table")
}
