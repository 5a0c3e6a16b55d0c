package e2e

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

const perNodeDetector = `import furrow

@furrow.keyed(int)
def detect(context, state, message):
    if message.payload == b"unreadable":
        raise ValueError("no image")
    state.value += 1
    context.emit(context.node, f"%s {context.node} {message.stage} {state.value} {message.payload.decode()}")

detect.run()
`

const perNodePipeline = `name: survey
stages:
  - name: frames
    placement: per_node
    constraints: {class: [drone, tractor]}
    handler: identity
  - name: detect
    inputs: [frames]
    placement: per_node
    constraints: {class: [drone, tractor]}
    command: [python3, detect.py]
    artifacts: [{path: ./detector}]
    on_failure: dead_letter
    max_attempts: 1
  - name: aggregate
    inputs: [detect]
    handler: count
`

const perNodeReader = `with client.open_local_consumer("survey", "python", address=sys.argv[1]) as consumer:
    results = consumer.fetch(wait_seconds=10)
    assert all(result.is_provisional for result in results)
    consumer.acknowledge(results)
    print(len(results), results[-1].payload.decode(), len(consumer.fetch()))
    consumer.delete()
`

// startPerNodeFixture has a drone and a tractor among six nodes.
func startPerNodeFixture(t *testing.T) (d *droneFixture, tractor *devNode) {
	d = &droneFixture{cluster: startCluster(t, 6)}
	d.drone, tractor = &d.nodes[5], &d.nodes[4]
	for node, class := range map[*devNode]string{d.drone: "drone", tractor: "tractor"} {
		node.Argv = append(node.Argv, "--label", "class="+class)
		d.signalNodes(syscall.SIGTERM, node.Name)
		d.restartNode(node.Name)
	}
	require.NoError(t, os.Mkdir(d.getPath("detector"), 0o700))
	d.writeFile("detector/detect.py", fmt.Sprintf(perNodeDetector, "v1"))
	d.runCommand("", "pipeline", "submit", d.writeFile("survey.yaml", perNodePipeline))
	d.waitForStatus(`Per-node stage detect: 2 running`)
	return d, tractor
}

func (d *droneFixture) waitForStatus(expected string) {
	d.t.Helper()
	d.waitUntil("the status has "+expected, func() bool {
		output, _ := d.tryCommand("", "pipeline", "status", "survey", "--address", d.nodes[0].APIAddress)
		return strings.Contains(output, expected)
	})
}

func (d *droneFixture) spoolLines(node *devNode, lines string) {
	d.runCommand(lines, "publish", "survey", "--spool", "--producer", "camera", "--append", "--address", node.APIAddress)
}

func (d *droneFixture) consumeLines(count int, arguments ...string) string {
	return d.runCommand("", append([]string{"consume", "survey", "--consumer", "reader", "--timeout", "60s", "--count", fmt.Sprint(count)}, arguments...)...)
}

func TestPerNodeStagesRunOutOfRangeAndAcrossAReboot(t *testing.T) {
	t.Parallel()
	d, tractor := startPerNodeFixture(t)
	local := []string{"--local", "--address", d.drone.APIAddress}
	d.requireFailure(`INVALID_ARGUMENT: stage "frames" has placement: per_node.*--spool`, "a\n", "publish", "survey")
	d.requireFailure(`node node1 does not meet its constraints`, "a\n", "publish", "survey", "--spool", "--address", d.nodes[0].APIAddress)
	d.spoolLines(tractor, "soil\n")
	require.Equal(t, "1 v1 node5 frames 1 soil\n", d.consumeLines(1))

	d.leaveRange()
	d.spoolLines(d.drone, "a\nunreadable\nb\n")
	require.Equal(t, "v1 node6 frames 1 a\nv1 node6 frames 2 b\n", d.consumeLines(2, local...))
	d.rebootDrone(func(string) {})
	d.spoolLines(d.drone, "c\n")
	require.Regexp(t, `"id":"local/node6/.*"payload":"v1 node6 frames 3 c","provisional":true`, d.consumeLines(1, append(local, "--json")...))
	require.Equal(t, "3 v1 node6 frames 3 c 0\n", d.runPython(perNodeReader, d.drone.APIAddress))
	require.Regexp(t, `node6 +survey +detect@outputs +waiting +4 `, d.runCommand("", "spool", "list", "--address", d.drone.APIAddress))

	d.stopDrone()
	d.signalOthers(syscall.SIGCONT)
	d.waitForStatus("Per-node stage detect: 1 absent, 1 running")
	d.writeFile("detector/detect.py", fmt.Sprintf(perNodeDetector, "v2"))
	d.runCommand("", "pipeline", "update", d.getPath("survey.yaml"), "--timeout", "60s")
	d.waitUntil("the pipeline is healthy", func() bool { return strings.Contains(d.runCommand("", "pipeline", "list"), "healthy") })
	d.relaunchNode(d.drone.Name)
	require.Equal(t, "1 v1 node6 frames 1 a\n2 v1 node6 frames 2 b\n3 v1 node6 frames 3 c\n", d.consumeLines(3))
	require.Equal(t, "unreadable\n", d.consumeLines(1, "--dead-letters"))
	d.waitForStatus("Per-node stage detect: 2 running; backlog 0, to upload 0.")
	d.spoolLines(d.drone, "d\n")
	require.Equal(t, "4 v2 node6 frames 4 d\n", d.consumeLines(1))

	b := startBrowser(t)
	b.runActions(chromedp.Navigate("file://" + d.getPath("dashboard.html")))
	b.waitForText(`[data-per-node="detect"]`, `(?s)detect on each node: 2 running.*node6\s*running\s*2\s*5`)
	b.saveScreenshot("per-node")

	withoutDetect, _, _ := strings.Cut(perNodePipeline, "  - name: detect")
	d.requireFailure(`--discard-state detect.*is keyed`, "", "pipeline", "update", d.writeFile("removal.yaml", withoutDetect), "--discard-state", "aggregate")
	d.requireFailure(`cannot be exported`, "", "state", "export", "survey", "detect", d.getPath("state"))
	d.runCommand("", "consumer", "delete", "survey", "reader", "--local", "--address", d.drone.APIAddress)
	d.runCommand("", "node", "drain", d.drone.Name, "--timeout", "90s")
	d.requireFailure(`node node6 is draining`, "e\n", "publish", "survey", "--spool", "--address", d.drone.APIAddress)
	d.waitForStatus("Per-node stage detect: 1 ended, 1 running")
}

func TestResumeNamesAFailedPerNodeTask(t *testing.T) {
	t.Parallel()
	d, tractor := startPerNodeFixture(t)
	d.runCommand("", "pipeline", "update", d.writeFile("survey.yaml", strings.Replace(perNodePipeline, "dead_letter", "stop", 1)))
	d.spoolLines(tractor, "unreadable\n")
	d.waitForStatus("Per-node stage detect: 1 failed")
	require.Contains(t, d.runCommand("", "spool", "list"), "ValueError: no image")
	for _, command := range [][]string{{"spool", "list"}, {"cluster", "status"}} {
		output, _ := d.tryCommand("", append(command, "--config", d.writeConfig(d.createToken("monitor")))...)
		require.Contains(t, output, "its task is failed")
		require.NotContains(t, output, "no image")
	}
	require.Contains(t, d.runCommand("", "pipeline", "resume", "survey"), "Restarted the failed tasks of pipeline survey: detect on node5.")
}

func TestLocalCursorOutlivesTheUpdateThatEndsItsOutput(t *testing.T) {
	t.Parallel()
	d, tractor := startPerNodeFixture(t)
	local := []string{"--local", "--address", tractor.APIAddress, "--dead-letters", "--stage", "detect"}
	d.runCommand("", append([]string{"consume", "survey", "--consumer", "reader"}, local...)...)
	d.spoolLines(tractor, "unreadable\n")
	d.waitUntil("the cursor retains the dead letter", func() bool {
		return strings.Contains(d.runCommand("", "spool", "list"), "furrow consumer delete --local --stage detect --dead-letters")
	})
	d.runCommand("", "pipeline", "update", d.writeFile("survey.yaml", strings.Replace(perNodePipeline, "dead_letter", "stop", 1)))
	d.waitForStatus("node5         2  running")
	require.Equal(t, "unreadable\n", d.consumeLines(1, local...))
	d.runCommand("", append([]string{"consumer", "delete", "survey", "reader"}, local...)...)
}

func TestPerNodeInputThatNoTaskCanProcessStallsItsPipeline(t *testing.T) {
	t.Parallel()
	d, tractor := startPerNodeFixture(t)
	otherArchitecture := map[bool]string{true: "amd64", false: "arm64"}[runtime.GOARCH == "arm64"]
	foreign := strings.NewReplacer("name: survey", "name: foreign", "./detector}", "./detector, arch: "+otherArchitecture+"}").Replace(perNodePipeline)
	d.runCommand("", "pipeline", "submit", d.writeFile("foreign.yaml", foreign))
	d.runCommand("soil\n", "publish", "foreign", "--spool", "--address", tractor.APIAddress)
	d.waitUntil("the pipeline is stalled", func() bool {
		return strings.Contains(d.runCommand("", "pipeline", "status", "foreign"), "foreign is stalled\n  cause:   detect on node node5")
	})
}

func TestPerNodeStageIsUpdatedWhileAllItsNodesAreAbsent(t *testing.T) {
	t.Parallel()
	d, tractor := startPerNodeFixture(t)
	d.writeFile("detector/detect.py", "raise SystemExit(3)")
	d.requireFailure("the new code cannot start", "", "pipeline", "update", d.getPath("survey.yaml"))
	d.signalNodes(syscall.SIGKILL, d.drone.Name, tractor.Name)
	d.writeFile("detector/detect.py", fmt.Sprintf(perNodeDetector, "v2"))
	d.runCommand("", "pipeline", "update", d.getPath("survey.yaml"), "--timeout", "60s")
	d.relaunchNode(tractor.Name)
	d.waitForStatus("node5         2  running")
}
