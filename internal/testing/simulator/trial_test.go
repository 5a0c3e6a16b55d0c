package simulator_test

import (
	"cmp"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/internal/testing/simulator"
)

const defaultSeedCount = 100

// A trial allocates much and retains little, so frequent collections would take a large share of its time.
func TestMain(m *testing.M) {
	debug.SetGCPercent(400)
	m.Run()
}

func readEnvironmentNumber(t *testing.T, name string, defaultValue int) uint64 {
	number, err := strconv.ParseUint(cmp.Or(os.Getenv(name), strconv.Itoa(defaultValue)), 10, 64)
	require.NoError(t, err)
	return number
}

// runTrials returns the sums of the counts of all seeds.
func runTrials(t *testing.T, runTrial func(seed uint64) simulator.TrialResult) (map[string]int, uint64) {
	return runTrialsWithDefault(t, defaultSeedCount, runTrial)
}

func runTrialsWithDefault(t *testing.T, defaultCount int, runTrial func(seed uint64) simulator.TrialResult) (map[string]int, uint64) {
	firstSeed, seedCount := readEnvironmentNumber(t, "FURROW_SIM_FIRST_SEED", 1), readEnvironmentNumber(t, "FURROW_SIM_SEEDS", defaultCount)
	maxFailureCount := readEnvironmentNumber(t, "FURROW_SIM_MAX_FAILURES", 1000)
	var failureCount atomic.Uint64
	var mutex sync.Mutex
	totals := map[string]int{}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := firstSeed; seed < firstSeed+seedCount && failureCount.Load() < maxFailureCount; seed++ {
		group.Go(func() error {
			result := runTrial(seed)
			if result.Err != nil {
				failureCount.Add(1)
				t.Errorf("seed %d: %v", seed, result.Err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range result.Counts {
				totals[name] += count
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%10d %s", totals[name], name)
	}
	return totals, seedCount
}

// To see one seed's faults and logs: FURROW_SIM_LOG=1 FURROW_SIM_SEEDS=1 FURROW_SIM_FIRST_SEED=N go test -run RandomFaults -v.
func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	t.Parallel()
	totals, seedCount := runTrials(t, simulator.RunTrial)
	if seedCount >= defaultSeedCount {
		for _, name := range []string{
			"fault: stale disk", "fault: lost disk", "fault: fleet power loss", "checked acknowledgement", "probe answered ",
			"probe answered NO_QUORUM", "task restored", "replicas changed", "voters changed", "route changed",
			"fault at: voters changed", "fault at: checkpoint started", "fault at: log trimmed", "fault at: witness change started",
			"operator: drain", "operator: pause", "operator: update", "retired code launched", "explicit error: no quorum", "fault: damaged records", "replica restored",
			"fault: stale quorum", "fault: slow processors", "epaxos: FoundAccepted", "epaxos: Validations", "epaxos: RestartActivations",
			"fault: shutdown with partial return", "fault: stale founder", "standby is hot", "hot standby promoted", "directories on disk",
			"fault on keyed state: lost disk", "fault on keyed state: damaged records", "fault on keyed state: power loss",
		} {
			require.Positive(t, totals[name], name)
		}
		require.Positive(t, totals["fault on keyed state: stale disk"]+totals["fault on keyed state: stale quorum"])
	}
}

func TestLargeMessagesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	const seedCount = 30
	if totals, count := runTrialsWithDefault(t, seedCount, simulator.RunLargeMessageTrial); count >= seedCount {
		for _, name := range []string{"fault at: staged range", "fault at: referenced range", "fault at: delivered range"} {
			require.Positive(t, totals[name], name)
		}
	}
}

func TestSlowUploadsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	const seedCount = 30
	if totals, count := runTrialsWithDefault(t, seedCount, simulator.RunSlowUploadTrial); count >= seedCount {
		require.Positive(t, totals["upload logged"])
	}
}

func TestLargeMessagesOnTheTransportUnderRandomFaults(t *testing.T) {
	t.Parallel()
	const seedCount = 5
	if totals, count := runTrialsWithDefault(t, seedCount, simulator.RunLargeMessageTrialOnTransport); count >= seedCount {
		for _, name := range []string{"staged range", "referenced range", "delivered range"} {
			require.Positive(t, totals[name], name)
		}
	}
}

func TestMeshUnderRandomFaults(t *testing.T) {
	t.Parallel()
	const seedCount = 6
	if totals, count := runTrialsWithDefault(t, seedCount, simulator.RunMeshTrial); count >= seedCount {
		for _, name := range []string{"fault: roam", "fault: lost cell", "fault: cut backhaul"} {
			require.Positive(t, totals[name], name)
		}
	}
}

func TestSpoolUnderRandomFaults(t *testing.T) {
	t.Parallel()
	totals, seedCount := runTrials(t, simulator.RunSpoolTrial)
	if seedCount >= defaultSeedCount {
		for _, name := range []string{"spooled messages delivered", "rounds with a report", "rounds with held messages", "fault: power loss"} {
			require.Positive(t, totals[name], name)
		}
	}
}

func TestPerNodeStagesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	const defaultCount = 40
	totals, seedCount := runTrialsWithDefault(t, defaultCount, simulator.RunPerNodeTrial)
	if seedCount >= defaultCount {
		for _, name := range []string{
			"results", "dead letters", "local results", "checked acknowledgement", "drones with a report", "drones with held outputs", "refused by a full spool",
			"operator: update", "operator: rescale", "operator: discard", "entries handed over", "fault: stale disk", "fault: power loss",
		} {
			require.Positive(t, totals[name], name)
		}
	}
}

func TestGraphChangesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	totals, seedCount := runTrials(t, simulator.RunChangeTrial)
	if seedCount >= defaultSeedCount {
		require.Positive(t, totals["hot standby promoted"])
		for _, event := range simulator.ChangeEvents {
			require.Positive(t, totals["fault at: "+event], event)
		}
	}
}

func TestHotStandbysUnderRandomFaults(t *testing.T) {
	t.Parallel()
	totals, seedCount := runTrials(t, simulator.RunStandbyTrial)
	if seedCount >= defaultSeedCount {
		for _, name := range []string{
			"fault at: standby is hot", "fault at: hot standby promoted", "fault: lost disk", "fault: stale quorum",
			"fault: damaged records", "hot standby promoted on a stale disk",
		} {
			require.Positive(t, totals[name], name)
		}
	}
}

func TestBatchesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	totals, seedCount := runTrials(t, simulator.RunBatchTrial)
	if seedCount >= defaultSeedCount {
		for _, name := range []string{"writes of a fragmented batch", "fault at: write of a fragmented batch", "hot standby promoted", "fault: lost disk"} {
			require.Positive(t, totals[name], name)
		}
		require.Zero(t, totals["replays agree"], "a replay ended without a checksum")
	}
}

func TestSeedReproducesTheRun(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		require.Equal(t, simulator.RunTrial(seed), simulator.RunTrial(seed), "seed %d", seed)
	}
	require.Equal(t, simulator.RunChangeTrial(1), simulator.RunChangeTrial(1))
	require.Equal(t, simulator.RunBatchTrial(1), simulator.RunBatchTrial(1))
	require.Equal(t, simulator.RunPerNodeTrial(1), simulator.RunPerNodeTrial(1))
	require.NotEqual(t, simulator.RunTrial(0).Digest, simulator.RunTrial(1).Digest)
}

func TestWindowsAndJoinsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	const seedCount = 30
	if totals, count := runTrialsWithDefault(t, seedCount, simulator.RunEventTimeTrial); count >= seedCount {
		for _, name := range []string{
			"window: {size", "window: {size: 9s, slide", "window: {gap", "join: {left: left, right: relay, tolerance", "second window", "origin: producer", "origin: spool",
			"origin: per-node task", "absence beyond the idle timeout", "results before the faults", "moved state received", "fault: power loss", "fault: clock skew",
		} {
			require.Positive(t, totals[name], name)
		}
	}
}
