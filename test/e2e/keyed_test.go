package e2e

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func getKeyedScriptPath(t testing.TB) string {
	return filepath.Join(filepath.Dir(getCountScriptPath(t)), "keyed_count.py")
}

func TestPythonKeyedStateSurvivesFailover(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.runCommand(fmt.Sprintf(`{name: keyed, stages: [{name: ingest, handler: identity}, {name: count, inputs: [ingest], command: [python3, %q]}]}`,
		getKeyedScriptPath(t)), "pipeline", "submit", "-")
	requireResults := func(input, expected string) {
		c.runCommand(input, "publish", "keyed", "--key-separator", ":")
		require.Equal(t, expected, c.runCommand("", "consume", "keyed", "--consumer", "test", "--count", "4"))
	}
	requireResults("a:+y\nb:+z\na:+x\na:+w\n", "1 +y\n1 +z\n2 +x\n3 +w\n")
	c.signalNodes(syscall.SIGKILL, c.waitUntilHealthy("keyed")[countStageIndex].Node)
	requireResults("a:-w\nb:-z\na:-y\nc:tile\n", "4 {'x': 2, 'y': 1}\n2 {}\n5 {'x': 2}\n1 tile\n")
}
