package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func getCountScriptPath(t testing.TB) string {
	path, err := filepath.Abs("testdata/count.py")
	require.NoError(t, err)
	return path
}

// applyPythonPipeline submits or updates a counting pipeline whose second stage is in Python and has stageKeys.
func (c *cluster) applyPythonPipeline(action, name, stageKeys string) {
	c.t.Helper()
	c.runCommand(fmt.Sprintf(`{name: %s, stages: [{name: ingest, handler: identity}, {name: count, inputs: [ingest], command: [python3, %q], %s}]}`,
		name, getCountScriptPath(c.t), stageKeys), "pipeline", action, "-")
}

func (c *cluster) waitForCountState(pipeline, state string) (task taskStatus) {
	c.t.Helper()
	c.waitUntil("the count task is "+state, func() bool {
		task = c.listTasks(pipeline)[countStageIndex]
		return task.State == state
	})
	return task
}

func TestPythonStateSurvivesFailoverUpdateAndPause(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.applyPythonPipeline("submit", "survey", "standby: true, config: {faults: on}")
	c.requireDelivery("survey", 1, 100)
	for _, node := range c.nodes {
		require.Contains(t, c.runCommand("", "task", "logs", "survey", "count", "--address", node.APIAddress), "received line-100\n")
	}
	c.requireFailure("NOT_FOUND.*absent", "", "task", "logs", "survey", "count", "--node", "absent")
	c.startProcess("logs", "task", "logs", "survey", "count", "--follow", "--json")
	waitForLogLine := func(node, text string) {
		expected := fmt.Sprintf(`{"node":%q,"stream":"stdout","text":%q,`, node, text)
		c.waitUntil("the logs have "+expected, func() bool { return strings.Count(c.readFile("logs.log"), expected) == 1 })
	}

	owner := c.waitUntilHealthy("survey")[countStageIndex].Node
	waitForLogLine(owner, "received line-100")
	c.signalNodes(syscall.SIGKILL, owner)
	c.requireDelivery("survey", 101, 200)
	waitForLogLine(c.waitUntilHealthy("survey", owner)[countStageIndex].Node, "received line-200")

	c.applyPythonPipeline("update", "survey", "resources: {memory: 128MiB}")
	c.requireDelivery("survey", 201, 300)

	c.runCommand("", "pipeline", "pause", "survey")
	require.Equal(t, 300, c.waitForCountState("survey", "paused").OutputCount)
	c.runCommand("", "pipeline", "resume", "survey")
	c.requireDelivery("survey", 301, 400)
}

func TestFailingMessageStopsOnlyItsTask(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	causes := map[string]string{"raise": `ValueError: bad tile \(count.py`, "crash": "segmentation fault", "allocate": "memory limit", "hang": "timeout of 2s"}
	for fault := range causes {
		stageKeys := "max_attempts: 2, config: {faults: on}, resources: {memory: 100MiB}"
		if fault == "hang" {
			stageKeys += ", timeout: 2s"
		}
		c.applyPythonPipeline("submit", fault, stageKeys)
		c.runCommand("first\nsecond\n"+fault+"\nlast\n", "publish", fault)
	}
	for fault, cause := range causes {
		require.Regexp(t, `failed 2 attempts; .*task error: message \S+\D3: .*`+cause, c.waitForCountState(fault, "failed").Reason)
	}
	require.Contains(t, c.runCommand("", "task", "logs", "raise", "count"), "Traceback")

	before := c.waitForCountState("crash", "failed")
	c.runCommand("", "task", "move", "crash", "count")
	c.waitUntil("the task has moved", func() bool { return c.waitForCountState("crash", "failed").Epoch > before.Epoch })
	require.Equal(t, before.Reason, c.waitForCountState("crash", "failed").Reason)
	require.NotContains(t, c.runCommand("", "task", "logs", "crash", "count"), "received crash")

	c.applyPythonPipeline("update", "raise", "config: {}")
	require.Equal(t, "1 first\n2 second\n3 raise\n4 last\n", c.runCommand("", "consume", "raise", "--consumer", "test", "--count", "4"))
	c.applyPythonPipeline("update", "crash", "config: {faults: on}, max_attempts: 1, on_failure: dead_letter")
	require.Equal(t, "1 first\n2 second\n3 last\n", c.runCommand("", "consume", "crash", "--consumer", "test", "--count", "3"))
	require.Equal(t, "crash\n", c.runCommand("", "consume", "crash", "--consumer", "test", "--dead-letters"))
	c.waitForMembers(3)
}

func TestPythonClientDeliversOnceAcrossNodeLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.runCommand("{name: spread, stages: [{name: store, handler: identity, parallelism: 3}]}", "pipeline", "submit", "-")
	command := exec.CommandContext(t.Context(), "python3", "testdata/use_client.py", c.directory)
	command.Env = append(os.Environ(), "PYTHONPATH=../../sdk/python")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
