package simulator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/simulator"
)

func TestPriorityChangesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	const seedCount = 8
	if totals, count := runTrialsWithDefault(t, seedCount, simulator.RunPriorityTrial); count >= seedCount {
		for _, name := range []string{"priority: realtime", "priority: normal", "priority: bulk"} {
			require.Positive(t, totals[name], name)
		}
	}
}
