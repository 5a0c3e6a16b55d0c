package e2e

import (
	"flag"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A killed fixture is the directory of a three-node cluster that a release wrote under load, until SIGKILL. Every later
// release must open it, so each release adds one.

const firstRelease = "53e6b59"

var killedRelease = flag.String("write-killed-fixture", "", "the commit of the release whose killed fixture is to be written")

func getKilledFixturePath(release string) string { return "testdata/killed-" + release + ".tar.gz" }

// listKilledPipelines names the ledger pipelines of a fixture. The first release has neither keyed state nor spools.
func listKilledPipelines(release string) []string {
	if release == firstRelease {
		return []string{"stateful"}
	}
	return []string{"stateful", "keyed", "spooled"}
}

func (c *cluster) formatKilledPublish(pipeline string) []string {
	arguments := []string{"publish", pipeline, "--producer", "camera", "--key-separator", ","}
	if pipeline == "spooled" {
		arguments = append(arguments, "--spool", "--address", c.nodes[0].APIAddress)
	}
	return arguments
}

func TestWriteKilledFixture(t *testing.T) {
	if *killedRelease == "" {
		t.Skip("needs -write-killed-fixture")
	}
	c := newCluster(t)
	c.binaryPath = filepath.Join(buildRelease(t, *killedRelease), "furrow")
	c.startDev("--nodes", "3")
	pipelines := listKilledPipelines(*killedRelease)
	for _, pipeline := range pipelines {
		c.applyLedger("submit", pipeline, 1, pipeline == "stateful")
		c.waitUntilHealthy(pipeline)
		c.runCommand(formatLedgerInput(100), c.formatKilledPublish(pipeline)...)
		c.writeFile(pipeline+".results", c.runCommand("", "consume", pipeline, "--consumer", "test", "--count", "50"))
		c.applyLedger("update", pipeline, 2, pipeline == "stateful")
		c.ledgerPath = keyedLedgerPath
	}
	for _, pipeline := range pipelines {
		command := c.newCommand(t.Context(), c.formatKilledPublish(pipeline)...)
		input, err := command.StdinPipe()
		require.NoError(t, err)
		c.startCommand("publish", command)
		go func() {
			for number, err := 1, error(nil); err == nil; number++ {
				_, err = io.WriteString(input, formatLedgerLine(number))
				time.Sleep(5 * time.Millisecond)
			}
		}()
	}
	c.waitUntil("all pipelines have checkpoints and a backlog", func() bool {
		for _, pipeline := range pipelines {
			tasks := c.listTasks(pipeline)
			if c.writeFile(pipeline+".count", fmt.Sprint(tasks[0].OutputCount+tasks[1].OutputCount)); tasks[ledgerTaskCount-1].OutputCount < 700 {
				return false
			}
		}
		return true
	})
	require.NoError(t, c.dev.Process.Signal(syscall.SIGSTOP))
	c.signalNodes(syscall.SIGKILL, "node1", "node2", "node3")
	require.NoError(t, c.dev.Process.Kill())
	require.Error(t, c.dev.Wait())
	time.Sleep(time.Second) // The tasks end after their nodes.
	c.packFixture(getKilledFixturePath(*killedRelease))
}

func TestKilledClusterOfEachReleaseOpens(t *testing.T) {
	t.Parallel()
	for _, release := range []string{firstRelease, "005bf5f", "bbb3013"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			c := startFixture(t, getKilledFixturePath(release))
			for _, pipeline := range listKilledPipelines(release) {
				// The messages that the sources had stored arrive without a repetition. That then adds only the others.
				storedCount, err := strconv.Atoi(c.readFile(pipeline + ".count"))
				require.NoError(t, err)
				output := c.readFile(pipeline + ".results")
				output += c.runCommand("", "consume", pipeline, "--consumer", "test", "--count", fmt.Sprint(storedCount-strings.Count(output, "\n")))
				c.runCommand(formatLedgerInput(2*storedCount), c.formatKilledPublish(pipeline)...)
				c.requireLedgerRest(pipeline, 2*storedCount, output)
			}
			c.waitForProtocolVersion(4)

			c.startFollowing("stateful")
			c.applyLedger("update", "stateful", 3, true)
			stopPublishing := c.startPublishingLines(func(number int) string { return formatLedgerLine(1e6 + number) }, "publish", "stateful", "--key-separator", ",")
			c.waitUntil("the updated code runs", func() bool { return strings.Contains(c.readFile("stateful.results"), `"factor": 3`) })
			stopPublishing()
			c.requireNoLoggedError()
		})
	}
}
