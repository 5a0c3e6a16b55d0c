package e2e

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExportKeepsLinksAndSpecialFiles(t *testing.T) {
	t.Parallel()
	r := startRescaleRun(t, "{name: keys, KEYED}")
	r.runCommand("a,x\n", "publish", "live", "--key-separator", ",")
	require.NoError(t, os.WriteFile(r.getPath("target"), nil, 0o600))
	require.NoError(t, os.Symlink("target", r.getPath("link")))
	r.runCommand("", "state", "export", "live", "keys", "link")
	require.Contains(t, r.runCommand("", "state", "inspect", "target"), `entry "a"`)

	require.NoError(t, syscall.Mkfifo(r.getPath("fifo"), 0o600))
	r.requireFailure("is not a regular file", "", "state", "export", "live", "keys", "fifo")
}
