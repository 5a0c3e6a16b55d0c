package e2e

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRevokedNodeRefusesToSpool(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.submitCountingPipeline("survey")
	c.waitUntilHealthy("survey")
	revoked := c.nodes[3]
	c.signalNodes(syscall.SIGKILL, revoked.Name)
	c.runCommand("", "node", "revoke", revoked.Name, "--address", c.nodes[0].APIAddress)
	c.relaunchNode(revoked.Name)
	config := c.writeFile("camera.yaml", c.readFile("client.yaml")) // It has no list of revoked nodes.
	c.waitUntil("the node names its revocation", func() bool {
		_, err := c.tryCommand("frame\n", "publish", "survey", "--spool", "--address", revoked.APIAddress, "--config", config)
		return err != nil && strings.Contains(c.lastOutput, `PERMISSION_DENIED: node "node4" is revoked`)
	})
}

func TestSpoolingCommandOutlastsAnAbsenceOfItsNode(t *testing.T) {
	t.Parallel()
	const defaultTimeout = 20 * time.Second
	c := startCluster(t, 3)
	c.submitCountingPipeline("survey")
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	command := c.newCommand(ctx, "publish", "survey", "--spool", "--address", c.nodes[0].APIAddress)
	input, err := command.StdinPipe()
	require.NoError(t, err)
	c.startCommand("publish", command)
	fmt.Fprintln(input, "line-1")
	c.requireResults("survey", 1, 1)

	c.signalNodes(syscall.SIGKILL, c.nodes[0].Name)
	fmt.Fprintln(input, "line-2")
	time.Sleep(defaultTimeout + time.Second)
	c.restartNode(c.nodes[0].Name)
	require.NoError(t, input.Close())
	require.NoError(t, command.Wait())
	c.requireResults("survey", 2, 2)

	c.requireFailure(`Messages spooled: 1\. Repeating the input adds duplicates, unless the command has --producer \w+`, "a,1\nb\n",
		"publish", "survey", "--spool", "--key-separator", ",", "--address", c.nodes[0].APIAddress)
}
