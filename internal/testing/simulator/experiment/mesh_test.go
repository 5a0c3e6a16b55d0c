package experiment_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/simulator/experiment"
)

func TestMeshAndItsFaultsAreSimulatedReproducibly(t *testing.T) {
	t.Parallel()
	const path = "../../testbed/testdata/mesh.yaml"
	var started *experiment.Experiment
	result := runExperiment(t, loadScenario(t, path), func(e *experiment.Experiment) { started = e })
	require.Zero(t, result.UndeliveredCount)
	require.Contains(t, result.Goodput[1:4], 0, "results crossed the cut link")
	require.Greater(t, result.Mesh.Cells.HopBytes, result.SentBytes, "most packets use two cells")
	require.Positive(t, result.Mesh.Links.HopBytes)

	roamed, lost := started.World.Host(result.Faults[1].Nodes[0]), result.Faults[2].Nodes
	require.InDelta(t, slices.Index(started.World.Hosts(), roamed)%3, roamed.Cell, 1)
	require.NotEqual(t, slices.Index(started.World.Hosts(), roamed)%3, roamed.Cell)
	for _, host := range started.World.Hosts() {
		require.Equal(t, host.Cell == started.World.Host(lost[0]).Cell, slices.Contains(lost, host.Name), host.Name)
	}
	require.Equal(t, result, runExperiment(t, loadScenario(t, path), func(*experiment.Experiment) {}))
}
