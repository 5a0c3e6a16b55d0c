package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/testing/nettest"
)

const (
	// waitTimeout only ends a test that would otherwise hang.
	waitTimeout  = 90 * time.Second
	pollInterval = 50 * time.Millisecond
	// maxVoterCount applies to clusters of up to 32 nodes.
	maxVoterCount = 9
)

type node struct {
	Name          string   `json:"name"`
	PID           int      `json:"pid"`
	Address       string   `json:"address"`
	APIAddress    string   `json:"api_address"`
	DataDirectory string   `json:"data_directory"`
	Argv          []string `json:"argv"`

	// direct uses only this node.
	direct *client.Client
}

// devCluster controls the processes of `furrow dev`.
type devCluster struct {
	t         *testing.T
	directory string
	config    client.Config
	admin     *client.Client
	Nodes     []*node
	// network is nil unless recreateBehindRelays was called.
	network *nettest.RelayNetwork
}

func buildFurrow(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "furrow")
	output, err := exec.Command("go", "build", "-o", path, "../../cmd/furrow").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

func startDevCluster(t *testing.T, furrowPath string, nodeCount int) *devCluster {
	c := &devCluster{t: t, directory: t.ArtifactDir()}
	c.startProcess("dev", []string{furrowPath, "dev", "--nodes", fmt.Sprint(nodeCount), "--dir", c.directory})
	c.waitForSuccess(func(context.Context) error {
		content, err := os.ReadFile(filepath.Join(c.directory, "cluster.json"))
		if err != nil {
			return err
		}
		return json.Unmarshal(content, c)
	})
	var err error
	c.config, err = client.LoadConfig(filepath.Join(c.directory, "client.yaml"))
	require.NoError(t, err)
	c.admin = c.newClient(c.config)
	for _, member := range c.Nodes {
		config := c.config
		config.Addresses, config.DisableDiscovery = []string{member.APIAddress}, true
		member.direct = c.newClient(config)
	}
	return c
}

func (c *devCluster) newClient(config client.Config) *client.Client {
	connection, err := client.New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	return connection
}

// startProcess runs argv until the test ends. Its output goes to NAME.log.
func (c *devCluster) startProcess(name string, argv []string) (pid int) {
	log, err := os.OpenFile(filepath.Join(c.directory, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(c.t, err)
	defer log.Close()
	command := exec.CommandContext(c.t.Context(), argv[0], argv[1:]...)
	command.Stdout, command.Stderr = log, log
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, 10*time.Second
	require.NoError(c.t, command.Start())
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	c.t.Cleanup(func() { <-exited })
	return command.Process.Pid
}

// runCommand runs the furrow command with the cluster's client configuration.
func (c *devCluster) runCommand(arguments ...string) error {
	flags := []string{"--config", filepath.Join(c.directory, "client.yaml"), "--timeout", waitTimeout.String()}
	if output, err := exec.CommandContext(c.t.Context(), c.Nodes[0].Argv[0], append(flags, arguments...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("furrow %v: %w: %s", arguments, err, output)
	}
	return nil
}

// signalNodes fails the test if a node has exited by itself.
func (c *devCluster) signalNodes(signal syscall.Signal, nodes []*node) {
	for _, member := range nodes {
		if err := syscall.Kill(member.PID, signal); err != nil {
			const tailBytes = 8000
			log, _ := os.ReadFile(filepath.Join(c.directory, member.Name+".log"))
			require.NoError(c.t, err, "the log of node %s ends with:\n%s", member.Name, log[max(0, len(log)-tailBytes):])
		}
	}
}

func (c *devCluster) killNodes(nodes []*node) {
	c.signalNodes(syscall.SIGKILL, nodes)
	c.waitForSuccess(func(context.Context) error {
		if index := slices.IndexFunc(nodes, func(member *node) bool { return syscall.Kill(member.PID, 0) == nil }); index >= 0 {
			return fmt.Errorf("node %s has not exited", nodes[index].Name)
		}
		return nil
	})
}

func (c *devCluster) startNodes(nodes []*node) {
	for _, member := range nodes {
		member.PID = c.startProcess(member.Name, member.Argv)
	}
}

func (c *devCluster) waitForSuccess(attempt func(context.Context) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout+callTimeout)
	defer cancel()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		if err := attempt(ctx); err == nil || time.Now().After(deadline) {
			require.NoError(c.t, err)
			return
		}
	}
}

// waitUntilHealthy waits until every node is a member, every voter is present, and every task runs on three replicas.
func (c *devCluster) waitUntilHealthy() {
	c.t.Helper()
	voterCount := min(len(c.Nodes), maxVoterCount)
	for _, member := range c.Nodes {
		c.waitForSuccess(func(ctx context.Context) error {
			c.signalNodes(0, c.Nodes)
			status, err := member.direct.GetClusterStatus(ctx)
			c.signalNodes(0, c.Nodes) // A node that exits during its start makes the call last until the timeout.
			problemCount := len(status.GetAbsentVoters()) + len(status.GetWaitingTasks()) + len(status.GetUnderReplicatedTasks())
			if err == nil && (!status.GetIsMember() || !status.GetHasQuorum() || len(status.GetVoters()) != voterCount || problemCount > 0) {
				return fmt.Errorf("the cluster is not healthy: %v", status)
			}
			return err
		})
	}
}
