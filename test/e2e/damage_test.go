package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// flipBits damages each occurrence of marker in the WAL of a running node, and returns their number.
func (c *cluster) flipBits(name, marker string) (flipCount int) {
	paths, _ := filepath.Glob(filepath.Join(c.findNode(name).DataDirectory, "wal", "*"))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(c.t, err)
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_SYNC, 0)
		require.NoError(c.t, err)
		for ; bytes.Contains(content, []byte(marker)); flipCount++ {
			offset := bytes.Index(content, []byte(marker))
			content[offset] ^= 1
			_, err = file.WriteAt(content[offset:offset+1], int64(offset))
			require.NoError(c.t, err)
		}
		require.NoError(c.t, file.Close())
	}
	return flipCount
}

func TestScrubRepairsAFollowerBeforeTheOtherReplicasAreLost(t *testing.T) {
	t.Parallel()
	const resultCount = 10_000
	c := startCluster(t, 7)
	c.submitCountingPipeline("survey")
	c.publishAsCamera("survey", resultCount)
	var last taskStatus
	c.waitUntil("the results exist", func() bool {
		last = c.waitUntilHealthy("survey")[2]
		return last.OutputCount == resultCount
	})
	follower := last.Replicas[1]
	require.Positive(t, c.flipBits(follower, "line-5000"))

	c.waitUntil("the scrub has repaired the replica", func() bool { return strings.Contains(c.readFile(follower+".log"), "replica restored") })
	token := c.createToken("monitor")
	require.Positive(t, c.sumMetric(token, "furrow_disk_damaged_records_total"))
	c.waitUntil("the scrub has removed the damaged files", func() bool {
		return !c.hasWALContent(follower, "mine-5000") && c.sumMetric(token, "furrow_disk_unrepaired_records") == 0
	})
	require.Equal(t, 1, strings.Count(c.readFile(follower+".log"), "node started"))

	others := []string{last.Replicas[0], last.Replicas[2]}
	c.signalNodes(syscall.SIGKILL, others...)
	c.waitUntilHealthy("survey", others...)
	c.requireResults("survey", 1, resultCount)
}

func (c *cluster) hasWALContent(name, marker string) bool {
	paths, _ := filepath.Glob(filepath.Join(c.findNode(name).DataDirectory, "wal", "*"))
	return slices.ContainsFunc(paths, func(path string) bool {
		content, _ := os.ReadFile(path) // The node may have removed the file.
		return bytes.Contains(content, []byte(marker))
	})
}

func TestNodeWithDamagedVotesRejoinsWithoutExiting(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.submitCountingPipeline("survey")
	c.requireDelivery("survey", 1, 100)
	owner := c.waitUntilHealthy("survey")[countStageIndex].Node
	require.Positive(t, c.flipBits(owner, owner)) // Manifests and the voter set name the node.

	c.waitUntil("the node has restarted", func() bool { return strings.Count(c.readFile(owner+".log"), "node started") == 2 })
	require.Contains(t, c.readFile(owner+".log"), "rejoining as a new member")
	c.waitForMembers(5)
	c.requireDelivery("survey", 101, 200)
	c.signalNodes(0, owner)
}
