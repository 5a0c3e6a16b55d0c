package e2e

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/proto/furrow/v1/furrowv1connect"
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
	c.signalNodes(syscall.SIGKILL, "node1", "node2", "node3")
	d := &droneFixture{cluster: c, drone: &c.nodes[3]}
	d.stopDrone()
	c.relaunchNode(revoked.Name)
	config = c.writeFile("rebooted.yaml", c.readFile("client.yaml"))
	c.requireFailure(`PERMISSION_DENIED: node "node4" is revoked`, "frame\n", "publish", "survey", "--spool", "--address", revoked.APIAddress, "--config", config)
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

func TestDamageToTheLastSpooledMessageIsReported(t *testing.T) {
	t.Parallel()
	d := &droneFixture{cluster: startCluster(t, 6)}
	d.drone = &d.nodes[5]
	d.submitCountingPipeline("survey")
	d.runCommand("line-1\n", "publish", "survey", "--spool", "--address", d.drone.APIAddress)
	d.requireResults("survey", 1, 1)
	d.leaveRange()
	d.rebootDrone(func(string) {}) // A node that has not joined writes nothing else.
	d.runCommand("last-frame\n", "publish", "survey", "--spool", "--producer", "camera", "--address", d.drone.APIAddress)
	d.rebootDrone(func(string) { require.Positive(t, d.flipBits(d.drone.Name, "last-frame")) })
	d.signalOthers(syscall.SIGCONT)
	d.waitUntil("the loss is reported", func() bool { return len(d.listSpools("loss")) > 0 })
}

func TestFailedSpoolingCommandKeepsItsProducer(t *testing.T) {
	t.Parallel()
	const finishedCount = 1030
	c := startCluster(t, 3)
	c.submitCountingPipeline("survey")
	c.waitUntilHealthy("survey")
	arguments := []string{"publish", "survey", "--spool", "--key-separator", ",", "--address", c.nodes[0].APIAddress}
	c.requireFailure("--producer", "a,1\nb\n", arguments...)
	advice := strings.Fields(regexp.MustCompile(`--producer \w+`).FindString(c.lastOutput))
	api, token := furrowv1connect.NewSpoolServiceClient(c.newHTTPClient(), "https://"+c.nodes[0].APIAddress), c.createToken("publish")
	var group errgroup.Group
	group.SetLimit(32)
	for range finishedCount {
		group.Go(func() error {
			request := connect.NewRequest(&furrowv1.SpoolRequest{Pipeline: "survey", Messages: []*furrowv1.Message{{}}})
			request.Header().Set("Authorization", "Bearer "+token)
			_, err := api.Spool(t.Context(), request)
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Contains(t, c.runCommand("a,1\nb,2\n", append(arguments, advice...)...), "Messages spooled: 1 ")
}
