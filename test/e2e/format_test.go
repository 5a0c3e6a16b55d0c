package e2e

import (
	"bytes"
	"encoding/binary"
	"flag"
	"hash/crc32"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/archive"
	"furrow.example/furrow/internal/network/portlease"
)

const (
	// fixturePath is the directory of a stopped three-node cluster in the current formats. Its keys protect nothing else. Every
	// later release must open it, so a new disk format adds a fixture and keeps this one.
	fixturePath = "testdata/disk-format-4.tar.gz"
	// secondFixturePath was written by the release 005bf5f.
	secondFixturePath = "testdata/disk-format-2.tar.gz"
	// firstFixturePath was written by the first release.
	firstFixturePath = "testdata/disk-format-1.tar.gz"

	fixturePythonPipeline = `
name: python
stages:
  - name: count
    command: [python3, count.py]
    artifact: count.py
    config: {faults: "yes"}
    checkpoint: every_step
    max_attempts: 1
    on_failure: dead_letter
`
)

var writesFixture = flag.Bool("write-fixture", false, "replace "+fixturePath)

// fixturePadding exceeds the checkpoint interval, so the state of the lines before it exists only in a checkpoint.
var fixturePadding = strings.Repeat(strings.Repeat("x", 20_000)+"\n", 20)

func (c *cluster) stopDev() {
	require.NoError(c.t, c.dev.Process.Signal(syscall.SIGTERM))
	require.NoError(c.t, c.dev.Wait())
}

// publishAsCamera publishes the lines 1 to last. The cluster skips those that it has stored.
func (c *cluster) publishAsCamera(pipeline string, last int) {
	input, _ := formatLines(1, last)
	c.runCommand(input, "publish", pipeline, "--producer", "camera")
}

func TestWriteDiskFixture(t *testing.T) {
	if !*writesFixture {
		t.Skip("needs -write-fixture")
	}
	c := newCluster(t)
	c.ledgerPath = keyedLedgerPath
	c.startDev("--nodes", "3")
	c.submitCountingPipeline("survey")
	c.publishAsCamera("survey", 10)
	c.requireResults("survey", 1, 10)
	c.runCommand(fixturePadding, "publish", "survey", "--key", "padding")
	c.runCommand("", "consume", "survey", "--consumer", "test", "--count", "20")
	c.waitUntil("checkpoints have let all logs be trimmed", func() bool {
		return c.sumMetric(c.createToken("monitor"), "furrow_disk_used_bytes") < 3*float64(len(fixturePadding))
	})
	c.publishAsCamera("survey", 20)
	c.waitUntil("the unread results exist", func() bool { return c.waitUntilHealthy("survey")[2].OutputCount == 40 })

	source, err := os.ReadFile("testdata/count.py")
	require.NoError(t, err)
	c.writeFile("count.py", string(source))
	c.runCommand("", "pipeline", "submit", c.writeFile("python.yaml", fixturePythonPipeline))
	c.publishAsCamera("python", 5)
	c.runCommand("raise\n", "publish", "python")
	c.runCommand("", "pipeline", "pause", "python")

	c.applyLedger("submit", "keyed", 1, false)
	c.waitUntilHealthy("keyed")
	c.spoolLedger("keyed", 20)
	c.writeFile("keyed.results", c.runCommand("", "consume", "keyed", "--consumer", "test", "--count", "20"))
	c.rescaleLedger()
	c.waitUntil("the old tasks are gone", func() bool {
		require.Empty(t, c.runCommand("", "consume", "keyed", "--consumer", "test"))
		return len(c.listTasks("keyed")) == ledgerTaskCount+1
	})
	c.pausePipeline("keyed")
	c.runCommand("", "state", "export", "keyed", "ledger", "ledger.state")
	c.spoolLedger("keyed", 40)

	token := c.createToken("admin")
	c.writeFile("revoked.token", token)
	c.runCommand("", "token", "revoke", token)
	c.stopDev()
	c.packFixture(fixturePath)
}

func (c *cluster) packFixture(fixturePath string) {
	for _, pattern := range []string{"*.log", "*.py", "*.yaml*", "*.html", "node?/tasks", "node?/artifacts"} {
		paths, _ := filepath.Glob(c.getPath(pattern))
		for _, path := range paths {
			require.NoError(c.t, os.RemoveAll(path))
		}
	}
	packed, err := archive.Pack(c.directory)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(fixturePath, packed, 0o644))
}

func unpackFixture(t *testing.T, path string) *cluster {
	c := newCluster(t)
	packed, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, archive.Unpack(bytes.NewReader(packed), c.directory))
	return c
}

func TestDiskFormat1Opens(t *testing.T) {
	t.Parallel()
	testFixtureOpens(t, firstFixturePath)
}

func TestPrereleaseDiskFormat2Opens(t *testing.T) {
	t.Parallel()
	testFixtureOpens(t, "testdata/disk-format-2-prerelease.tar.gz")
}

func TestDiskFormat2Opens(t *testing.T) {
	t.Parallel()
	testKeyedFixtureOpens(t, secondFixturePath)
}

func TestDiskFormat3Opens(t *testing.T) {
	t.Parallel()
	testKeyedFixtureOpens(t, "testdata/disk-format-3.tar.gz")
}

func TestDiskFormat4Opens(t *testing.T) {
	t.Parallel()
	testKeyedFixtureOpens(t, fixturePath)
}

// testKeyedFixtureOpens is for a fixture that also has a rescaled keyed stage with timers, a spool and a state file.
func testKeyedFixtureOpens(t *testing.T, path string) {
	c := testFixtureOpens(t, path)
	c.runCommand("", "pipeline", "resume", "keyed")
	output := c.readFile("keyed.results") + c.runCommand("", "consume", "keyed", "--consumer", "test", "--count", "20")
	c.spoolLedger("keyed", 60)
	c.requireLedgerRest("keyed", 60, output)

	c.ledgerPath = keyedLedgerPath
	c.applyLedger("submit", "imported", 1, false, "--paused")
	c.runCommand("", "state", "import", "imported", "ledger", "ledger.state")
	c.runCommand("", "pipeline", "resume", "imported")
	c.runCommand(strings.TrimPrefix(formatLedgerInput(40), formatLedgerInput(20)), "publish", "imported", "--key-separator", ",")
	c.requireLedgerRest("imported", 40, c.readFile("keyed.results"))
}

// startFixture starts the nodes of a fixture with this release.
func startFixture(t *testing.T, path string) *cluster {
	c := unpackFixture(t, path)
	// The stored ports are ephemeral ones on some hosts, where any client may take them.
	ports := portlease.NewAllocator(netip.MustParseAddr("127.0.0.1"), 0)
	t.Cleanup(func() { _ = ports.Close() })
	c.writeFile("layout.json", regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllStringFunc(c.readFile("layout.json"), func(string) string {
		addresses, err := ports.ReserveAddresses()
		require.NoError(t, err)
		return addresses.API.String()
	}))
	require.NoError(t, os.RemoveAll(c.getPath("cluster.json"))) // A killed cluster leaves it.
	c.startDev()
	require.Len(t, c.nodes, 3)
	return c
}

func testFixtureOpens(t *testing.T, path string) *cluster {
	c := startFixture(t, path)
	c.requireResults("survey", 11, 20)
	c.publishAsCamera("survey", 30)
	c.requireResults("survey", 21, 30)

	c.waitUntil("the Python task is paused", func() bool { return c.listTasks("python")[0].State == "paused" })
	c.runCommand("", "pipeline", "resume", "python")
	c.publishAsCamera("python", 10)
	c.requireResults("python", 1, 10)
	require.Contains(t, c.runCommand("", "consume", "python", "--consumer", "test", "--dead-letters"), "raise")

	require.Contains(t, c.scrapeMetrics(c.nodes[0], c.readFile("revoked.token")), "is revoked")
	for _, node := range c.nodes {
		require.NotContains(t, c.readFile(node.Name+".log"), "level=ERROR", "the other replicas must not hide an unreadable disk")
	}
	return c
}

func TestNewerDiskFormatIsRefusedAndLeftUnchanged(t *testing.T) {
	const checksumEnd, versionOffset, headerEnd = 4, 12, 64
	c := unpackFixture(t, secondFixturePath)
	paths, _ := filepath.Glob(c.getPath("node1/wal/*"))
	for _, path := range paths {
		segment, err := os.ReadFile(path)
		require.NoError(t, err)
		if bytes.HasPrefix(segment[checksumEnd:], []byte("furrowal")) {
			segment[versionOffset] = 200
			binary.LittleEndian.PutUint32(segment, crc32.Checksum(segment[checksumEnd:headerEnd], crc32.MakeTable(crc32.Castagnoli)))
			require.NoError(t, os.WriteFile(path, segment, 0o600))
		}
	}
	before, err := archive.Pack(c.getPath("node1"))
	require.NoError(t, err)
	c.requireFailure("disk format version 200 is unknown.*upgrade Furrow", "",
		"agent", "--data-dir", "node1", "--credentials", "node1.pem", "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0")
	after, err := archive.Pack(c.getPath("node1"))
	require.NoError(t, err)
	require.True(t, bytes.Equal(before, after), "the refused data directory has changed")
}
