package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestAdvice checks what an operator is told when a command cannot succeed, and that the advice works.
func TestAdvice(t *testing.T) {
	t.Parallel()
	startCluster(t, 3).runSubtests(map[string]func(*testing.T, *cluster){
		"paused pipeline":   testPublishToAPausedPipeline,
		"starting pipeline": testPublishToAStartingPipeline,
		"revoked name":      testRevokedNameIsNotEnrolledAgain,
		"pinned task":       testDrainNamesAPinnedTask,
	})
}

var retryAdvicePattern = regexp.MustCompile(`Messages: 0 acknowledged, 2 more may still be stored\. .* unless the command has --producer (\w+)\n`)

// requireSafeRetry expects a publish to fail with causePattern, calls removeCause, and follows the command's advice.
func (c *cluster) requireSafeRetry(pipeline, causePattern string, removeCause func()) {
	const input = "a\nb\n"
	c.requireFailure("no progress within --timeout 2s; "+causePattern, input, "publish", pipeline, "--timeout", "2s")
	require.Regexp(c.t, retryAdvicePattern, c.lastOutput)
	producer := retryAdvicePattern.FindStringSubmatch(c.lastOutput)[1]
	removeCause()
	c.runCommand(input, "publish", pipeline, "--producer", producer)
	c.runCommand("end\n", "publish", pipeline)
	require.Equal(c.t, input+"end\n", c.runCommand("", "consume", pipeline, "--consumer", "test", "--count", "3"))
}

func testPublishToAPausedPipeline(_ *testing.T, c *cluster) {
	c.runCommand("{name: held, stages: [{name: only, handler: identity}]}", "pipeline", "submit", "-")
	c.waitUntilHealthy("held")
	c.runCommand("", "pipeline", "pause", "held")
	c.waitUntil("the task is paused", func() bool { return c.listTasks("held")[0].State == "paused" })
	c.requireSafeRetry("held", "the pipeline is paused; to continue: `furrow pipeline resume held`", func() {
		c.runCommand("", "pipeline", "resume", "held")
	})
}

func testPublishToAStartingPipeline(_ *testing.T, c *cluster) {
	const code = `import os, time, furrow
while not os.path.exists(%q):
    time.sleep(0.05)
furrow.stateless(lambda context, message: context.emit("", message.payload)).run()
`
	path := c.writeFile("slow.py", fmt.Sprintf(code, c.getPath("model")))
	c.runCommand(fmt.Sprintf("{name: slow, stages: [{name: only, command: [python3, slow.py], artifact: %q}]}", path), "pipeline", "submit", "-")
	c.waitUntil("the task has its replicas", func() bool { return len(c.listTasks("slow")[0].Replicas) == 3 })
	c.requireSafeRetry("slow", `only/0(:| is recovering:) .*start`, func() { c.writeFile("model", "") })
}

func testRevokedNameIsNotEnrolledAgain(t *testing.T, c *cluster) {
	c.runCommand("", "node", "enroll", "rover")
	c.runCommand("", "node", "revoke", "rover")
	c.requireFailure(`PERMISSION_DENIED: node name "rover" is revoked permanently.*another name`, "", "node", "enroll", "rover", "--output", "new.pem")
	require.NoFileExists(t, c.getPath("new.pem"))
	c.runCommand("", "node", "enroll", "rover2")

	// Credentials from a machine that has not learned of the revocation.
	c.startProcess("rover", "agent", "--data-dir", "rover", "--credentials", "rover.pem", "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0",
		"--join", c.listMembers()[0].Address)
	c.waitUntil("the agent logs the cause", func() bool {
		return regexp.MustCompile(`level=WARN .* are revoked.*another name`).MatchString(c.readFile("rover.log"))
	})
}

func testDrainNamesAPinnedTask(t *testing.T, c *cluster) {
	c.startAgent("tractor", "--join", c.listMembers()[0].Address, "--label", "class=sprayer")
	c.runCommand("{name: pinned, stages: [{name: spray, handler: identity, constraints: {class: sprayer}}]}", "pipeline", "submit", "-")
	c.waitUntilHealthy("pinned")
	const reason = `it cannot leave node "tractor", because no node that is up has the labels class=sprayer; add such a node or update the pipeline`
	drain := c.startProcess("drain", "node", "drain", "tractor", "--timeout", waitTimeout.String())
	c.waitUntil("the drain names the task", func() bool { return strings.Contains(c.readFile("drain.log"), "pinned/spray/0: "+reason) })
	require.Regexp(t, `(?m)^pinned +spray +0 +tractor +running +\S+ +`+reason, c.runCommand("", "cluster", "status"))
	c.requireFailure("end the drain with `furrow node drain tractor --cancel`", "", "node", "drain", "tractor", "--timeout", "3s")

	c.runCommand("", "node", "drain", "tractor", "--cancel")
	require.Error(t, drain.Wait())
	require.Contains(t, c.readFile("drain.log"), "no longer draining")
	require.Regexp(t, `(?m)^tractor +up `, c.runCommand("", "node", "list"))
	c.runCommand("{name: later, stages: [{name: spray, handler: identity, constraints: {class: sprayer}}]}", "pipeline", "submit", "-")
	c.waitUntilHealthy("later")
	c.requireFailure("NOT_FOUND", "", "node", "drain", "tracter", "--cancel")
}

func TestSubmissionAtTheStartOfAPartitionReachesTheMajority(t *testing.T) {
	t.Parallel()
	c := startPartitionableCluster(t, 5)
	c.waitForMembers(5)
	c.isolateNodes([]string{"node1", "node2"}) // The configuration lists node1 first.
	c.submitCountingPipeline("survey")
}
