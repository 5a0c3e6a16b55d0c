package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const plotHandler = `import furrow

@furrow.keyed(int)
def handle(context, state, message):
    state.value += 1
    count, size = map(int, message.payload.split())
    for index in range(count):
        state[f"tile{state.value}-{index:04}"] = "x" * size

handle.run()
`

func TestStateGetReadsOneKeyAcrossAFailoverAndARescale(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	const pipelineFile = `{name: survey, stages: [{name: plots, parallelism: %d, command: [python3, plots.py], artifact: %q}, {name: count, inputs: [plots], handler: count}]}`
	c.runCommand(fmt.Sprintf(pipelineFile, 2, c.writeFile("plots.py", plotHandler)), "pipeline", "submit", "-")
	c.runCommand("north:1 3\nnorth:1 3\nwide:2500 1\n"+strings.Repeat("large:1 900000\n", 7), "publish", "survey", "--key-separator", ":")
	const printState = `import pickle
def read(key, **options):
    return {name: pickle.loads(value) for name, value in client.get_state("survey", "plots", key, **options).items()}
print(read("north"), read("north", name=""), read("south"), len(read("wide")), sum(len(str(value)) for value in read("large").values()))`
	const expected = "{'': 2, 'tile1-0000': 'xxx', 'tile2-0000': 'xxx'} {'': 2} {} 2501 6300001\n"
	require.Equal(t, expected, c.runPython(printState))

	getState := []string{"state", "get", "survey", "plots"}
	require.Regexp(t, `^\d entry "north" "" of \d+ bytes: .*\n\d entry "north" "tile1-0000" .*xxx.*\n\d entry "north" "tile2-0000" .*\n$`, c.runCommand("", append(getState, "north")...))
	require.Equal(t, 2501, strings.Count(c.runCommand("", append(getState, "wide", "--json")...), `"key":"wide"`))
	require.Regexp(t, "(?s)^.{1,16}xxx.{1,4}$", c.runCommand("", append(getState, "north", "--name", "tile2-0000", "--raw")...))
	c.requireFailure(`NOT_FOUND: key "south" has no state`, "", append(getState, "south")...)
	c.requireFailure(`NOT_FOUND: key "north" has no entry "tile"`, "", append(getState, "north", "--name", "tile")...)
	c.requireFailure(`TOO_LARGE: .* the name 4097;`, "", append(getState, "north", "--name", strings.Repeat("n", 4097))...)
	c.requireFailure(`INVALID_ARGUMENT: each of the 2 partitions`, "", append(getState, "")...)
	c.requireFailure(`NOT_FOUND: pipeline "survey" has no stage "other"`, "", "state", "get", "survey", "other", "north")
	tasks := c.waitUntilHealthy("survey")
	c.requireFailure(`INVALID_ARGUMENT: stage "count" is stateful`, "", "state", "get", "survey", "count", "north")
	c.requireFailure(`PERMISSION_DENIED.*needs the role "admin"`, "", append(getState, "north", "--config", c.writeConfig(c.createToken("read")))...)

	c.runCommand(fmt.Sprintf(pipelineFile, 3, c.getPath("plots.py")), "pipeline", "update", "-")
	require.Equal(t, expected, c.runPython(printState))
	c.signalNodes(syscall.SIGKILL, tasks[0].Node)
	require.Equal(t, expected, c.runPython(printState))
	c.runCommand("", "pipeline", "pause", "survey")
	require.Equal(t, expected, c.runPython(printState))
}
