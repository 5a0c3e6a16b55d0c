package experiment_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/simulator/experiment"
)

// With the rules for scarce radios, the fleet sends about 45 MB and has a latency p99 of about 6 s. Without them, which a
// planted defect shows, it sends over 240 MB.
func TestNarrowbandFleetDoesNotCollapse(t *testing.T) {
	t.Parallel()
	definition := loadScenario(t, "../../../../scenarios/narrowband.yaml")
	definition.Seed += *seedOffset
	for index := range definition.Nodes {
		definition.Nodes[index].Uptime = nil
	}
	result := runExperiment(t, definition, func(*experiment.Experiment) {})
	require.Less(t, result.SentBytes, int64(70e6), "the fleet has collapsed")
	require.Less(t, result.Latency.P99, 15_000.0)
	require.Zero(t, result.UndeliveredCount)
}
