package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	ledgerPipeline = `
name: %s
stages:
  - {name: ingest, handler: identity, parallelism: 2}
  - {name: ledger, inputs: [ingest], command: [python3, ledger.py], artifact: ledger.py, parallelism: 2, standby: %t}
  - {name: output, inputs: [ledger], handler: identity}
`
	// ledgerTaskIndex is the index of a task of the stage ledger in the pipeline's status.
	ledgerTaskIndex    = 2
	ledgerTaskCount    = 5
	ledgerKeyCount     = 7
	keyedLedgerPath    = "testdata/keyed_ledger.py"
	statefulLedgerPath = "testdata/ledger.py"
)

// ledgerEntry is a result of testdata/ledger.py.
type ledgerEntry struct {
	Number    int64       `json:"number"`
	Factor    int64       `json:"factor"`
	Noise     int64       `json:"noise"`
	TickCount int64       `json:"tick_count"`
	State     ledgerState `json:"state"`
}

type ledgerState struct {
	NumberCount int64  `json:"numbers"`
	Checksum    uint32 `json:"checksum"`
	Total       int64  `json:"total"`
	NoiseTotal  int64  `json:"noise_total"`
}

// applyLedger submits or updates a pipeline whose code has the given factor.
func (c *cluster) applyLedger(action, pipeline string, factor int, hasStandby bool, flags ...string) {
	c.t.Helper()
	source, err := os.ReadFile(cmp.Or(c.ledgerPath, statefulLedgerPath))
	require.NoError(c.t, err)
	c.writeFile("ledger.py", strings.Replace(string(source), "FACTOR = 1", fmt.Sprint("FACTOR = ", factor), 1))
	path := c.writeFile("ledger.yaml", fmt.Sprintf(ledgerPipeline, pipeline, hasStandby))
	c.runCommand("", append([]string{"pipeline", action, path, "--timeout", waitTimeout.String()}, flags...)...)
}

// formatLedgerPayload pads the number, so that checkpoints are due every few hundred messages.
func formatLedgerPayload(number int64) string { return fmt.Sprintf("%-1000d", number) }

func formatLedgerLine(number int) string {
	return fmt.Sprintf("key%d,%s\n", number%ledgerKeyCount, formatLedgerPayload(int64(number)))
}

// verifyLedger recomputes the state in each complete line of output from the entries before it. A key's numbers must
// increase, and neither its factor nor its tick count may decrease.
func verifyLedger(t *testing.T, output string) (entries []ledgerEntry) {
	t.Helper()
	var lastEntries [ledgerKeyCount]ledgerEntry
	for line := range strings.Lines(output[:strings.LastIndex(output, "\n")+1]) {
		var entry ledgerEntry
		require.NoError(t, json.Unmarshal([]byte(line), &entry), line)
		last := &lastEntries[entry.Number%ledgerKeyCount]
		require.True(t, entry.Number > last.Number && entry.Factor >= last.Factor && entry.TickCount >= last.TickCount, "%+v follows %+v", entry, *last)
		require.Equal(t, ledgerState{
			NumberCount: last.State.NumberCount + 1,
			Checksum:    crc32.Update(last.State.Checksum, crc32.IEEETable, []byte(formatLedgerPayload(entry.Number))),
			Total:       last.State.Total + entry.Number*entry.Factor,
			NoiseTotal:  last.State.NoiseTotal + entry.Noise,
		}, entry.State, "%+v follows %+v", entry, *last)
		*last, entries = entry, append(entries, entry)
	}
	return entries
}

// startFollowing writes the pipeline's results to the file PIPELINE.results until the test ends.
func (c *cluster) startFollowing(pipeline string) {
	results, err := os.Create(c.getPath(pipeline + ".results"))
	require.NoError(c.t, err)
	defer results.Close()
	command := c.newCommand(c.t.Context(), "consume", pipeline, "--consumer", "follower", "--follow")
	command.Stdout = results
	c.startCommand("follow", command)
}

// newPythonCommand runs a client script with the SDK of the source tree in sourceDirectory.
func (c *cluster) newPythonCommand(sourceDirectory string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(c.t.Context(), "python3", arguments...)
	command.Env = append(os.Environ(), "PYTHONPATH="+sourceDirectory+"/sdk/python", "FURROW_CONFIG="+c.getPath("client.yaml"))
	return command
}
