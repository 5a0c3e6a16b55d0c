package experiment_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/simulator/experiment"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

const testInputRate = 50

func loadTinyScenario(t *testing.T) *scenario.Scenario {
	definition := loadScenario(t, smallFieldPath)
	definition.Seed += *seedOffset
	definition.Duration, definition.Pipelines[0].Count, definition.Pipelines[0].InputRate = 6*time.Second, 3, testInputRate
	for index := range definition.Nodes {
		definition.Nodes[index].Count = 3
	}
	return definition
}

func TestLossIsMeasuredReproducibly(t *testing.T) {
	t.Parallel()
	cutPower := func(e *experiment.Experiment) {
		e.InjectFault(scenario.Fault{Action: scenario.PowerLoss, For: 3 * time.Second}, e.ListHolders(getBusiestSink(e))[0])
	}
	result := runExperiment(t, loadTinyScenario(t), cutPower)
	require.Zero(t, result.UndeliveredCount)
	require.Positive(t, result.Failover.Count)
	require.InDelta(t, 1100, result.Failover.P50, 900)
	require.GreaterOrEqual(t, int64(result.MoveCount), result.Failover.Count)
	require.InEpsilon(t, 6*testInputRate, result.Latency.Count, 0.2)
	require.Greater(t, result.SentBytes, result.Latency.Count*4*2*4096, "each of four stages has two followers")
	require.Equal(t, result, runExperiment(t, loadTinyScenario(t), cutPower))
}

func TestFailoverWithoutAnInjectedFaultIsFalse(t *testing.T) {
	t.Parallel()
	result := runExperiment(t, loadTinyScenario(t), func(e *experiment.Experiment) {
		e.World.Host(e.ListHolders(getBusiestSink(e))[0]).Crash()
	})
	require.Positive(t, result.FalseFailoverCount)
}

// No design can avoid a fault that every node has.
func TestEachGrayFaultOnAllNodesDelaysResults(t *testing.T) {
	t.Parallel()
	usual := runExperiment(t, loadTinyScenario(t), func(*experiment.Experiment) {})
	for _, fault := range grayFaults {
		result := runExperiment(t, loadTinyScenario(t), func(e *experiment.Experiment) {
			e.InjectFault(fault.Fault, e.SelectNodes(scenario.Selector{All: true})...)
		})
		require.Greater(t, result.Faults[0].Latency.P50, 2*usual.Latency.P50, fault.name)
		require.Zero(t, result.UndeliveredCount, fault.name)
	}
}

func TestScheduledBurstMultipliesTheLoad(t *testing.T) {
	t.Parallel()
	definition := loadTinyScenario(t)
	definition.Faults = []scenario.Fault{{At: time.Second, Action: scenario.LoadBurst, Select: scenario.Selector{All: true}, Factor: 3, For: 3 * time.Second}}
	result := runExperiment(t, definition, func(*experiment.Experiment) {})
	require.InEpsilon(t, (3+3*3)*testInputRate, result.Latency.Count, 0.15)
}

func TestScenarioThatIsNotSimulatedIsAnError(t *testing.T) {
	_, err := experiment.Start(loadScenario(t, "../../testbed/testdata/all_faults.yaml"))
	for _, expected := range []string{"uptime", "stage fuse", "action drain", "return corrupt_disk", "select.all"} {
		require.ErrorContains(t, err, expected)
	}
}
