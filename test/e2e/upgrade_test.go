package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/proto/furrow/v1/furrowv1connect"
)

// previousRelease is the commit of the last release. A shallow clone needs `git fetch --unshallow`.
const previousRelease = "bbb3013"

// buildRelease returns a directory with the sources of releaseCommit and its binary, furrow.
func buildRelease(t *testing.T, releaseCommit string) string {
	directory := t.TempDir()
	runProgram(t, "../..", "git", "clone", "--shared", "--no-checkout", ".", directory)
	runProgram(t, directory, "git", "checkout", "--detach", releaseCommit)
	runProgram(t, directory, "go", "build", "-trimpath", "-buildvcs=true", "./cmd/furrow") // The binary's version names the commit.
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

func (c *cluster) waitForProtocolVersion(version int) {
	c.waitUntil(fmt.Sprint("the protocol version is ", version), func() bool {
		return strings.Contains(c.runCommand("", "cluster", "status"), fmt.Sprintf("Protocol:     %d\n", version))
	})
}

func (c *cluster) requireNoLoggedError() {
	for _, node := range c.nodes {
		for line := range strings.Lines(c.readFile(node.Name + ".log")) {
			require.NotContains(c.t, line, "level=ERROR", "%s; replication must not hide an unreadable disk or command", node.Name)
		}
	}
}

// spoolLedger spools the numbers 1 to count on the first node, which skips those that it has.
func (c *cluster) spoolLedger(pipeline string, count int) {
	c.runCommand(formatLedgerInput(count), "publish", pipeline, "--spool", "--producer", "camera", "--key-separator", ",", "--address", c.nodes[0].APIAddress)
}

// livePipelines maps the pipelines that are under load throughout the upgrade to their code.
var livePipelines = map[string]string{"live": keyedLedgerPath, "stateful": statefulLedgerPath}

// upgradeFixture is a cluster of previousRelease, whose clients publish to livePipelines and consume them throughout.
type upgradeFixture struct {
	old, upgraded *cluster
	// upgradedCount is the number of nodes, from the first, that run this release.
	upgradedCount int
	// factors holds that of the code of each of livePipelines.
	factors      map[string]int64
	spooledCount int
}

// restartNodes signals the nodes at indexes, calls whileDown, and starts each with the release that it should have.
func (f *upgradeFixture) restartNodes(signal syscall.Signal, whileDown func(), indexes ...int) {
	for _, index := range indexes {
		f.old.signalNodes(signal, f.old.nodes[index].Name)
	}
	whileDown()
	for _, index := range indexes {
		f.getRelease(index).relaunchNode(f.old.nodes[index].Name)
	}
	f.old.waitUntil("all nodes have joined", func() bool {
		return !slices.ContainsFunc(indexes, func(index int) bool { return !f.old.isMember(f.old.nodes[index]) })
	})
	f.old.waitForMembers(len(f.old.nodes))
	f.old.waitUntilHealthy("backlog")
	f.waitForLiveProgress()
}

// waitForLiveProgress waits for 200 new results of each of livePipelines, and for its timers.
func (f *upgradeFixture) waitForLiveProgress(lostNodes ...string) {
	for pipeline := range livePipelines {
		f.old.waitForProgress(pipeline, lostNodes...)
		f.old.waitForTicks(pipeline, f.factors[pipeline])
	}
}

// applyLiveCode submits or updates pipelines with their next factor, through node.
func (f *upgradeFixture) applyLiveCode(c *cluster, action string, node devNode, pipelines ...string) {
	for _, pipeline := range pipelines {
		f.factors[pipeline]++
		c.ledgerPath = livePipelines[pipeline]
		c.applyLedger(action, pipeline, int(f.factors[pipeline]), pipeline == "stateful", "--address", node.APIAddress)
	}
}

// updateDuringFailover updates the pipeline stateful right after a SIGKILL of the owner of one of its tasks.
func (f *upgradeFixture) updateDuringFailover() {
	owner := f.old.waitUntilHealthy("stateful")[ledgerTaskIndex].Node
	index := slices.IndexFunc(f.old.nodes, func(node devNode) bool { return node.Name == owner })
	f.restartNodes(syscall.SIGKILL, func() { f.applyLiveCode(f.upgraded, "update", f.old.nodes[(index+1)%f.upgradedCount], "stateful") }, index)
}

// requireListedVersions expects `node list` to show the version of each node's release.
func (f *upgradeFixture) requireListedVersions() {
	expected := `VERSION\n`
	for index, node := range f.old.nodes {
		expected += node.Name + " .* " + regexp.QuoteMeta(strings.Fields(f.getRelease(index).runCommand("", "version"))[1]) + `\n`
	}
	require.NotEqual(f.old.t, f.old.runCommand("", "version"), f.upgraded.runCommand("", "version"))
	require.Regexp(f.old.t, expected+"$", f.upgraded.runCommand("", "node", "list", "--address", f.old.nodes[0].APIAddress))
}

func (f *upgradeFixture) getRelease(nodeIndex int) *cluster {
	if nodeIndex < f.upgradedCount {
		return f.upgraded
	}
	return f.old
}

func (f *upgradeFixture) upgradeNextNode() {
	f.old.waitForProtocolVersion(3)
	f.spooledCount += 100
	f.old.spoolLedger("spooled", f.spooledCount)
	f.upgradedCount++
	f.restartNodes(syscall.SIGTERM, func() {}, f.upgradedCount-1)
}

// killOwner kills a node of the given release that owns a task of live, and waits for the failover before it restarts that.
func (f *upgradeFixture) killOwner(isUpgraded bool) {
	index := f.upgradedCount
	if isUpgraded {
		index--
	}
	name := f.old.nodes[index].Name
	if f.old.listTasks("live")[ledgerTaskIndex].Node != name {
		// After a restart the scheduler may change the task's standby too, which ends the move with CONFLICT.
		f.old.waitUntil("the move has no conflict", func() bool {
			_, err := f.old.tryCommand("", "task", "move", "live", "ledger", "--partition", "0", "--to", name)
			require.True(f.old.t, err == nil || strings.Contains(err.Error(), "CONFLICT"), "%v", err)
			return err == nil
		})
	}
	f.old.waitUntil(name+" owns the task", func() bool { return f.old.waitUntilHealthy("live")[ledgerTaskIndex].Node == name })
	f.restartNodes(syscall.SIGKILL, func() { f.waitForLiveProgress(name) }, index)
}

// cutQuorum kills all nodes but the first, which is upgraded, and the last, which is not.
func (f *upgradeFixture) cutQuorum() {
	f.restartNodes(syscall.SIGKILL, func() {
		f.old.waitUntil("the quorum is lost", func() bool {
			output, _ := f.old.tryCommand("", "cluster", "status", "--json", "--address", f.old.nodes[0].APIAddress)
			var status clusterStatus
			return json.Unmarshal([]byte(output), &status) == nil && !status.HasQuorum
		})
	}, 1, 2, 3)
}

// The pipeline backlog has stateful code and unread results, and spooled and paused have keyed state; all have timers. The pipeline spooled gets
// messages from a spool before each node's upgrade, and keeps its results. The spool of paused outlasts the upgrade.
func TestRollingUpgradeUnderFaultsLosesNothing(t *testing.T) {
	t.Parallel()
	releaseDirectory := buildRelease(t, previousRelease)
	old := newCluster(t)
	old.binaryPath = filepath.Join(releaseDirectory, "furrow")
	old.startDev("--nodes", "5")
	upgraded := &cluster{t: t, directory: old.directory, nodes: old.nodes, ledgerPath: keyedLedgerPath}
	old.applyLedger("submit", "backlog", 1, true)
	old.ledgerPath = keyedLedgerPath
	for _, pipeline := range []string{"spooled", "paused"} {
		old.applyLedger("submit", pipeline, 1, false)
	}
	old.runCommand(formatLedgerInput(2000), "publish", "backlog", "--producer", "camera", "--key-separator", ",")
	backlogOutput := old.runCommand("", "consume", "backlog", "--consumer", "test", "--count", "100")
	old.waitUntilHealthy("paused")
	old.pausePipeline("paused")
	old.spoolLedger("paused", 300)
	old.runCommand(fmt.Sprintf(scaledPipeline, 1), "pipeline", "submit", "-")
	f := &upgradeFixture{old: old, upgraded: upgraded, factors: map[string]int64{}}
	f.applyLiveCode(old, "submit", old.nodes[0], "stateful", "live")
	stopFunctions := map[string]func() int{}
	for pipeline := range livePipelines {
		old.startFollowing(pipeline)
		stopFunctions[pipeline] = old.startPublishingLines(formatLedgerLine, "publish", pipeline, "--producer", "camera", "--key-separator", ",")
	}
	f.waitForLiveProgress()

	f.upgradeNextNode()
	f.upgradeNextNode()
	f.killOwner(true)
	f.cutQuorum()
	f.upgradeNextNode()
	f.requireListedVersions()
	f.updateDuringFailover()
	f.applyLiveCode(upgraded, "update", old.nodes[0], "stateful", "live")
	upgraded.requireRefusalOfArtifacts()
	upgraded.requireRefusalOfMetadata("spooled")
	f.killOwner(false)
	f.upgradeNextNode()
	f.upgradeNextNode()

	upgraded.waitForProtocolVersion(4)
	f.killOwner(true) // A task switches to the new protocol at its next assignment.
	upgraded.rescaleLedger()
	require.NotContains(t, upgraded.runCommand("", "pipeline", "list", "--json"), "tree:", "an unchanged artifact became new code")
	old.waitForTicks("live", f.factors["live"])
	f.updateDuringFailover()
	for pipeline, stopPublishing := range stopFunctions {
		count := stopPublishing()
		old.waitUntil("the follower has all results", func() bool { return strings.Count(old.readFile(pipeline+".results"), "\n") >= count })
		requireLedgerOf(t, count, old.readFile(pipeline+".results"))
	}
	f.checkConsumersAfterRescale()

	script := old.newPythonCommand(releaseDirectory, "testdata/read_backlog.py", old.writeFile("input", formatLedgerInput(2100)), "700")
	require.NoError(t, old.startCommand("python", script).Wait())
	upgraded.runCommand(formatLedgerInput(2200), "publish", "backlog", "--producer", "camera", "--key-separator", ",")
	upgraded.requireLedgerRest("backlog", 2200, backlogOutput+old.readFile("python.log"))

	upgraded.runCommand("", "pipeline", "resume", "paused")
	upgraded.requireLedgerRest("paused", 300, "")
	upgraded.spoolLedger("spooled", f.spooledCount+100)
	upgraded.requireLedgerRest("spooled", f.spooledCount+100, "")
	require.Empty(t, (&droneFixture{cluster: upgraded, drone: &old.nodes[0]}).listSpools("held", "loss"))
	old.requireNoLoggedError()
}

const scaledPipeline = "{name: scaled, stages: [{name: first, handler: identity}, {name: last, inputs: [first], handler: identity, parallelism: %d}]}"

// checkConsumersAfterRescale rescales a last stage. The consumer of previousRelease follows that, and a stream without group_index is refused.
func (f *upgradeFixture) checkConsumersAfterRescale() {
	t := f.old.t
	f.upgraded.waitUntilHealthy("scaled")
	f.upgraded.runCommand(fmt.Sprintf(scaledPipeline, 2), "pipeline", "update", "-")
	f.old.runCommand("after\n", "publish", "scaled")
	stream := furrowv1connect.NewFurrowServiceClient(f.old.newHTTPClient(), "https://"+f.old.nodes[0].APIAddress).ConsumeStream(t.Context())
	stream.RequestHeader().Set("Authorization", "Bearer "+f.old.createToken("admin"))
	task := &furrowv1.TaskReference{PipelineId: f.old.getPipelineID("scaled"), Stage: "last"}
	require.NoError(t, stream.Send(&furrowv1.ConsumeStreamRequest{Task: task, Consumer: "test"}))
	_, err := stream.Receive()
	require.Regexp(t, "CONFLICT.*upgrade the client", err)
	require.Equal(t, "after\n", f.old.runCommand("", "consume", "scaled", "--consumer", "test", "--count", "1"))
}

// requireRefusalOfArtifacts asks the first node, which is upgraded, and the last, which is not.
func (c *cluster) requireRefusalOfArtifacts() {
	const pipeline = "{name: early, stages: [{name: run, command: [./run], artifacts: [{path: '%s'}]}]}"
	for _, node := range []devNode{c.nodes[0], c.nodes[len(c.nodes)-1]} {
		for _, path := range []string{"ledger.py", "sha256:" + strings.Repeat("0", 64)} {
			c.requireFailure("CONFLICT.*needs protocol version 4", fmt.Sprintf(pipeline, path), "pipeline", "submit", "-", "--address", node.APIAddress)
		}
		c.requireFailure("CONFLICT.*needs protocol version 4", "value", "secret", "set", "early", "--address", node.APIAddress)
		c.requireFailure("CONFLICT.*secrets needs protocol version 4", "{name: early, stages: [{name: run, handler: identity, secrets: {KEY: early}}]}",
			"pipeline", "submit", "-", "--address", node.APIAddress)
		c.requireFailure("CONFLICT.*priority needs protocol version 4", "{name: early, priority: bulk, stages: [{name: run, handler: identity}]}",
			"pipeline", "submit", "-", "--address", node.APIAddress)
		for _, key := range []string{"placement: per_node", "constraints: {class: [drone, tractor]}"} {
			c.requireFailure("CONFLICT.*needs protocol version 4", "{name: early, stages: [{name: run, handler: identity, "+key+"}]}",
				"pipeline", "submit", "-", "--address", node.APIAddress)
		}
	}
}

func (c *cluster) pausePipeline(pipeline string) {
	c.runCommand("", "pipeline", "pause", pipeline)
	c.waitUntil("all tasks are paused", func() bool {
		return !slices.ContainsFunc(c.listTasks(pipeline), func(task taskStatus) bool { return task.State != "paused" })
	})
}

// rescaleLedger gives the stage ledger of the last applied pipeline three partitions.
func (c *cluster) rescaleLedger() {
	definition := strings.Replace(c.readFile("ledger.yaml"), "ledger.py, parallelism: 2", "ledger.py, parallelism: 3", 1)
	c.runCommand("", "pipeline", "update", c.writeFile("ledger.yaml", definition), "--timeout", waitTimeout.String())
}

// requireLedgerRest expects the unread results to complete earlierOutput to the numbers 1 to count.
func (c *cluster) requireLedgerRest(pipeline string, count int, earlierOutput string) {
	c.t.Helper()
	output := c.runCommand("", "consume", pipeline, "--consumer", "test", "--count", fmt.Sprint(count-strings.Count(earlierOutput, "\n")))
	requireLedgerOf(c.t, count, earlierOutput+output+c.runCommand("", "consume", pipeline, "--consumer", "test"))
}
