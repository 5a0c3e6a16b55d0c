package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/task"
)

const largeImageBytes = task.MaxInlineBytes + 3_000_001

// writeLargeImage returns the path and the content of a file that no single request can hold.
func (c *cluster) writeLargeImage(name string, seed byte) (path, content string) {
	image := make([]byte, largeImageBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(image)
	return c.writeFile(name, string(image)), string(image)
}

func (c *cluster) requireLargeResults(pipeline string, expected []string, arguments ...string) {
	c.t.Helper()
	arguments = append([]string{"consume", pipeline, "--consumer", "reader", "--timeout", "60s", "--count", fmt.Sprint(len(expected))}, arguments...)
	output := c.runCommand("", arguments...)
	require.True(c.t, output == strings.Join(expected, "\n")+"\n", "the output has %d bytes", len(output))
}

// requirePrintedHashes runs a Python program that prints the SHA-256 of each payload.
func (c *cluster) requirePrintedHashes(payloads []string, program string, arguments ...string) {
	c.t.Helper()
	python := exec.CommandContext(c.t.Context(), "python3", append([]string{"-c", program}, arguments...)...)
	python.Env = slices.Concat(c.newCommand(c.t.Context()).Env, []string{"PYTHONPATH=../../sdk/python"})
	output, err := python.CombinedOutput()
	require.NoError(c.t, err, "%s", output)
	var expected strings.Builder
	for _, payload := range payloads {
		fmt.Fprintf(&expected, "%x\n", sha256.Sum256([]byte(payload)))
	}
	require.Equal(c.t, expected.String(), string(output))
}

const largePythonClient = `import hashlib, pathlib, sys
from furrow.client import Client

image = open(sys.argv[2], "rb").read()
client = Client.from_config()
with client.open_producer("images", name="python") as producer:
    producer.publish_all([("", b"before"), ("", pathlib.Path(sys.argv[2])), ("", b"after")])
with client.open_spool("images", address=sys.argv[1]) as spool:
    spool.spool_all([("", b"spooled"), ("", image)])
consumer, count = client.create_consumer("images", "reader"), 0
while count < 5:
    results = consumer.fetch(wait_seconds=10)
    for result in results:
        print(hashlib.sha256(result.payload).hexdigest())
    count += len(results)
    consumer.acknowledge(results)
`

func TestLargeMessagesCrossEveryClient(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	require.NoError(t, os.Mkdir(c.getPath("code"), 0o700))
	c.writeFile("code/reverse.py", "import furrow\n\n@furrow.stateless\ndef reverse(context, message):\n    context.emit(message.key, message.payload[::-1])\n\nreverse.run()\n")
	c.runCommand("", "pipeline", "submit", c.writeFile("images.yaml", "name: images\nstages:\n"+
		"- {name: source, command: [python3, reverse.py], artifact: ./code}\n- {name: sink, inputs: [source], command: [python3, reverse.py], artifact: ./code}"))
	tasks := c.waitUntilHealthy("images")
	path, image := c.writeLargeImage("image.tiff", 1)

	oversized := c.writeFile("oversized.tiff", "")
	require.NoError(t, os.Truncate(oversized, task.MaxMessageBytes+1))
	c.requireFailure("TOO_LARGE: file .*oversized.tiff has 268435457 bytes; the limit is 268435456", "", "publish", "images", "--file", oversized)
	for range 2 { // The second run only repeats the first.
		c.runCommand("", "publish", "images", "--producer", "camera", "--file", path)
		c.runCommand("", "publish", "images", "--spool", "--producer", "drone", "--address", c.nodes[0].APIAddress, "--file", path)
	}
	c.requireLargeResults("images", []string{image, image})

	c.requirePrintedHashes([]string{"before", image, "after", "spooled", image}, largePythonClient, c.nodes[0].APIAddress, path)

	c.runCommand("", "publish", "images", "--file", path)
	c.signalNodes(syscall.SIGKILL, tasks[0].Node)
	c.requireLargeResults("images", []string{image})
}

func TestLargeFilePassesPerNodeStagesAndBecomesADeadLetter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	drone := &c.nodes[2]
	drone.Argv = append(drone.Argv, "--label", "class=drone")
	c.signalNodes(syscall.SIGTERM, drone.Name)
	c.restartNode(drone.Name)
	camera := t.TempDir()
	c.runCommand(fmt.Sprintf(`name: survey
stages:
  - {name: frames, placement: per_node, constraints: {class: drone}, source: {directory: {path: %q}}}
  - {name: copy, inputs: [frames], placement: per_node, constraints: {class: drone}, handler: identity}
  - {name: archive, inputs: [copy], handler: identity}
  - {name: reject, inputs: [copy], command: [python3, -c, "import furrow; furrow.stateless(lambda *_: 1 / 0).run()"], on_failure: dead_letter, max_attempts: 1}
`, camera), "pipeline", "submit", "-")
	local := []string{"--local", "--address", drone.APIAddress, "--stage", "copy"}
	c.waitUntil("the local consumer has a cursor", func() bool {
		_, err := c.tryCommand("", append([]string{"consume", "survey", "--consumer", "reader"}, local...)...)
		return err == nil
	})
	path, image := c.writeLargeImage("image.tiff", 2)
	require.NoError(t, os.Rename(path, camera+"/image.tiff"))
	c.requirePrintedHashes([]string{image}, localPythonReader, drone.APIAddress)
	c.requireLargeResults("survey", []string{image}, local...)
	c.requireLargeResults("survey", []string{image}, "--stage", "archive")
	c.requireLargeResults("survey", []string{image}, "--stage", "reject", "--dead-letters")
}

const localPythonReader = `import hashlib, sys
from furrow.client import Client

with Client.from_config().open_local_consumer("survey", "reader", stage="copy", address=sys.argv[1]) as consumer:
    for result in consumer.fetch(wait_seconds=60):
        print(hashlib.sha256(result.payload).hexdigest())
`

// interruptedPythonReader kills the owner and the node of its connection after the first ranges of a download.
const interruptedPythonReader = `import hashlib, json, os, signal, sys
from furrow import _download
from furrow.client import Client

client, pids, read_ranges, received_bytes = Client.from_config(), json.loads(sys.argv[1]), _download.read_ranges, 0

def read_and_interrupt(connection):
    global received_bytes
    for data in read_ranges(connection):
        received_bytes += len(data)
        yield data
        if pids and received_bytes > 2 << 20:
            for pid in {pids["owner"], pids[f"{connection.host}:{connection.port}"]}:
                os.kill(pid, signal.SIGKILL)
            pids.clear()

_download.read_ranges = read_and_interrupt
consumer = client.create_consumer("images", "reader")
results = consumer.fetch(wait_seconds=10)
assert not pids and received_bytes < len(results[-1].payload), received_bytes
consumer.acknowledge(results)
for result in results + consumer.fetch(wait_seconds=10):
    print(hashlib.sha256(result.payload).hexdigest())
`

func TestPythonResumesALargeResultOnAnotherNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 7)
	c.runCommand("name: images\nstages: [{name: store, handler: identity}]", "pipeline", "submit", "-")
	pids := map[string]int{"owner": c.findNode(c.waitUntilHealthy("images")[0].Node).PID}
	for _, node := range c.nodes {
		pids[node.APIAddress] = node.PID
	}
	encodedPIDs, err := json.Marshal(pids)
	require.NoError(t, err)
	path, image := c.writeLargeImage("image.tiff", 3)
	c.runCommand("", "publish", "images", "--file", c.writeFile("before", "before"), "--file", path, "--file", c.writeFile("after", "after"))
	c.requirePrintedHashes([]string{"before", image, "after"}, interruptedPythonReader, string(encodedPIDs))
}
