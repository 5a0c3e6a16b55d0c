package experiment_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/simulator/experiment"
)

// BenchmarkGrayFailure has the other faults, whose effect depends on the load of a larger fleet.
func TestOnlyNodesWithAWorseDiskThanTheirPeersAreReplaced(t *testing.T) {
	t.Parallel()
	hungDisk := grayFaults[0].Fault
	for _, role := range roles {
		t.Run(role.name, func(t *testing.T) {
			t.Parallel()
			var faultyNodes []string
			result := runExperiment(t, loadTinyScenario(t), func(e *experiment.Experiment) {
				faultyNodes = role.selectNodes(e)
				e.InjectFault(hungDisk, faultyNodes...)
			})
			require.Zero(t, result.UndeliveredCount)
			if role.name == "all" {
				require.Empty(t, result.DegradedNodes)
			} else {
				require.ElementsMatch(t, faultyNodes, result.DegradedNodes)
				require.LessOrEqual(t, result.Latency.Max, 5000.0)
			}
		})
	}
}
