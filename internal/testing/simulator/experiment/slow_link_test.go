package experiment_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator/experiment"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

const slowFleet = `
name: slow_fleet
seed: 1
warmup: 9s
duration: 20s
zones: 4
nodes:
  - {class: pump, count: 12, disk_limit: 512MiB, fsync_delay: 20ms}
network: {rtt: 100ms, jitter: 30ms, loss: 0.02, node_bandwidth: 500kbit}
pipelines:
  - name: flow
    count: 8
    input_rate: 16
    keys: {count: 64}
    message_size: 1KiB
    stages:
      - {name: decode, state_size: 1KiB}
      - {name: alarm, inputs: [decode], state_size: 2KiB}
`

// The links carry about 40 messages a second.
func TestStandingOverloadOfSlowLinksAddsNoWorkAndDrains(t *testing.T) {
	t.Parallel()
	const loadFactor, maxLogBytesPerMessage = 5, 9 << 10 // Two copies of the input, of both outputs and of checkpoints are 7.5 KiB.
	definition, err := scenario.Parse([]byte(slowFleet))
	require.NoError(t, err)
	definition.Seed += *seedOffset
	logBytes, maxBacklog := 0, time.Duration(0)
	result := runExperiment(t, definition, func(e *experiment.Experiment) {
		e.World.Intercept = func(packet sim.Packet) bool {
			if packet.Service == platform.ServiceLog && packet.To != packet.From.Name {
				logBytes += len(packet.Payload)
				maxBacklog = max(maxBacklog, e.Node(packet.From.Name).Env.Network.MeasureUplink().Backlog)
			}
			return true
		}
		e.InjectFault(scenario.Fault{Action: scenario.LoadBurst, Select: scenario.Selector{All: true}, Factor: loadFactor, For: definition.Duration})
	})
	usualRate := definition.Pipelines[0].InputRate
	require.Less(t, result.Faults[0].MeanGoodput, 0.8*loadFactor*usualRate, "the links are overloaded")
	require.Greater(t, result.Faults[0].MeanGoodput, usualRate)
	require.Less(t, maxBacklog, 4*time.Second)
	require.Zero(t, result.UndeliveredCount)
	require.Zero(t, result.FalseFailoverCount)
	require.Less(t, logBytes/int(result.Latency.Count), maxLogBytesPerMessage)
}
