// Package e2e tests clusters of real processes through the furrow command, as a user would.
package e2e

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// waitTimeout only ends a test that would otherwise hang.
	waitTimeout  = 90 * time.Second
	pollInterval = 50 * time.Millisecond

	countingPipeline = `
name: %s
stages:
  - {name: ingest, handler: identity}
  - {name: count, handler: count, inputs: [ingest]}
  - {name: output, handler: identity, inputs: [count]}
`
)

var furrowPath string

func TestMain(m *testing.M) {
	if config := os.Getenv(nodeProcessVariable); config != "" {
		fmt.Fprintln(os.Stderr, runNodeProcess(config))
		return
	}
	if config := os.Getenv(vehicleVariable); config != "" {
		fmt.Fprintln(os.Stderr, runVehicle(config))
		return
	}
	directory, err := os.MkdirTemp("", "furrow-e2e")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	furrowPath = filepath.Join(directory, "furrow")
	if output, err := exec.Command("go", "build", "-o", furrowPath, "../../cmd/furrow").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build furrow: %v\n%s", err, output))
	}
	m.Run()
}

// These types repeat the documented JSON formats, so that a renamed field fails the tests.
type (
	devNode struct {
		Name          string   `json:"name"`
		PID           int      `json:"pid"`
		APIAddress    string   `json:"api_address"`
		DataDirectory string   `json:"data_directory"`
		Argv          []string `json:"argv"`
		// restarted is the node's process after restartNode.
		restarted *exec.Cmd
	}
	member struct {
		Name    string            `json:"name"`
		Status  string            `json:"status"`
		Zone    string            `json:"zone"`
		Labels  map[string]string `json:"labels"`
		Address string            `json:"address"`
	}
	taskStatus struct {
		Stage             string   `json:"stage"`
		Node              string   `json:"node"`
		Epoch             uint64   `json:"epoch"`
		State             string   `json:"state"`
		Reason            string   `json:"reason"`
		Replicas          []string `json:"replicas"`
		IsUnderReplicated bool     `json:"is_under_replicated"`
		OutputCount       int      `json:"output_count"`
	}
	clusterStatus struct {
		IsMember      bool         `json:"is_member"`
		HasQuorum     bool         `json:"has_quorum"`
		Voters        []string     `json:"voters"`
		AbsentVoters  []string     `json:"absent_voters"`
		LiveNodeCount int          `json:"live_node_count"`
		WaitingTasks  []taskStatus `json:"waiting_tasks"`
	}
)

// cluster runs commands with FURROW_CONFIG set to the client.yaml in directory.
type cluster struct {
	t         *testing.T
	directory string
	dev       *exec.Cmd
	nodes     []devNode
	// binaryPath replaces furrowPath, if it is set.
	binaryPath string
	// ledgerPath replaces testdata/ledger.py, if it is set.
	ledgerPath string
	// lastOutput explains a timeout of waitUntil.
	lastOutput string
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, directory: t.TempDir()}
	t.Cleanup(c.printLogsOnFailure)
	return c
}

func startCluster(t *testing.T, nodeCount int) *cluster {
	c := newCluster(t)
	c.startDev("--nodes", fmt.Sprint(nodeCount))
	require.Len(t, c.nodes, nodeCount)
	return c
}

func (c *cluster) startDev(arguments ...string) {
	c.dev = c.startProcess("dev", append([]string{"dev", "--dir", c.directory}, arguments...)...)
	var description struct{ Nodes []devNode }
	c.waitUntil("cluster.json exists", func() bool {
		content, err := os.ReadFile(c.getPath("cluster.json"))
		return err == nil && json.Unmarshal(content, &description) == nil
	})
	c.nodes = description.Nodes
}

func (c *cluster) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c *cluster) writeFile(name, content string) string {
	require.NoError(c.t, os.WriteFile(c.getPath(name), []byte(content), 0o600))
	return c.getPath(name)
}

func (c *cluster) readFile(name string) string {
	content, err := os.ReadFile(c.getPath(name))
	require.NoError(c.t, err)
	return string(content)
}

func (c *cluster) printLogsOnFailure() {
	const tailBytes = 4000
	if paths, _ := filepath.Glob(c.getPath("*.log")); c.t.Failed() {
		for _, path := range paths {
			log := c.readFile(filepath.Base(path))
			c.t.Logf("%s:\n%s", filepath.Base(path), log[max(0, len(log)-tailBytes):])
		}
	}
}

func (c *cluster) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, cmp.Or(c.binaryPath, furrowPath), arguments...)
	command.Dir, command.Env = c.directory, append(os.Environ(), "FURROW_CONFIG="+c.getPath("client.yaml"))
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, 10*time.Second
	return command
}

// startProcess runs a command until the test ends. Its output goes to NAME.log.
func (c *cluster) startProcess(name string, arguments ...string) *exec.Cmd {
	return c.startCommand(name, c.newCommand(c.t.Context(), arguments...))
}

func (c *cluster) startCommand(name string, command *exec.Cmd) *exec.Cmd {
	log, err := os.OpenFile(c.getPath(name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(c.t, err)
	defer log.Close()
	command.Stdout, command.Stderr = cmp.Or[io.Writer](command.Stdout, log), log
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() { _ = command.Wait() })
	return command
}

// tryCommand returns the standard output of a command, or an error with its standard error.
func (c *cluster) tryCommand(input string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	command := c.newCommand(ctx, arguments...)
	var errorOutput bytes.Buffer
	command.Stdin, command.Stderr = strings.NewReader(input), &errorOutput
	output, err := command.Output()
	c.lastOutput = string(output) + errorOutput.String()
	if err != nil {
		err = fmt.Errorf("furrow %s: %w: %s", strings.Join(arguments, " "), err, &errorOutput)
	}
	return string(output), err
}

func (c *cluster) runCommand(input string, arguments ...string) string {
	c.t.Helper()
	output, err := c.tryCommand(input, arguments...)
	require.NoError(c.t, err)
	return output
}

func (c *cluster) requireFailure(expectedPattern, input string, arguments ...string) {
	c.t.Helper()
	_, err := c.tryCommand(input, arguments...)
	require.Error(c.t, err)
	require.Regexp(c.t, expectedPattern, c.lastOutput)
}

func queryJSON[T any](c *cluster, arguments ...string) (value T) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(c.runCommand("", append(arguments, "--json")...)), &value))
	return value
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(c.t, time.Now().Before(deadline), "timeout while waiting until %s; last output:\n%s", description, c.lastOutput)
	}
}

func (c *cluster) submitCountingPipeline(name string) {
	c.t.Helper()
	c.runCommand(fmt.Sprintf(countingPipeline, name), "pipeline", "submit", "-")
}

func (c *cluster) getClusterStatus() clusterStatus {
	return queryJSON[clusterStatus](c, "cluster", "status")
}

func (c *cluster) listMembers() []member {
	return queryJSON[struct{ Nodes []member }](c, "node", "list").Nodes
}

func (c *cluster) listTasks(pipeline string) []taskStatus {
	return queryJSON[struct{ Tasks []taskStatus }](c, "pipeline", "status", pipeline).Tasks
}

// waitUntilHealthy returns the tasks once they all run, with three replicas, on nodes other than lostNodes.
func (c *cluster) waitUntilHealthy(pipeline string, lostNodes ...string) (tasks []taskStatus) {
	c.t.Helper()
	isLost := func(name string) bool { return slices.Contains(lostNodes, name) }
	c.waitUntil(fmt.Sprintf("all tasks run without %v", lostNodes), func() bool {
		tasks = c.listTasks(pipeline)
		return !slices.ContainsFunc(tasks, func(task taskStatus) bool {
			return task.State != "running" || task.IsUnderReplicated || len(task.Replicas) != 3 || slices.ContainsFunc(task.Replicas, isLost)
		})
	})
	return tasks
}

func (c *cluster) waitForMembers(liveCount int) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("%d nodes and all voters are live", liveCount), func() bool {
		status := c.getClusterStatus()
		return status.HasQuorum && status.LiveNodeCount == liveCount && len(status.AbsentVoters) == 0
	})
}

func (c *cluster) signalNodes(signal syscall.Signal, names ...string) {
	for _, name := range names {
		require.NoError(c.t, syscall.Kill(c.findNode(name).PID, signal))
	}
}

func (c *cluster) findNode(name string) *devNode {
	return &c.nodes[slices.IndexFunc(c.nodes, func(node devNode) bool { return node.Name == name })]
}

// relaunchNode waits until a signaled node has exited, and starts it with the cluster's binary.
func (c *cluster) relaunchNode(name string) *devNode {
	c.t.Helper()
	node := c.findNode(name)
	if node.restarted != nil {
		_ = node.restarted.Wait()
	}
	c.waitUntil(name+" has exited", func() bool { return syscall.Kill(node.PID, 0) != nil })
	node.restarted = c.startProcess(name, node.Argv[1:]...)
	node.PID = node.restarted.Process.Pid
	return node
}

// restartNode is relaunchNode, and waits until the node has joined.
func (c *cluster) restartNode(name string) {
	c.t.Helper()
	node := c.relaunchNode(name)
	c.waitUntil(name+" has joined", func() bool { return c.isMember(*node) })
}

func (c *cluster) isMember(node devNode) bool {
	var status clusterStatus
	output, err := c.tryCommand("", "cluster", "status", "--json", "--address", node.APIAddress)
	return err == nil && json.Unmarshal([]byte(output), &status) == nil && status.IsMember
}

// startAgent enrolls and starts a node on free loopback ports.
func (c *cluster) startAgent(name string, arguments ...string) *exec.Cmd {
	c.runCommand("", "node", "enroll", name)
	return c.startProcess(name, append([]string{
		"agent", "--data-dir", name, "--credentials", name + ".pem", "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0",
	}, arguments...)...)
}

// formatLines returns the input lines first to last, and the results of countingPipeline for them.
func formatLines(first, last int) (input, results string) {
	var inputLines, resultLines strings.Builder
	for number := first; number <= last; number++ {
		fmt.Fprintf(&inputLines, "line-%d\n", number)
		fmt.Fprintf(&resultLines, "%d line-%d\n", number, number)
	}
	return inputLines.String(), resultLines.String()
}

// requireDelivery publishes the lines first to last, and expects them as the next results.
func (c *cluster) requireDelivery(pipeline string, first, last int) {
	c.t.Helper()
	input, _ := formatLines(first, last)
	c.runCommand(input, "publish", pipeline)
	c.requireResults(pipeline, first, last)
}

func (c *cluster) requireResults(pipeline string, first, last int) {
	c.t.Helper()
	_, expected := formatLines(first, last)
	require.Equal(c.t, expected, c.runCommand("", "consume", pipeline, "--consumer", "test", "--count", fmt.Sprint(last-first+1)))
	require.Empty(c.t, c.runCommand("", "consume", pipeline, "--consumer", "test"))
}
