package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// secretMarker is part of every value, and is the same in each text encoding.
const secretMarker = "Zq7marker4Kx"

// secretProgram emits its message count and the last character of its secret, and reveals the secret in every accidental way.
const secretProgram = `
import os, sys, urllib.parse, furrow
PASSWORD = os.environ["PGPASSWORD"]
def connect():
    raise ConnectionError(f"postgres://survey:{urllib.parse.quote(PASSWORD, safe='')}@office")
@furrow.stateful(dict)
def store(context, state, message):
    print("x" * 4090 + PASSWORD, dict(os.environ))
    if message.payload == b"raise":
        raise ValueError(f"login with {PASSWORD!r} failed")
    if message.payload == b"exit":
        print("y" * 290 + PASSWORD, file=sys.stderr, flush=True)
        os._exit(3)
    try:
        context.record(connect)
    except furrow.RecordError as error:
        state.update(count=state.get("count", 0) + 1, error=str(error))
    context.emit("", f"{state['count']} {PASSWORD[-1]}")
store.run()
`

const secretPipeline = `name: survey
stages:
  - name: database
    command: [python3, %q]
    standby: true
    on_failure: dead_letter
    max_attempts: 1
    secrets:
      PGPASSWORD: %s
`

func TestSecretReachesOnlyItsTask(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	programPath, token := c.writeFile("database.py", secretProgram), c.createToken("admin")
	formatValue := func(version int) string { return fmt.Sprintf("p@ss '%s/%d", secretMarker, version) }
	messageCount := 0
	readVersion := func() (version int) {
		messageCount++
		c.runCommand("row\n", "publish", "survey")
		var count int
		_, err := fmt.Sscan(c.runCommand("", "consume", "survey", "--consumer", "test", "--count", "1"), &count, &version)
		require.NoError(t, err)
		require.Equal(t, messageCount, count)
		return version
	}

	file := fmt.Sprintf(secretPipeline, programPath, "database")
	missingPattern := `INVALID_SPEC: line 9: stage .+database.+: secret .+database.+ does not exist`
	c.requireFailure(missingPattern, file, "pipeline", "submit", "-")
	require.Regexp(t, missingPattern, c.postJSON(token, "SubmitPipeline", fmt.Sprintf(`{"yaml": %q}`, file), http.StatusBadRequest))
	c.requireFailure("is empty", "\n", "secret", "set", "database")
	c.requireFailure("TOO_LARGE", strings.Repeat("x", 32<<10+1), "secret", "set", "database")
	c.requireFailure("standard input", "", "secret", "set", "database", secretMarker)
	responses := []string{c.lastOutput, c.runCommand(formatValue(1)+"\n", "secret", "set", "database")}
	c.runCommand(file, "pipeline", "submit", "-")
	require.Equal(t, 1, readVersion())
	c.requireFailure(`CONFLICT.*in use by \["survey/database"\]`, "", "secret", "delete", "database")
	c.requireFailure(`line 9: .*secret "absent" does not exist`, fmt.Sprintf(secretPipeline, programPath, "absent"), "pipeline", "update", "-")

	c.runCommand("raise\nexit\n", "publish", "survey")
	deadLetters := c.runCommand("", "consume", "survey", "--consumer", "test", "--dead-letters", "--count", "2", "--json")
	logs := c.runCommand("", "task", "logs", "survey", "database")
	require.Contains(t, logs, "'PGPASSWORD': \"[secret]\"")

	setBody := fmt.Sprintf(`{"name": "database", "value": %q}`, formatValue(2))
	c.postJSON(c.createToken("read"), "SecretService/SetSecret", setBody, http.StatusForbidden)
	responses = append(responses, deadLetters, logs, c.postJSON(token, "SecretService/SetSecret", setBody, http.StatusOK),
		c.postJSON(token, "SecretService/SetSecret", `{"name": "database", "value": `+secretMarker+`}`, http.StatusBadRequest))
	c.waitUntil("the task has the second value", func() bool { return readVersion() == 2 })
	owner := c.waitUntilHealthy("survey")[0].Node
	c.signalNodes(syscall.SIGKILL, owner)
	require.Equal(t, 2, readVersion())
	c.restartNode(owner)

	secrets := c.runPython(`
client.set_secret("database", sys.argv[1])
client.set_secret("unused", sys.argv[1])
client.delete_secret("unused")
print(client.list_secrets())`, formatValue(3))
	require.Equal(t, "[Secret(name='database', version=3, used_by=['survey/database'])]\n", secrets)
	c.waitUntil("the task has the third value", func() bool { return readVersion() == 3 })
	require.Regexp(t, `database +3 .* survey/database`, c.runCommand("", "secret", "list"))

	b := startBrowser(t)
	b.runActions(chromedp.Navigate("file://" + c.getPath("dashboard.html")))
	b.waitForText(".secrets", "Secret database version 3.*used by database.*held by ")
	b.saveScreenshot("secrets")

	for _, procedure := range []string{"GetPipeline", "ListPipelines", "GetPipelineStatus", "GetClusterStatus", "ListNodes", "GetOverview", "SecretService/ListSecrets"} {
		responses = append(responses, c.postJSON(token, procedure, `{"name": "survey"}`, http.StatusOK))
	}
	responses = append(responses, c.runCommand("", "task", "logs", "survey", "database"))
	require.Contains(t, strings.Join(responses, ""), `"revision":"1"`)
	require.NotContains(t, strings.Join(responses, ""), secretMarker[:6])
	require.Positive(t, c.countFilesWith("login with \"[secret]\" failed"), "the search must see the reason of the dead letter")
	require.Positive(t, c.countFilesWith("survey:[secret]@office"), "the search must see the recorded error")
	require.Zero(t, c.countFilesWith(secretMarker[:6]))

	// The start check of an update needs a secret that no stage uses yet.
	c.runCommand(formatValue(4), "secret", "set", "other")
	c.runCommand(fmt.Sprintf(secretPipeline, programPath, "other"), "pipeline", "update", "-")
	c.waitUntil("the task has the other secret", func() bool { return readVersion() == 4 })
	c.runCommand("", "secret", "delete", "database")
	c.requireFailure("NOT_FOUND", "", "secret", "delete", "database")
}

// runPython runs statements with a client of the cluster.
func (c *cluster) runPython(statements string, arguments ...string) string {
	program := "import sys\nfrom furrow.client import Client\nclient = Client.from_config()\n" + statements
	command := exec.CommandContext(c.t.Context(), "python3", append([]string{"-B", "-c", program}, arguments...)...)
	command.Env = append(os.Environ(), "FURROW_CONFIG="+c.getPath("client.yaml"), "PYTHONPATH=../../sdk/python")
	output, err := command.CombinedOutput()
	require.NoError(c.t, err, "%s", output)
	return string(output)
}

// countFilesWith searches the data directories and the logs of all nodes.
func (c *cluster) countFilesWith(text string) (count int) {
	require.NoError(c.t, filepath.WalkDir(c.directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var content []byte
			if content, err = os.ReadFile(path); bytes.Contains(content, []byte(text)) {
				c.t.Logf("%s contains %q", path, text)
				count++
			}
		}
		if errors.Is(err, fs.ErrNotExist) { // A node has deleted it meanwhile.
			return nil
		}
		return err
	}))
	return count
}

func TestRetryHidesALongSecretAndEndsAtItsRotation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	programPath := c.writeFile("database.py", `
import os, furrow
@furrow.stateless
def store(context, message):
    if os.environ["PGPASSWORD"] != "correct":
        raise furrow.Retry("refused " + os.environ["PGPASSWORD"], delay_seconds=600)
    context.emit("", "stored")
store.run()`)
	c.runCommand(secretMarker+strings.Repeat("x", 3000), "secret", "set", "database")
	c.runCommand(fmt.Sprintf(secretPipeline, programPath, "database"), "pipeline", "submit", "-")
	_, _ = c.tryCommand("row\n", "publish", "survey", "--timeout", "2s") // The message is never acknowledged.
	c.waitUntil("the task waits", func() bool { return findTask(c.listTasks("survey"), "database").State == "waiting" })
	require.Contains(t, findTask(c.listTasks("survey"), "database").Reason, "refused [secret]")

	c.runCommand("correct", "secret", "set", "database")
	require.Equal(t, "stored\n", c.runCommand("", "consume", "survey", "--consumer", "test", "--count", "1", "--timeout", "30s"))
}
