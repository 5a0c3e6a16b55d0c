package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStateIsExportedInspectedAndImported(t *testing.T) {
	t.Parallel()
	const stages = "{name: keys, parallelism: 2, KEYED}, {name: count, inputs: [keys], handler: count}"
	r := startRescaleRun(t, stages)
	r.runCommand("a,+x\nb,y\na,z\n", "publish", "live", "--key-separator", ",")
	r.runCommand("", "consume", "live", "--consumer", "test", "--count", "3")
	r.runCommand("", "state", "export", "live", "keys", "keys.state")
	require.Contains(t, r.lastOutput, "entries: 3, snapshots: 0, timers: 0")
	snapshots := r.runCommand("", "state", "export", "live", "count", "-")
	require.Contains(t, r.runCommand(snapshots, "state", "inspect", "-"), "0 snapshot of ")
	require.Regexp(t, `^\d entry "b" "" of \d+ bytes: .*\n$`, r.runCommand("", "state", "inspect", "keys.state", "--key", "b"))
	require.Contains(t, r.runCommand("", "state", "inspect", "keys.state", "--json"), `"key":"a","name":"x"`)
	r.requireFailure(`has no stage "other"`, "", "state", "export", "live", "other", "keys.state")
	r.requireFailure("has run steps.*submit --paused", snapshots, "state", "import", "live", "count", "-")

	r.runCommand("", "pipeline", "delete", "live")
	r.runCommand(r.formatPipeline(strings.Replace(stages, "2", "3", 1)), "pipeline", "submit", "--paused", "-")
	r.requireFailure("snapshots of 1 partitions, which cannot be divided among the 3", snapshots, "state", "import", "live", "keys", "-")
	content, err := os.ReadFile(r.getPath("keys.state"))
	require.NoError(t, err)
	r.requireFailure("damaged: it is truncated", string(content[:len(content)-1]), "state", "import", "live", "keys", "-")
	require.Contains(t, r.listTasks("live")[0].Reason, "an import of its state is incomplete")
	r.runCommand("", "state", "import", "live", "keys", "keys.state")
	r.runCommand(snapshots, "state", "import", "live", "count", "-")
	r.runCommand("", "pipeline", "resume", "live")
	r.runCommand("a,next\n", "publish", "live", "--key-separator", ",")
	require.Equal(t, "3 3 next\n", r.runCommand("", "consume", "live", "--consumer", "test", "--count", "1"))
}
