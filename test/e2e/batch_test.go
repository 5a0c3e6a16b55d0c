package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// batchProgram counts its messages. Its batch results are random and part of its state, which is large enough for a hot standby.
const batchProgram = `
import os, time, furrow
@furrow.stateful(lambda: {"results": [], "ballast": b"x" * 200_000})
def count(context, state, message):
    state["results"].append(context.batch_result)
    context.emit("", f"{len(state['results'])} {message.payload.decode()}")
@count.on_batch(max_size=8, max_wait_seconds=0.2)
def infer(messages):
    payloads = [message.payload for message in messages]
    print("batch of", len(messages))
    if b"crash" in payloads:
        os._exit(3)
    if b"hang" in payloads:
        time.sleep(3600)
    return [ValueError("wrong shape") if payload == b"refuse" else os.urandom(8) for payload in payloads]
count.run()
`

func TestPythonBatchesKeepEachMessageApartAcrossFailuresAndFailover(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.runCommand(fmt.Sprintf(`{name: survey, stages: [{name: ingest, handler: identity},
		{name: count, inputs: [ingest], command: [python3, %q], on_failure: dead_letter, max_attempts: 1, timeout: 2s}]}`,
		c.writeFile("count.py", batchProgram)), "pipeline", "submit", "-")
	input, _ := formatLines(1, 100)
	input = strings.NewReplacer("line-12\n", "line-12\ncrash\n", "line-43\n", "line-43\nrefuse\n", "line-70\n", "line-70\nhang\n").Replace(input)
	c.runCommand(input, "publish", "survey")
	c.requireResults("survey", 1, 100)
	require.Equal(t, "crash\nrefuse\nhang\n", c.runCommand("", "consume", "survey", "--consumer", "test", "--dead-letters", "--count", "3"))
	require.Contains(t, c.runCommand("", "task", "logs", "survey", "count"), "batch of 8\n")

	c.signalNodes(syscall.SIGKILL, c.waitUntilHealthy("survey")[countStageIndex].Node)
	c.requireDelivery("survey", 101, 150)
}
