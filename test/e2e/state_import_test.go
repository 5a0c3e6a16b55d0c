package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusedImportChangesNoPartition(t *testing.T) {
	t.Parallel()
	r := startRescaleRun(t, "{name: keys, parallelism: 3, KEYED}")
	r.runCommand("a,x\n", "publish", "live", "--key-separator", ",")
	file := r.runCommand("", "state", "export", "live", "keys", "-")
	r.runCommand("", "pipeline", "pause", "live")
	arePaused := func() bool {
		tasks := r.listTasks("live")
		return tasks[0].State == "paused" && tasks[1].State == "paused" && tasks[2].State == "paused"
	}
	r.waitUntil("all tasks are paused", arePaused)
	r.requireFailure("has run steps", file, "state", "import", "live", "keys", "-")
	require.Contains(t, r.runCommand(r.runCommand("", "state", "export", "live", "keys", "-"), "state", "inspect", "-"), `entry "a"`)
	r.waitUntil("all tasks are still paused", arePaused)
}
