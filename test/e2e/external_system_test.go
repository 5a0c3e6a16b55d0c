package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// uploadProgram waits until the file "up" exists beside it, and appends each committed payload and its process id to "committed".
const uploadProgram = `
import os, pathlib, furrow
directory = pathlib.Path(__file__).parent
def confirm(payload):
    with open(directory / "committed", "a") as file:
        print(payload.decode(), os.getpid(), file=file)
@furrow.keyed(int)
def upload(context, state, message):
    state.value += 1
    context.on_commit(lambda: confirm(message.payload))
    if message.payload == b"second" and not (directory / "up").exists():
        raise furrow.Retry("the bucket is down")
    context.emit("", str(state.value))
upload.run()
`

func TestPythonTaskWaitsForAnExternalSystemAndLearnsOfItsCommits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.runCommand(fmt.Sprintf("{name: export, stages: [{name: upload, command: [python3, %q], max_attempts: 1}]}", c.writeFile("upload.py", uploadProgram)), "pipeline", "submit", "-")
	c.runCommand("first\n", "publish", "export")
	publisher := c.newCommand(t.Context(), "publish", "export")
	publisher.Stdin = strings.NewReader("second\nthird\n")
	c.startCommand("publish", publisher)
	c.waitUntil("the task waits", func() bool {
		task := c.listTasks("export")[0]
		return task.State == "waiting" && strings.HasSuffix(task.Reason, "the bucket is down")
	})
	c.writeFile("up", "")
	require.NoError(t, publisher.Wait())
	require.Equal(t, "1\n2\n3\n", c.runCommand("", "consume", "export", "--consumer", "test", "--count", "3"))
	var words []string
	c.waitUntil("all callbacks have run", func() bool {
		content, _ := os.ReadFile(c.getPath("committed"))
		words = strings.Fields(string(content))
		return len(words) >= 6
	})
	require.Equal(t, []string{"first", words[1], "second", words[1], "third", words[1]}, words)
}
