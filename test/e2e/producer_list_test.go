package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProducersAreListedAndDeleted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.runCommand("{name: echo, stages: [{name: echo, handler: identity, parallelism: 2}]}", "pipeline", "submit", "-")
	publish := func(producer string) {
		c.runCommand("a:1\nb:2\nc:3\nd:4\n", "publish", "echo", "--key-separator", ":", "--producer", producer)
	}
	publish("north")
	publish("south")
	require.Regexp(t, `north +4 +20\S+Z\s+south +4 +20\S+Z\s*$`, c.runCommand("", "producer", "list", "echo"))

	require.Contains(t, c.runCommand("", "producer", "delete", "echo", "north", "east"), "deleted: 1; not found: 1")
	require.NotContains(t, c.runCommand("", "producer", "list", "echo", "--json"), "north")
	c.requireFailure("expected at least 2", "", "producer", "delete", "echo")
	c.requireFailure("NOT_FOUND", "", "producer", "list", "other")

	publish("north")
	publish("south")
	require.Equal(t, 12, strings.Count(c.runCommand("", "consume", "echo", "--consumer", "test"), "\n"), "only north is stored twice")
}
