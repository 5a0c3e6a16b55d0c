package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const statelessScript = `import furrow

furrow.stateless(lambda context, message: context.emit(message.key, message.payload)).run()
`

func TestUpdateReplacesCodeWithoutLosingState(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	formatPipeline := func(code string) string { return "{name: tally, stages: [{name: only, " + code + "}]}" }
	updatePipeline := func(code string) { c.runCommand(formatPipeline(code), "pipeline", "update", "-") }
	statefulCode := "command: [python3, count.py], artifact: " + getCountScriptPath(t)

	c.requireFailure("replays_revision is 1", formatPipeline("handler: identity, replays_revision: 1"), "pipeline", "submit", "-")
	c.runCommand(formatPipeline("handler: mistyped"), "pipeline", "submit", "-")
	c.requireFailure("replays_revision is 2", formatPipeline("handler: identity, replays_revision: 2"), "pipeline", "update", "-")
	updatePipeline("handler: identity")
	c.waitUntilHealthy("tally")
	// The owner applies the update before the resumption, so the old code processes no message.
	c.runCommand("", "pipeline", "pause", "tally")
	c.waitUntil("the task is paused", func() bool { return c.listTasks("tally")[0].State == "paused" })
	updatePipeline(statefulCode)
	c.runCommand("", "pipeline", "resume", "tally")
	c.requireDelivery("tally", 1, 10)
	c.requireFailure("would lose the state.*partition 0 is stateful", formatPipeline("handler: identity"), "pipeline", "update", "-")

	updatePipeline("command: [python3, count.py], artifact: " + c.writeFile("count.py", statelessScript))
	c.waitUntil("the task rejects the stateless code", func() bool { return strings.Contains(c.listTasks("tally")[0].Reason, "is stateless") })
	updatePipeline(statefulCode)
	c.requireDelivery("tally", 11, 20)
}

func TestCodeThatCannotStartDoesNotReplaceCodeThatRuns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	formatPipeline := func(script, furtherStages string) string {
		return "{name: tally, stages: [{name: only, command: [python3, " + script + "], artifact: " + getCountScriptPath(t) + "}" + furtherStages + "]}"
	}
	c.runCommand(formatPipeline("count.py", ""), "pipeline", "submit", "-")
	c.requireDelivery("tally", 1, 10)

	c.requireFailure(`stage "only": the new code cannot start, so the pipeline is unchanged.*on node "node\d".*cuont.py.*No such file`,
		formatPipeline("cuont.py", ""), "pipeline", "update", "-")
	c.requireFailure(`stage "last".*no node that is up has the handler "idnetity"`,
		formatPipeline("count.py", ", {name: last, inputs: [only], handler: idnetity}"), "pipeline", "update", "-")
	c.requireFailure("has not started on node .* raise --timeout",
		formatPipeline(`-c, "import time; time.sleep(600)"`, ""), "pipeline", "update", "-", "--timeout", "8s")
	c.requireDelivery("tally", 11, 20)
	require.Contains(t, c.runCommand(formatPipeline("cuont.py", ""), "pipeline", "update", "-", "--skip-start-check"), "to revision 2")
	c.waitUntil("the task has failed", func() bool { return c.listTasks("tally")[0].State == "failed" })
	c.runCommand(formatPipeline("count.py", ""), "pipeline", "update", "-")
	c.requireDelivery("tally", 21, 30)
}
