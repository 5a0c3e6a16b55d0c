package experiment_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/simulator/experiment"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

const priorityFleetFormat = `
name: priority_fleet
seed: 1
warmup: 6s
duration: 8s
zones: 4
nodes:
  - {class: tractor, count: 8, disk_limit: 512MiB, fsync_delay: 10ms}
network: {rtt: 40ms, jitter: 10ms, loss: 0.01, node_bandwidth: 5Mbit}
pipelines:
  - {name: commands, priority: realtime, count: 4, input_rate: 40, keys: {count: 64}, message_size: 200B, stages: [{name: a}, {name: b, inputs: [a]}]}
  - {name: images, priority: bulk, count: 8, input_rate: %d, keys: {count: 64}, message_size: 16KiB, stages: [{name: a}, {name: b, inputs: [a]}]}
`

// The links carry about 25 images a second.
func TestOverloadOfBulkPipelinesHardlyDelaysRealtimeOnes(t *testing.T) {
	t.Parallel()
	measure := func(imageRate int) experiment.Result {
		definition, err := scenario.Parse(fmt.Appendf(nil, priorityFleetFormat, imageRate))
		require.NoError(t, err)
		definition.Seed += *seedOffset
		return runExperiment(t, definition, func(*experiment.Experiment) {})
	}
	alone, overloaded := measure(0).Pipelines["commands"].Latency, measure(60)
	t.Log(alone, overloaded.Pipelines)
	require.Greater(t, overloaded.Pipelines["images"].Latency.P50, 5000.0, "the links are overloaded")
	require.Less(t, overloaded.Pipelines["commands"].Latency.P50, alone.P50+100)
	require.Less(t, overloaded.Pipelines["commands"].Latency.P90, alone.P90+150)
	require.Zero(t, overloaded.UndeliveredCount)
}
