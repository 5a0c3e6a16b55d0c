package testbed

import (
	"bytes"
	"encoding/json"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/testbed/nodeproc"
	"furrow.example/furrow/internal/testing/testbed/report"
)

// TestMain lets the test binary serve as the executable of the node processes.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == nodeproc.Subcommand {
		os.Exit(Main(os.Args[1:], os.Stdout, os.Stderr))
	}
	os.Exit(m.Run())
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a scenario on real processes")
	}
}

// runScenario requires a run without violations, and returns its report. Only callers with a few nodes may run in
// parallel: with the race detector the others would use most of 8 cores, and faults that start late fail the
// checks of their effects.
func runScenario(t *testing.T, arguments ...string) (result report.Report) {
	directory := t.TempDir()
	var summary bytes.Buffer
	exitCode := Main(append([]string{"run", "--report", filepath.Join(directory, "report.json")}, arguments...), &summary, t.Output())
	require.Zero(t, exitCode, summary.String())
	require.Contains(t, summary.String(), "PASS")

	encoded, err := os.ReadFile(filepath.Join(directory, "report.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &result))
	page, err := os.ReadFile(filepath.Join(directory, "report.html"))
	require.NoError(t, err)
	require.Contains(t, string(page), "<polyline")

	require.Empty(t, result.Violations)
	require.Zero(t, result.UnrecoveredTasks)
	require.Zero(t, result.FailoverDetails.Unfinished)
	if result.Checked.LostSpooledMessages == 0 {
		require.Equal(t, result.Messages.Scheduled, result.Messages.Acknowledged)
	}
	require.Positive(t, result.Checked.DurabilitySamples)
	return result
}

func TestSmokeScenario(t *testing.T) {
	skipIfShort(t)
	result := runScenario(t, "../../../scenarios/smoke.yaml")
	require.Equal(t, 4, result.NodeLosses)
	require.InEpsilon(t, 60*22, result.Messages.Scheduled, 0.1)
	require.Equal(t, result.Messages.Scheduled, result.Messages.Results)
	require.Greater(t, result.RadioAmplification, 2.0)
	require.EqualValues(t, 2, result.Checked.AlteredDisks)
	require.Len(t, result.Faults, 3)
	for _, fault := range result.Faults {
		require.Positive(t, fault.Failover.Count, fault.Action)
		require.Positive(t, fault.Latency.Count, fault.Action)
		require.NotNil(t, fault.GoodputRatio, fault.Action)
	}
	require.Positive(t, result.Radio.Packets.Small)
	require.Greater(t, result.Radio.Packets.Total, result.Radio.Packets.Small)
}

func runOnTwoWorkers(t *testing.T, scenarioPath string) report.Report {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	require.NoError(t, listener.Close())
	exitCodes := make(chan int, 2)
	for range 2 {
		go func() { exitCodes <- Main([]string{"worker", "--coordinator", address}, io.Discard, os.Stderr) }()
	}

	result := runScenario(t, scenarioPath, "--workers", "2", "--listen", address)
	require.Equal(t, []int{0, 0}, []int{<-exitCodes, <-exitCodes})
	require.Len(t, result.Machines, 2)
	return result
}

func TestAllFaultsOnTwoWorkers(t *testing.T) {
	skipIfShort(t)
	result := runOnTwoWorkers(t, "testdata/all_faults.yaml")
	require.Len(t, result.Faults, 15)
	require.Greater(t, len(result.FaultLog), len(result.Faults), "churn")
	require.GreaterOrEqual(t, result.Checked.AlteredDisks, int64(3))
	require.Zero(t, result.Faults[12].Failover.Count, "a drained node has no task when it stops")
	require.Positive(t, result.Control.WithoutQuorumMS)
	require.Positive(t, result.Checked.SubmissionsWithoutQuorum)
	require.NotNil(t, result.Faults[9].RefuseSubmissionsMS, "the smaller side of the partition must refuse")
}

func TestEachFaultHasAnEffectOnThreeNodes(t *testing.T) {
	skipIfShort(t)
	result := runScenario(t, "testdata/three_nodes.yaml")
	require.InEpsilon(t, 40.5*(62+4*3), result.Messages.Scheduled, 0.08, "load_burst")
	for _, fault := range result.Faults[1:] {
		require.True(t, slices.ContainsFunc(result.Timeline, func(second report.Second) bool {
			return fault.At <= second.At && second.At+1 <= fault.End && second.Latency.Count == 0
		}), "results arrived in every second of %s", fault.Action)
	}
}

func TestKeyedStagesFailOverWithTheirEntries(t *testing.T) {
	skipIfShort(t)
	result := runScenario(t, "testdata/keyed.yaml")
	require.Greater(t, result.Checked.EntryReads, result.Messages.Scheduled)
	require.Positive(t, result.Startup.FillSeconds)
}

func TestSpoolsSurviveRebootsAndReportLostDisks(t *testing.T) {
	skipIfShort(t)
	result := runScenario(t, "testdata/spool.yaml")
	var pipelinesWithLosses []string
	for _, excess := range result.BeyondPromises {
		require.NotEmpty(t, excess.Error)
		pipelinesWithLosses = append(pipelinesWithLosses, excess.Pipeline)
	}
	require.Equal(t, []string{"stale-0", "empty-0"}, pipelinesWithLosses)
	require.Greater(t, result.Spool.Latency.Max, 5000.0, "messages waited in a spool")
	require.Greater(t, result.Messages.Spooled, result.Messages.Acknowledged)
}

func TestPerNodeStagesSurviveRebootsAndHoldTheirOutputsAfterLostDisks(t *testing.T) {
	skipIfShort(t)
	result := runScenario(t, "testdata/per_node.yaml")
	var pipelinesWithLosses []string
	for _, excess := range result.BeyondPromises {
		require.NotEmpty(t, excess.Error)
		pipelinesWithLosses = append(pipelinesWithLosses, excess.Pipeline)
	}
	require.Equal(t, []string{"stale-0", "empty-0"}, pipelinesWithLosses)
	require.Positive(t, result.Checked.ReplayedSteps)
}

func TestInvalidArgumentsAreErrors(t *testing.T) {
	for expected, arguments := range map[string][]string{
		"no such file":       {"run", "missing.yaml"},
		`--storage "floppy"`: {"run", "testdata/all_faults.yaml", "--storage", "floppy"},
		"--duration 0s":      {"run", "testdata/all_faults.yaml", "--duration", "0"},
		"command_test.go":    {"validate", "testdata/all_faults.yaml", "command_test.go"},
	} {
		var output bytes.Buffer
		require.Equal(t, ExitError, Main(arguments, io.Discard, &output))
		require.Contains(t, output.String(), expected)
	}
}
