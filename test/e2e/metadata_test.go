package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// shiftProgram emits each message with its own metadata, and then with a later event time and other headers.
const shiftProgram = `
import datetime, furrow
@furrow.stateful(list)
def shift(context, times, message):
    times.append(message.event_time)
    context.emit("same", message.payload)
    context.emit("shifted", str(times[0].year), event_time=message.event_time + datetime.timedelta(hours=1), headers={"count": str(len(message.headers))})
shift.run()
`

const metadataClientProgram = `
from furrow.client import Client, Publication
with Client.from_config() as client:
    with client.open_producer("survey") as producer:
        producer.publish_all([Publication("k", "python", event_time=1.5, headers={"é": "ü"})])
    consumer, results = client.create_consumer("survey", "test"), []
    while len(results) < 2:
        results = consumer.fetch(wait_seconds=1)
    print(*(f"{result.event_time.isoformat()} {result.headers}" for result in results), sep="\n")
`

func TestEventTimeAndHeadersPassEachInterface(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.runCommand(fmt.Sprintf(`{name: survey, stages: [{name: shift, command: [python3, %q]}, {name: last, inputs: [shift], handler: identity}]}`,
		c.writeFile("shift.py", shiftProgram)), "pipeline", "submit", "-")
	c.runCommand(`{"time": "2026-05-04T14:00:00.000000001+02:00"}`, "publish", "survey", "--event-time-field", "time", "--header", "a=b=c", "--header", "d=")
	lines := strings.Split(c.runCommand("", "consume", "survey", "--consumer", "test", "--count", "2", "--json"), "\n")
	require.Contains(t, lines[0], `"event_time":"2026-05-04T12:00:00.000000001Z","headers":{"a":"b=c","d":""}`)
	require.Contains(t, lines[1], `"payload":"2026","event_time":"2026-05-04T13:00:00Z","headers":{"count":"2"}`)

	c.signalNodes(syscall.SIGKILL, c.waitUntilHealthy("survey")[0].Node) // The replay needs the first event time.
	python := exec.CommandContext(t.Context(), "python3", "-c", metadataClientProgram)
	python.Env = c.newCommand(t.Context()).Env
	python.Env = append(python.Env, "PYTHONPATH=../../sdk/python", "PYTHONUTF8=1")
	output, err := python.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "1970-01-01T00:00:01.500000+00:00 {'é': 'ü'}\n1970-01-01T01:00:01.500000+00:00 {'count': '1'}\n", string(output))

	c.requireFailure("line 1: .*no JSON object with the event time field", "{}", "publish", "survey", "--event-time-field", "time")
	c.requireFailure("neither RFC 3339", "x", "publish", "survey", "--event-time", "1777896000000")
	c.requireFailure("exceed the limit of 8192", "x", "publish", "survey", "--header", "a="+strings.Repeat("b", 8192))
}

const refusedMetadataProgram = `
import sys
from furrow.client import Client, FurrowError
_, pipeline, address = sys.argv
with Client.from_config() as client:
    client._connection = client._connection.copy_for_node(address)
    for run in (client.open_producer(pipeline), client.open_spool(pipeline, address=address)):
        try:
            with run as producer:
                producer.enqueue("1", event_time=0)
        except FurrowError as error:
            print(error)
`

// requireRefusalOfMetadata asks the first node, which is upgraded, and the last, which would ignore the fields.
func (c *cluster) requireRefusalOfMetadata(pipeline string) {
	const refusal = "an event time and headers need protocol version 4"
	for _, node := range []devNode{c.nodes[0], c.nodes[len(c.nodes)-1]} {
		for _, flag := range []string{"--event-time=0", "--header=a=b"} {
			c.requireFailure(refusal, "1\n", "publish", pipeline, flag, "--address", node.APIAddress)
			c.requireFailure(refusal, "1\n", "publish", pipeline, flag, "--address", node.APIAddress, "--spool")
		}
		output, err := c.newPythonCommand("../..", "-c", refusedMetadataProgram, pipeline, node.APIAddress).CombinedOutput()
		require.NoError(c.t, err, "%s", output)
		require.Equal(c.t, 2, strings.Count(string(output), refusal), "%s", output)
	}
}

// slowProgram makes the messages after the first wait.
const slowProgram = `
import time, furrow
@furrow.stateless
def actuate(context, message):
    time.sleep(3 * (message.payload == b"slow"))
    context.emit("", message.payload)
actuate.run()
`

func TestTTLSkipsAndCountsStaleMessages(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.runCommand(fmt.Sprintf(`{name: commands, stages: [{name: ingest, handler: identity}, {name: actuate, inputs: [ingest], command: [python3, %q], ttl: 2s}]}`,
		c.writeFile("actuate.py", slowProgram)), "pipeline", "submit", "-")
	c.waitUntilHealthy("commands")
	c.runCommand("slow\nstale\nstale\n", "publish", "commands")
	require.Equal(t, "slow\n", c.runCommand("", "consume", "commands", "--consumer", "test", "--count", "1"))
	c.runCommand("fresh\n", "publish", "commands")
	require.Equal(t, "fresh\n", c.runCommand("", "consume", "commands", "--consumer", "test", "--count", "1", "--timeout", time.Minute.String()))
	require.Contains(t, c.runCommand("", "pipeline", "status", "commands"), "Stage actuate has skipped 2 messages that were older than its ttl.")
	require.Contains(t, c.runCommand("", "pipeline", "status", "commands", "--json"), `"expired_count": 2`)
}
