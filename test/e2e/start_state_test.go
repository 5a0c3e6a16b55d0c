package e2e

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStateOfStartStepsSurvivesImportAndRescale(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	script, err := filepath.Abs("testdata/keyed_start.py")
	require.NoError(t, err)
	formatPipeline := func(name string, parallelism int) string {
		return fmt.Sprintf("{name: %s, stages: [{name: keys, command: [python3, %q], parallelism: %d}]}", name, script, parallelism)
	}
	requireResults := func(pipeline string, expected ...string) {
		output := c.runCommand("", "consume", pipeline, "--consumer", "test", "--count", strconv.Itoa(len(expected)))
		require.ElementsMatch(t, expected, strings.Fields(output))
	}
	c.runCommand(formatPipeline("first", 2), "pipeline", "submit", "-")
	requireResults("first", "0", "1")
	file := c.runCommand("", "state", "export", "first", "keys", "-")

	c.runCommand(formatPipeline("second", 2), "pipeline", "submit", "--paused", "-")
	c.runCommand(file, "state", "import", "second", "keys", "-")
	c.runCommand("", "pipeline", "resume", "second")
	c.runCommand("+\n", "publish", "second") // The empty key selects partition 1 of 2, and 0 of 3.
	requireResults("second", "1+")
	c.waitUntilHealthy("second")
	c.runCommand(formatPipeline("second", 3), "pipeline", "update", "-")
	c.runCommand("+\n", "publish", "second")
	requireResults("second", "1+0", "01", "2", "1+0+")
}
