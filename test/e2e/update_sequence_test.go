package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeadLettersStayReadableAfterTheyAreDisabled(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	script := c.writeFile("failing.py", "import furrow\nfurrow.stateless(lambda context, message: 1 / 0).run()\n")
	applyPipeline := func(verb, settings string) {
		c.runCommand(fmt.Sprintf("{name: live, stages: [{name: parse, command: [python3, failing.py], artifact: %s, max_attempts: 1, %s}]}", script, settings),
			"pipeline", verb, "-")
		c.waitUntilHealthy("live")
	}
	applyPipeline("submit", "on_failure: dead_letter")
	c.runCommand("tile\n", "publish", "live")
	applyPipeline("update", "on_failure: stop")
	applyPipeline("update", "parallelism: 2")
	require.Equal(t, "tile\n", c.runCommand("", "consume", "live", "--consumer", "test", "--dead-letters", "--count", "1"))
}

func TestAddingAStageAgainKeepsTheCodeOfItsHealthyRemovedTasks(t *testing.T) {
	t.Parallel()
	const source = "{name: ingest, handler: identity}"
	r := startRescaleRun(t, source)
	signalPath := filepath.Join(t.TempDir(), "continue")
	script := r.writeFile("waiting.py", fmt.Sprintf(`import os, time, furrow
@furrow.stateless
def forward(context, message):
    while not os.path.exists(%q):
        time.sleep(0.05)
    context.emit("", b"old " + message.payload)
forward.run()
`, signalPath))
	r.updateStages(source + ", {name: mark, inputs: [ingest], command: [python3, waiting.py], artifact: " + script + "}")
	r.runCommand("1\n2\n", "publish", "live")
	r.runCommand(r.formatPipeline(source), "pipeline", "update", "-")
	r.runCommand(r.formatPipeline(source+", {name: mark, inputs: [ingest], handler: identity}"), "pipeline", "update", "-")
	require.NoError(t, os.WriteFile(signalPath, nil, 0o600))
	require.Equal(t, "old 1\nold 2\n", r.runCommand("", "consume", "live", "--consumer", "test", "--count", "2"))
}

func TestStageAddedBesideAnotherInheritsOnlyConsumersOfAllStages(t *testing.T) {
	t.Parallel()
	const stages = "{name: ingest, handler: identity}, {name: first, inputs: [ingest], handler: identity}"
	r := startRescaleRun(t, stages)
	r.runCommand("", "consume", "live", "--consumer", "unbound")
	r.runCommand("", "consume", "live", "--consumer", "single", "--stage", "first")
	r.updateStages(stages + ", {name: second, inputs: [ingest], handler: identity}")
	r.runCommand("tile\n", "publish", "live")
	r.runCommand("", "consume", "live", "--consumer", "online", "--count", "2")
	require.Equal(t, "tile\ntile\n", r.runCommand("", "consume", "live", "--consumer", "unbound"))
	r.updateStages(stages)
	r.waitForTasks("ingest", "first") // No consumer retains the result of the second stage.
}

func TestConsumersOfADeletedStageAreKeptUntilTheirDeletion(t *testing.T) {
	t.Parallel()
	const stages = "{name: ingest, handler: identity}, {name: first, inputs: [ingest], handler: identity}"
	const second = ", {name: second, inputs: [ingest], handler: identity, on_failure: dead_letter}"
	r := startRescaleRun(t, stages+second)
	r.runCommand("", "consume", "live", "--consumer", "offline", "--stage", "second")
	r.runCommand("", "consume", "live", "--consumer", "obsolete", "--dead-letters")
	r.updateStages(stages)
	r.waitForTasks("ingest", "first")
	require.Contains(t, r.runCommand("", "consumer", "list", "live"), "obsolete")
	r.runCommand("", "consumer", "delete", "live", "obsolete", "--dead-letters")

	r.updateStages(stages + second)
	r.runCommand("tile\n", "publish", "live")
	r.runCommand("", "consume", "live", "--consumer", "online", "--count", "2")
	r.runCommand("", "consumer", "delete", "live", "online") // It waits for the inheritance.
	require.Equal(t, "tile\n", r.runCommand("", "consume", "live", "--consumer", "offline", "--stage", "second"))
	require.NotContains(t, r.runCommand("", "consumer", "list", "live"), "obsolete")
}
