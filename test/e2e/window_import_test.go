package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportKeepsWindowsClosedAtAnotherParallelism(t *testing.T) {
	t.Parallel()
	const (
		definition = `{name: %s, stages: [{name: ingest, handler: identity},
			{name: total, inputs: [ingest], handler: identity, parallelism: %d, window: {size: 1s, allowed_lateness: 0s, idle_timeout: 1s}}]}`
		messages = "a:x\nb:x\nc:x\nd:x\ne:x\nf:x\ng:x\nh:x\n"
	)
	c := startCluster(t, 3)
	c.runCommand(fmt.Sprintf(definition, "first", 2), "pipeline", "submit", "-")
	c.runCommand(messages, "publish", "first", "--key-separator", ":", "--event-time", "1000")
	c.runCommand("", "consume", "first", "--consumer", "test", "--count", "8")
	file := c.runCommand("", "state", "export", "first", "total", "-")

	c.runCommand(fmt.Sprintf(definition, "second", 3), "pipeline", "submit", "--paused", "-")
	c.runCommand(file, "state", "import", "second", "total", "-")
	c.runCommand("", "pipeline", "resume", "second")
	c.runCommand(messages, "publish", "second", "--key-separator", ":", "--event-time", "1000")
	deadLetters := c.runCommand("", "consume", "second", "--consumer", "test", "--dead-letters", "--count", "8", "--json")
	require.Equal(t, 8, strings.Count(deadLetters, `"furrow-reason":"late"`))
}
