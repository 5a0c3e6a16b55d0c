package e2e

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// runSubtests runs tests that do not disturb each other on one cluster.
func (c *cluster) runSubtests(tests map[string]func(*testing.T, *cluster)) {
	for _, name := range slices.Sorted(maps.Keys(tests)) {
		c.t.Run(name, func(t *testing.T) { tests[name](t, &cluster{t: t, directory: c.directory, nodes: c.nodes}) })
	}
}

func TestCommands(t *testing.T) {
	t.Parallel()
	startCluster(t, 5).runSubtests(map[string]func(*testing.T, *cluster){
		"pipeline lifecycle":  testPipelineLifecycle,
		"repeated submission": testRepeatedSubmission,
		"repeated producer":   testRepeatedProducer,
		"unknown revocation":  testRevocationOfUnknownNodeWarns,
		"partitioned graph":   testPartitionedGraph,
		"unplaced task":       testUnplacedTask,
		"limits":              testLimits,
	})
}

func testPipelineLifecycle(t *testing.T, c *cluster) {
	c.submitCountingPipeline("lifecycle")
	c.requireDelivery("lifecycle", 1, 10)

	c.runCommand("", "pipeline", "pause", "lifecycle")
	c.waitUntil("the tasks are paused", func() bool { return c.listTasks("lifecycle")[countStageIndex].State == "paused" })
	c.runCommand("", "pipeline", "resume", "lifecycle")
	c.requireDelivery("lifecycle", 11, 20)

	definition := fmt.Sprintf(countingPipeline, "lifecycle")
	c.requireFailure("INVALID_SPEC", strings.Replace(definition, "handler: count", "handler: count, parallelism: 2", 1), "pipeline", "update", "-")
	output := c.runCommand(strings.Replace(definition, "handler: count", "handler: count, standby: true", 1), "pipeline", "update", "-")
	require.Contains(t, output, "revision 2")
	c.requireDelivery("lifecycle", 21, 30)

	follower := c.startProcess("follow", "consume", "lifecycle", "--consumer", "test", "--follow", "--timeout", waitTimeout.String())
	c.runCommand("last\n", "publish", "lifecycle")
	c.waitUntil("the consumer has printed the result", func() bool { return strings.Contains(c.readFile("follow.log"), "31 last") })
	c.runCommand("", "pipeline", "delete", "lifecycle")
	require.Error(t, follower.Wait())
	require.Contains(t, c.readFile("follow.log"), "NOT_FOUND")
	require.NotContains(t, c.runCommand("", "pipeline", "list"), "lifecycle")

	c.submitCountingPipeline("lifecycle")
	c.requireDelivery("lifecycle", 1, 5)
}

func testRepeatedSubmission(t *testing.T, c *cluster) {
	definition := fmt.Sprintf(countingPipeline, "repeated")
	arguments := []string{"pipeline", "submit", "-", "--request-id", "first", "--json"}
	first := c.runCommand(definition, arguments...)
	require.Equal(t, first, c.runCommand(definition, append(arguments, "--address", c.nodes[3].APIAddress)...))
	c.requireFailure("ALREADY_EXISTS", definition, "pipeline", "submit", "-")
	c.requireFailure("CONFLICT", fmt.Sprintf(countingPipeline, "other"), arguments...)
}

func testRepeatedProducer(_ *testing.T, c *cluster) {
	c.submitCountingPipeline("producer")
	arguments := []string{"publish", "producer", "--producer", "camera"}
	interrupted, _ := formatLines(1, 40)
	complete, _ := formatLines(1, 100)
	c.runCommand(interrupted, arguments...)
	c.runCommand(complete, arguments...)
	c.runCommand(complete, arguments...)
	c.requireFailure("PRODUCER_MISMATCH", strings.Replace(complete, "line-7\n", "changed\n", 1)+"new\n", arguments...)
	c.requireFailure("PRODUCER_MISMATCH", "new\n", arguments...)
	c.requireFailure("--producer is empty", complete, "publish", "producer", "--producer", "")
	c.requireResults("producer", 1, 100)
	c.requireDelivery("producer", 101, 101)
}

func testRevocationOfUnknownNodeWarns(t *testing.T, c *cluster) {
	c.runCommand("", "node", "revoke", "mistyped")
	require.Contains(t, c.lastOutput, `no current member has the name "mistyped"`)
}

func testPartitionedGraph(t *testing.T, c *cluster) {
	c.runCommand(`
name: graph
stages:
  - {name: left, handler: identity, parallelism: 3}
  - {name: right, handler: identity}
  - {name: count, handler: count, inputs: [left, right], parallelism: 4}
`, "pipeline", "submit", "-")
	var input strings.Builder
	var expected []string
	for key := range 20 {
		fmt.Fprintf(&input, "key%d:value%d\n", key, key)
		expected = append(expected, fmt.Sprintf("1 value%d\n", key), fmt.Sprintf("2 value%d\n", key))
	}
	c.requireFailure(`stage is required.*"left" "right"`, input.String(), "publish", "graph")
	c.requireFailure("not a source stage", input.String(), "publish", "graph", "--stage", "count")
	for _, stage := range []string{"left", "right"} {
		c.runCommand(input.String(), "publish", "graph", "--stage", stage, "--key-separator", ":")
	}
	output := c.runCommand("", "consume", "graph", "--consumer", "test", "--count", "40")
	require.ElementsMatch(t, expected, slices.Collect(strings.Lines(output)))
}

func testUnplacedTask(t *testing.T, c *cluster) {
	c.runCommand("{name: unplaced, stages: [{name: fly, handler: identity, constraints: {class: drone}}]}", "pipeline", "submit", "-")
	waiting := c.getClusterStatus().WaitingTasks
	index := slices.IndexFunc(waiting, func(task taskStatus) bool { return task.Stage == "fly" })
	require.GreaterOrEqual(t, index, 0)
	require.Equal(t, "unplaced", waiting[index].State)
	require.Contains(t, waiting[index].Reason, "drone")
}

func testLimits(t *testing.T, c *cluster) {
	c.runCommand("{name: limits, stages: [{name: a, handler: identity}, {name: b, handler: identity, inputs: [a]}]}", "pipeline", "submit", "-")
	largest := strings.Repeat("0123456789abcde\xff", 1<<20)
	c.requireFailure("TOO_LARGE.*line 1 has 33554432 bytes or more.*--file", largest+largest+"x\n", "publish", "limits")
	c.requireFailure("TOO_LARGE.*4097.*4096", "line\n", "publish", "limits", "--key", strings.Repeat("k", 4097))
	c.requireFailure("TOO_LARGE.*1048577.*1048576", strings.Repeat("#", 1<<20+1), "pipeline", "submit", "-")
	c.requireFailure("1025.*1024", "{name: wide, stages: [{name: a, handler: identity, parallelism: 1025}]}", "pipeline", "submit", "-")

	c.runCommand("", "publish", "limits", "--file", c.writeFile("largest", largest), c.writeFile("empty", ""))
	paths := strings.Fields(c.runCommand("", "consume", "limits", "--consumer", "test", "--count", "2", "--output-dir", "results"))
	require.True(t, c.readFile(paths[0]) == largest, "the largest message was changed")
	require.Empty(t, c.readFile(paths[1]))
}

func TestMoveAndDrainKeepState(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.submitCountingPipeline("survey")
	stopPublishing := c.startPublishing("survey")
	before := c.waitForProgress("survey")
	target := c.nodes[slices.IndexFunc(c.nodes, func(node devNode) bool { return !slices.Contains(before.Replicas, node.Name) })].Name

	c.runCommand("", "task", "move", "survey", "count", "--to", target)
	require.Equal(t, target, c.waitForProgress("survey").Node)
	c.runCommand("", "node", "drain", target, "--timeout", "1m")
	for _, task := range c.listTasks("survey") {
		require.NotContains(t, task.Replicas, target)
	}
	c.signalNodes(syscall.SIGKILL, target)
	c.waitForProgress("survey", target)
	c.requireResults("survey", 1, stopPublishing())
}

func TestDrainOutlastsAPauseButNoRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.submitCountingPipeline("survey")
	c.runCommand("", "node", "drain", c.nodes[3].Name, "--timeout", "1m") // The other three are needed, so no further drain can finish.
	target := c.nodes[2]
	drain := c.startProcess("drain", "node", "drain", target.Name, "--address", c.nodes[0].APIAddress, "--timeout", "1m")
	c.waitUntil("the drain has started", func() bool { return strings.Contains(c.readFile("drain.log"), "Draining") })
	c.signalNodes(syscall.SIGSTOP, target.Name)
	c.waitUntil("the drain waits for the node", func() bool { return strings.Contains(c.readFile("drain.log"), "the node is down") })
	c.signalNodes(syscall.SIGKILL, target.Name)
	c.waitUntil("the node has exited", func() bool { return syscall.Kill(target.PID, 0) != nil })
	c.startProcess(target.Name, target.Argv[1:]...)
	require.Error(t, drain.Wait())
	require.Contains(t, c.readFile("drain.log"), "no longer draining")
}

var startedPattern = regexp.MustCompile(`"node started".* address=(\S+) api=(\S+)\n`)

// waitForAddresses returns the addresses that an agent logs when it starts.
func (c *cluster) waitForAddresses(name string) (address, apiAddress string) {
	var match []string
	c.waitUntil(name+" has started", func() bool {
		match = startedPattern.FindStringSubmatch(c.readFile(name + ".log"))
		return match != nil
	})
	return match[1], match[2]
}

func TestManualSetup(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.runCommand("", "init")
	c.requireFailure("ALREADY_EXISTS", "", "init")
	c.startAgent("mast")
	address, apiAddress := c.waitForAddresses("mast")
	c.writeFile("client.yaml", strings.Replace(c.readFile("client.yaml"), "127.0.0.1:7401", apiAddress, 1))
	require.False(t, c.getClusterStatus().IsMember)

	c.runCommand("", "cluster", "bootstrap")
	c.startAgent("tractor", "--join", address)
	c.startAgent("drone", "--agent-config", c.writeFile("drone.yaml", "{join: ['"+address+"'], zone: north, label: {class: drone}}"))
	c.waitForMembers(3)
	drone := c.listMembers()[0]
	require.Equal(t, member{"drone", "up", "north", map[string]string{"class": "drone"}, drone.Address}, drone)
	c.waitUntil("all nodes vote", func() bool { return len(c.getClusterStatus().Voters) == 3 })
	c.submitCountingPipeline("survey")
	c.requireDelivery("survey", 1, 10)
}
