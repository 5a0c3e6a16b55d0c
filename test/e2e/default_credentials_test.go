package e2e

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDataDirectoryWithCredentialsIsReadOnlyExceptForTheWorkingDirectory(t *testing.T) {
	t.Parallel()
	if exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--mount", "true").Run() != nil {
		t.Skip("hiding files in the temporary directory needs user namespaces")
	}
	const script = `
import furrow, os, pathlib
@furrow.stateless
def inspect_directory(context, message):
    directory, result = pathlib.Path(message.payload.decode()), pathlib.Path("result")
    sizes = [len(path.read_bytes()) for path in [directory / "credentials.pem", *directory.glob("wal/*")]]
    result.write_text(f"{sizes} {os.access(directory, os.W_OK)} {os.access(furrow.__file__, os.W_OK)}")
    context.emit("", result.read_text())
inspect_directory.run()
`
	c := startCluster(t, 3)
	c.runCommand("", "node", "enroll", "drone")
	require.NoError(t, os.Mkdir(c.getPath("drone"), 0o700))
	path := c.writeFile("drone/credentials.pem", c.readFile("drone.pem"))
	c.startProcess("drone", "agent", "--data-dir", "drone", "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0",
		"--join", c.listMembers()[0].Address, "--label", "class=drone")
	require.NoError(t, os.Mkdir(c.getPath("code"), 0o700))
	c.writeFile("code/main.py", script)
	c.runCommand("{name: files, stages: [{name: inspect, command: [python3, main.py], artifact: code, constraints: {class: drone}}]}", "pipeline", "submit", "-")
	c.waitUntilHealthy("files")
	requireIsolation := func() {
		c.runCommand(c.getPath("drone")+"\n", "publish", "files")
		require.Equal(t, "[0] False False\n", c.runCommand("", "consume", "files", "--consumer", "test", "--count", "1"))
	}
	requireIsolation()

	require.NoError(t, os.Rename(c.getPath("drone.pem"), path))
	requireIsolation()
}
