package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpdatesThatWouldStallThePipelineAreRefused(t *testing.T) {
	t.Parallel()
	const keyed = "{name: count, parallelism: 2, KEYED}"
	r := startRescaleRun(t, keyed)
	script := r.writeFile("stateful.py", "import furrow\nfurrow.stateful(dict)(lambda context, state, message: None).run()\n")
	for _, parallelism := range []int{2, 1} {
		stateful := fmt.Sprintf("{name: count, parallelism: %d, command: [python3, stateful.py], artifact: %s}", parallelism, script)
		r.requireFailure("would change from keyed to stateful", r.formatPipeline(stateful), "pipeline", "update", "-")
	}

	const added = keyed + ", {name: output, inputs: [count], handler: identity"
	r.runCommand(r.formatPipeline(added+", constraints: {class: absent}}"), "pipeline", "update", "-", "--skip-start-check")
	r.requireFailure("no owner has started the code of partition 0", r.formatPipeline(keyed), "pipeline", "update", "-", "--discard-state", "output")
	r.updateStages(added + "}")
	r.updateStages(keyed, "--discard-state", "output")
	r.runCommand("tile\n", "publish", "live")
	require.Equal(t, "1 tile\n", r.runCommand("", "consume", "live", "--consumer", "test", "--count", "1"))
}

func TestRescaleAfterASourceThatWasNeverPlacedIsRefused(t *testing.T) {
	t.Parallel()
	const pipelineFile = "{name: live, stages: [{name: mast, handler: identity}, {name: drone, handler: identity, constraints: {class: absent}}, " +
		"{name: detect, inputs: [mast, drone], handler: identity, parallelism: %d}]}"
	c := startCluster(t, 3)
	c.runCommand(fmt.Sprintf(pipelineFile, 1), "pipeline", "submit", "-")
	c.runCommand("tile\n", "publish", "live", "--stage", "mast")
	c.runCommand("", "consume", "live", "--consumer", "test", "--count", "1")
	c.requireFailure(`"drone".*no owner has the log of partition 0`, fmt.Sprintf(pipelineFile, 2), "pipeline", "update", "-")
}

func TestChangeOfTheCodeKindByWayOfStatelessCodeIsRefused(t *testing.T) {
	t.Parallel()
	const keyed = "{name: count, parallelism: 2, KEYED}"
	r := startRescaleRun(t, keyed)
	r.runCommand("tile\n", "publish", "live", "--key", "plot")
	formatStage := func(decorator string) string {
		script := r.writeFile("other.py", "import furrow\nfurrow."+decorator+"(lambda *arguments: None).run()\n")
		return fmt.Sprintf("{name: count, parallelism: 2, command: [python3, other.py], artifact: %s}", script)
	}
	r.waitUntil("the message is processed", func() bool { return r.runCommand("", "consume", "live", "--consumer", "test") != "" })
	r.runCommand(r.formatPipeline(formatStage("stateless")), "pipeline", "update", "-")
	r.waitUntil("the partition with state has stopped", func() bool {
		output, _ := r.tryCommand("", "pipeline", "status", "live", "--json")
		return strings.Contains(output, "has keyed state")
	})
	r.requireFailure("would change from keyed to stateful", r.formatPipeline(formatStage("stateful(dict)")), "pipeline", "update", "-")
	r.updateStages(keyed)
	r.runCommand("tile\n", "publish", "live", "--key", "plot")
	require.Equal(t, "2 tile\n", r.runCommand("", "consume", "live", "--consumer", "test", "--count", "1"))
}
