package e2e

import (
	"context"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const countStageIndex = 1

var warningPattern = regexp.MustCompile(`furrow: retrying: .*\n`)

// startPublishing publishes about 500 lines a second. stop waits for their acknowledgements and returns their number.
func (c *cluster) startPublishing(pipeline string) (stop func() int) {
	return c.startPublishingLines(func(number int) string {
		line, _ := formatLines(number, number)
		return line
	}, "publish", pipeline, "--producer", "camera")
}

func (c *cluster) startPublishingLines(formatLine func(number int) string, arguments ...string) (stop func() int) {
	commandCtx, cancelCommand := context.WithCancel(c.t.Context())
	command := c.newCommand(commandCtx, arguments...)
	input, err := command.StdinPipe()
	require.NoError(c.t, err)
	c.startCommand("publish", command)

	ctx, cancel := context.WithCancel(commandCtx)
	var writer sync.WaitGroup
	lineCount := 0
	writer.Go(func() {
		defer input.Close()
		for ticks := time.Tick(2 * time.Millisecond); ctx.Err() == nil; <-ticks {
			lineCount++
			_, _ = io.WriteString(input, formatLine(lineCount)) // Wait reports the cause.
		}
	})
	return func() int {
		defer time.AfterFunc(waitTimeout, cancelCommand).Stop()
		cancel()
		writer.Wait()
		require.NoError(c.t, command.Wait())
		return lineCount
	}
}

// waitForProgress waits until the pipeline has produced 200 more results without lostNodes, and returns its count task.
func (c *cluster) waitForProgress(pipeline string, lostNodes ...string) taskStatus {
	c.t.Helper()
	tasks := c.waitUntilHealthy(pipeline, lostNodes...)
	initialCount := tasks[len(tasks)-1].OutputCount
	c.waitUntil("the pipeline produces results", func() bool {
		tasks = c.waitUntilHealthy(pipeline, lostNodes...)
		return tasks[len(tasks)-1].OutputCount >= initialCount+200
	})
	return tasks[countStageIndex]
}

func TestResultsSurvivePausedOwnerAndDoubleLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 9)
	c.submitCountingPipeline("survey")
	c.startProcess("follow", "consume", "survey", "--consumer", "follower", "--follow")
	stopPublishing := c.startPublishing("survey")

	first := c.waitForProgress("survey")
	c.signalNodes(syscall.SIGSTOP, first.Node)
	second := c.waitForProgress("survey", first.Node)
	require.Greater(t, second.Epoch, first.Epoch)
	c.signalNodes(syscall.SIGCONT, first.Node)
	c.waitForMembers(9)

	second = c.waitForProgress("survey")
	follower := second.Replicas[slices.IndexFunc(second.Replicas, func(name string) bool { return name != second.Node })]
	c.signalNodes(syscall.SIGKILL, second.Node, follower)
	require.Greater(t, c.waitForProgress("survey", second.Node, follower).Epoch, second.Epoch)

	_, expected := formatLines(1, stopPublishing())
	var results string
	c.waitUntil("all results are printed", func() bool {
		results = warningPattern.ReplaceAllString(c.readFile("follow.log"), "")
		return len(results) >= len(expected)
	})
	require.Equal(t, expected, results)
}

func TestClusterOutlivesAllOriginalNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.submitCountingPipeline("survey")
	stopPublishing := c.startPublishing("survey")
	for index, original := range c.nodes {
		members := c.listMembers()
		seed := members[slices.IndexFunc(members, func(m member) bool { return m.Status == "up" })]
		c.startAgent(fmt.Sprint("replacement", index), "--join", seed.Address, "--zone", fmt.Sprint("zone", index%3))
		c.waitForMembers(6)
		c.signalNodes(syscall.SIGKILL, original.Name)
		c.waitForMembers(5)
		c.waitUntilHealthy("survey", original.Name)
	}
	c.submitCountingPipeline("later")
	c.requireDelivery("later", 1, 10)
	c.requireResults("survey", 1, stopPublishing())
}

func TestSubmissionWithoutQuorumIsRefusedPermanently(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	majority := []string{c.nodes[0].Name, c.nodes[1].Name, c.nodes[2].Name}
	c.signalNodes(syscall.SIGSTOP, majority...)
	c.requireFailure("NO_QUORUM", fmt.Sprintf(countingPipeline, "refused"), "pipeline", "submit", "-")
	require.False(t, c.getClusterStatus().HasQuorum)

	c.signalNodes(syscall.SIGCONT, majority...)
	c.waitForMembers(5)
	c.submitCountingPipeline("accepted")
	c.requireDelivery("accepted", 1, 10)
	c.requireFailure("NOT_FOUND", "", "pipeline", "status", "refused")
}

func TestForcedRecoveryRestoresSubmissions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 7)
	c.submitCountingPipeline("earlier")
	c.requireFailure("quorum", "", "cluster", "recover", "--force")
	c.signalNodes(syscall.SIGKILL, c.getClusterStatus().Voters[:4]...)
	require.Contains(t, c.runCommand("", "cluster", "recover"), "Nothing was changed")
	require.False(t, c.getClusterStatus().HasQuorum)

	c.runCommand("", "cluster", "recover", "--force")
	c.waitForMembers(3)
	c.waitUntil("all nodes vote", func() bool { return len(c.getClusterStatus().Voters) == 3 })
	require.Contains(t, c.runCommand("", "pipeline", "list"), "earlier")
	c.submitCountingPipeline("later")
	c.requireDelivery("later", 1, 10)
}

func TestDevResumesAndArgvRestartsNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.submitCountingPipeline("survey")
	c.requireDelivery("survey", 1, 100)
	c.requireFailure("in use", "", "dev", "--dir", c.directory)

	require.NoError(t, c.dev.Process.Signal(syscall.SIGINT))
	require.NoError(t, c.dev.Wait())
	for _, node := range c.nodes {
		require.ErrorIs(t, syscall.Kill(node.PID, 0), syscall.ESRCH)
	}
	c.startDev()
	c.requireDelivery("survey", 101, 200)

	// The node that founded the cluster returns with an empty disk. It must join, not found another one.
	founder := c.nodes[0]
	c.signalNodes(syscall.SIGKILL, founder.Name)
	c.waitForMembers(4)
	require.NoError(t, os.RemoveAll(founder.DataDirectory))
	require.Equal(t, furrowPath, founder.Argv[0])
	c.startProcess(founder.Name, founder.Argv[1:]...)
	c.waitForMembers(5)
	c.requireFailure("ALREADY_EXISTS", "", "cluster", "bootstrap")
	c.requireDelivery("survey", 201, 300)
}

func TestTwoNodesAcknowledgeNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.submitCountingPipeline("survey")
	c.requireDelivery("survey", 1, 10)
	c.signalNodes(syscall.SIGKILL, c.nodes[2].Name)
	c.requireFailure("INSUFFICIENT_REPLICAS.*deadline exceeded", "line\n", "publish", "survey", "--timeout", "5s")
}
