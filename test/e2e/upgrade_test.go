package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// releaseCommit is the previous release. A shallow clone needs `git fetch --unshallow`.
const releaseCommit = "53e6b59"

// buildRelease returns a directory with the sources of releaseCommit and its binary, furrow.
func buildRelease(t *testing.T) string {
	directory := t.TempDir()
	runProgram(t, "../..", "git", "archive", "--output", filepath.Join(directory, "source.tar"), releaseCommit)
	runProgram(t, directory, "tar", "-xf", "source.tar")
	runProgram(t, directory, "go", "build", "./cmd/furrow")
	return directory
}

func formatLedgerInput(count int) string {
	var input strings.Builder
	for number := 1; number <= count; number++ {
		input.WriteString(formatLedgerLine(number))
	}
	return input.String()
}

// requireLedgerOf expects output to be the correct results of the numbers 1 to count.
func requireLedgerOf(t *testing.T, count int, output string) {
	t.Helper()
	entries := verifyLedger(t, output) // It rejects duplicates.
	require.Equal(t, count, len(entries))
	require.False(t, slices.ContainsFunc(entries, func(entry ledgerEntry) bool { return entry.Number > int64(count) }))
}

// waitForTicks waits until every key of a followed pipeline has a new result with the factor, after a new timer step.
func (c *cluster) waitForTicks(pipeline string, factor int64) {
	c.t.Helper()
	var initialCounts [ledgerKeyCount]int64
	for _, entry := range verifyLedger(c.t, c.readFile(pipeline+".results")) {
		initialCounts[entry.Number%ledgerKeyCount] = entry.TickCount
	}
	c.waitUntil(fmt.Sprintf("all timers fire, and all keys have the factor %d", factor), func() bool {
		var hasAdvanced [ledgerKeyCount]bool
		for _, entry := range verifyLedger(c.t, c.readFile(pipeline+".results")) {
			key := entry.Number % ledgerKeyCount
			hasAdvanced[key] = entry.Factor == factor && entry.TickCount > initialCounts[key]
		}
		return !slices.Contains(hasAdvanced[:], false)
	})
}

// The pipeline live has the release's publisher and consumer throughout. The pipeline backlog keeps unread results,
// a cursor and a producer's position, all written by the release.
func TestRollingUpgradeUnderLoadLosesNothing(t *testing.T) {
	t.Parallel()
	releaseDirectory := buildRelease(t)
	old := newCluster(t)
	old.binaryPath = filepath.Join(releaseDirectory, "furrow")
	old.startDev("--nodes", "5")
	upgraded := &cluster{t: t, directory: old.directory, nodes: old.nodes}

	var backlogOutput string
	exchangeBacklog := func(c *cluster, inputCount, resultCount int) {
		c.runCommand(formatLedgerInput(inputCount), "publish", "backlog", "--producer", "camera", "--key-separator", ",")
		backlogOutput += c.runCommand("", "consume", "backlog", "--consumer", "test", "--count", fmt.Sprint(resultCount))
	}
	old.applyLedger("submit", "backlog", 1, false)
	exchangeBacklog(old, 2000, 100)
	old.applyLedger("submit", "live", 1, true)
	old.startFollowing("live")
	stopPublishing := old.startPublishingLines(formatLedgerLine, "publish", "live", "--producer", "camera", "--key-separator", ",")
	waitForRecovery := func(factor int64) {
		old.waitForMembers(len(old.nodes))
		old.waitUntilHealthy("backlog")
		old.waitForProgress("live")
		old.waitForTicks("live", factor)
	}
	upgradeNodes := func(nodes []devNode, factor int64) {
		for _, node := range nodes {
			upgraded.signalNodes(syscall.SIGTERM, node.Name)
			upgraded.restartNode(node.Name)
			waitForRecovery(factor)
		}
	}
	waitForRecovery(1)

	upgradeNodes(old.nodes[:3], 1)
	askUpgradedNode := func(arguments ...string) string {
		return upgraded.runCommand("", append(arguments, "--address", old.nodes[0].APIAddress)...)
	}
	version := regexp.QuoteMeta(strings.Fields(askUpgradedNode("version"))[1])
	require.Regexp(t, `VERSION\n(node[123] .* `+version+`\n){3}(node[45] .* -\n){2}$`, askUpgradedNode("node", "list"))
	exchangeBacklog(upgraded, 2100, 100)
	const scaledPipeline = "{name: scaled, stages: [{name: first, handler: identity}, {name: last, inputs: [first], handler: identity, parallelism: %d}]}"
	old.runCommand(fmt.Sprintf(scaledPipeline, 1), "pipeline", "submit", "-")
	upgraded.requireFailure("needs protocol version 2.*upgrade the remaining nodes", fmt.Sprintf(scaledPipeline, 2),
		"pipeline", "update", "-", "--address", old.nodes[0].APIAddress)
	upgraded.applyLedger("update", "live", 2, true)
	waitForRecovery(2)
	upgradeNodes(old.nodes[3:], 2)

	upgraded.waitUntil("the protocol version has risen", func() bool {
		return strings.Contains(upgraded.runCommand("", "cluster", "status"), "Protocol:     3\n")
	})

	// The new protocol must handle an update during a failover of a pipeline that predates it.
	owner := upgraded.listTasks("live")[ledgerTaskIndex].Node
	upgraded.signalNodes(syscall.SIGKILL, owner)
	upgraded.applyLedger("update", "live", 3, true)
	upgraded.restartNode(owner)
	waitForRecovery(3)

	liveCount := stopPublishing()
	old.waitUntil("the follower has all results", func() bool { return strings.Count(old.readFile("live.results"), "\n") >= liveCount })
	requireLedgerOf(t, liveCount, old.readFile("live.results"))

	exchangeBacklog(old, 2200, 700)
	script := old.newPythonCommand(releaseDirectory, "testdata/read_backlog.py", old.writeFile("input", formatLedgerInput(2300)), "700")
	require.NoError(t, old.startCommand("python", script).Wait())
	backlogOutput += old.readFile("python.log")
	exchangeBacklog(upgraded, 2400, 800)
	requireLedgerOf(t, 2400, backlogOutput+upgraded.runCommand("", "consume", "backlog", "--consumer", "test"))

	upgraded.waitUntilHealthy("scaled")
	upgraded.runCommand(fmt.Sprintf(scaledPipeline, 2), "pipeline", "update", "-")
	old.runCommand("after\n", "publish", "scaled")
	old.requireFailure("CONFLICT.*upgrade the client", "", "consume", "scaled", "--consumer", "test")
	require.Equal(t, "after\n", upgraded.runCommand("", "consume", "scaled", "--consumer", "test", "--count", "1"))

	for _, node := range old.nodes {
		for line := range strings.Lines(old.readFile(node.Name + ".log")) {
			require.NotContains(t, line, "level=ERROR", "%s; replication must not hide an unreadable disk or command", node.Name)
		}
	}
}
