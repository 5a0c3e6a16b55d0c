package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
)

// isDeletedConsumerListedAfterUpdate creates pipeline, deletes the consumer of an idle `consume --follow`, and adds a stage.
func (c *cluster) isDeletedConsumerListedAfterUpdate(pipeline string) bool {
	const specFormat = "{name: %s, stages: [{name: first, handler: identity}%s]}"
	config, err := client.LoadConfig(c.getPath("client.yaml"))
	require.NoError(c.t, err)
	isListed := func() bool { return strings.Contains(c.runCommand("", "consumer", "list", pipeline), "reader") }
	c.runCommand(fmt.Sprintf(specFormat, pipeline, ""), "pipeline", "submit", "-")
	c.runCommand("line-1\n", "publish", pipeline)
	// A reconnection would end the deleted consumer. With --address, no route change causes one.
	command := c.startProcess(pipeline, "consume", pipeline, "--consumer", "reader", "--follow", "--address", config.Addresses[0])
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	c.t.Cleanup(func() { <-exited })
	c.waitUntil("the result is printed", func() bool { return strings.Contains(c.readFile(pipeline+".log"), "line-1") })
	c.waitUntil("the result is acknowledged", func() bool {
		listed := queryJSON[struct{ Consumers []map[string]any }](c, "consumer", "list", pipeline).Consumers
		return len(listed) == 1 && listed[0]["unacknowledged_count"] == 0.0
	})
	c.runCommand("", "consumer", "delete", pipeline, "reader")
	require.False(c.t, isListed())

	c.runCommand(fmt.Sprintf(specFormat, pipeline, ", {name: second, handler: identity}"), "pipeline", "update", "-")
	c.waitUntil("the consumer has exited or is listed", func() bool { return len(exited) > 0 || isListed() })
	return isListed()
}

func TestDeletedStreamingConsumerGetsNoCursorInNewTasks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	// A stall of the host can cause a reconnection, which would hide the bug in one pipeline.
	require.False(t, slices.ContainsFunc([]string{"a", "b", "c", "d", "e"}, c.isDeletedConsumerListedAfterUpdate))
}
