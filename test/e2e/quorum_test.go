package e2e

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFourOfFiveNodesResumeAfterAShutdown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.submitCountingPipeline("counting")
	c.requireDelivery("counting", 1, 10)
	c.signalNodes(syscall.SIGKILL, "node3", "node4", "node5")
	status := c.runCommand("", "cluster", "status")
	require.Contains(t, status, "waiting for the voters [node3 node4 node5]")
	require.Contains(t, status, "2 live of 5")
	require.Equal(t, "silent", c.listMembers()[4].Status)

	c.signalNodes(syscall.SIGKILL, "node1", "node2")
	require.NoError(t, c.dev.Process.Signal(syscall.SIGTERM))
	require.NoError(t, c.dev.Wait()) // It has reaped the nodes, so their ports are free.
	for _, node := range c.nodes[:4] {
		c.startProcess(node.Name, node.Argv[1:]...)
	}
	c.waitForMembers(4)
	c.waitUntilHealthy("counting", "node5")
	c.requireDelivery("counting", 11, 20)
}

func TestDevResumesAndGrowsAClusterOfOneNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for _, nodeCount := range []string{"1", "3"} {
		require.NoError(t, c.dev.Process.Signal(syscall.SIGTERM))
		require.NoError(t, c.dev.Wait())
		c.startDev("--nodes", nodeCount)
	}
	c.submitCountingPipeline("counting")
	c.requireDelivery("counting", 1, 10)
}
