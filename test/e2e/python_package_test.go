package e2e

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTaskCannotWriteThePythonPackageOfOtherTasks(t *testing.T) {
	t.Parallel()
	const script = `import os, furrow
furrow.stateless(lambda context, message: context.emit("", str(os.access(furrow.__file__, os.W_OK)))).run()`
	c := startCluster(t, 3)
	c.runCommand(fmt.Sprintf("{name: probe, stages: [{name: only, command: [python3, -c, %q]}]}", script), "pipeline", "submit", "-")
	c.runCommand("line\n", "publish", "probe")
	if exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--mount", "true").Run() != nil {
		t.Skip("the kernel does not allow mount namespaces, and Landlock protects no temporary directory")
	}
	require.Equal(t, "False\n", c.runCommand("", "consume", "probe", "--consumer", "test", "--count", "1"))
}
