package experiment_test

import (
	"fmt"
	"testing"

	"furrow.example/furrow/internal/testing/simulator/experiment"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

// BenchmarkKeyedState runs one of the pipelines of keyed_state, so that every fault takes the owner of its state. The
// simulated disks hold up to ten times the state in memory.
func BenchmarkKeyedState(b *testing.B) {
	for _, stateKiB := range []scenario.Size{64, 1 << 10, 13 << 10, 128 << 10, 256 << 10} {
		definition := loadScenario(b, "../../../../scenarios/keyed_state.yaml")
		pipeline := &definition.Pipelines[0]
		pipeline.Count, pipeline.InputRate = 1, pipeline.InputRate/float64(pipeline.Count)
		pipeline.Stages[1].StateSize = stateKiB << 10
		runDefinitionBenchmark(b, fmt.Sprintf("%dKiB/faults", stateKiB), *definition, func(*experiment.Experiment) {})
		definition.Faults = nil
		runDefinitionBenchmark(b, fmt.Sprintf("%dKiB/steady", stateKiB), *definition, func(*experiment.Experiment) {})
	}
}
