package experiment_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/placement"
	"furrow.example/furrow/internal/node/status/overview"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator/experiment"
	"furrow.example/furrow/internal/testing/testbed/scenario"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const evenFleet = `
name: even_fleet
seed: 1
warmup: 12s
duration: 10m
zones: 3
nodes: [{class: mast, count: 9, disk_limit: 512MiB}]
network: {rtt: 40ms, jitter: 10ms, loss: 0.01, node_bandwidth: 10Mbit}
pipelines:
  - {name: survey, count: 36, input_rate: 130, message_size: 8KiB, stages: [{name: store, state_size: 8KiB}]}
`

func describeRadio(e *experiment.Experiment) *furrowv1.RadioStatus {
	return overview.DescribeRadio(e.DrawActiveNode().Control.State())
}

func TestNodeWithAFullLinkKeepsFewerRoles(t *testing.T) {
	t.Parallel()
	definition, err := scenario.Parse([]byte(evenFleet))
	require.NoError(t, err)
	definition.Seed += *seedOffset
	e, err := experiment.Start(definition)
	require.NoError(t, err)
	require.Empty(t, describeRadio(e).GetFullNodeLinks())
	weak := e.SelectNodes(scenario.Selector{Random: 1})[0]
	state := e.Node(weak).Control.State()
	sumRoles := func() int {
		return placement.SumLoads(slices.Concat(state.TasksOwnedBy(weak), state.TasksWithEitherStandby(weak)))
	}
	initialLoad := sumRoles()
	// The packet loss right after so sudden a change can also get the node degraded, which has its own tests.
	e.World.Intercept = func(packet sim.Packet) bool {
		return packet.Service != platform.ServiceDegradation || packet.Class != platform.ClassHeartbeat
	}

	e.InjectFault(scenario.Fault{Action: scenario.Degrade, Network: scenario.Network{NodeBandwidth: new(scenario.Bandwidth(5_000_000))}, For: time.Hour}, weak)
	require.True(t, e.World.RunUntil(10*time.Second, func() bool { return state.LinkReport(weak).IsSlower }))
	require.InEpsilon(t, 560, state.LinkReport(weak).CapacityKiBPerSecond, 0.3)
	e.World.RunFor(25 * time.Second)
	require.False(t, state.LinkReport(weak).IsFull())
	require.Less(t, sumRoles(), initialLoad*3/4)
	require.Positive(t, sumRoles())
}

// listFullHops returns the reported cells and backhaul links, by the names of measureHops.
func listFullHops(radio *furrowv1.RadioStatus) []string {
	names := slices.Clone(radio.GetFullCells())
	for _, link := range radio.GetFullBackhaulLinks() {
		names = append(names, link.GetFirstCell()+"-"+link.GetSecondCell())
	}
	return names
}

// measureHops runs the world for duration. It returns the utilization of each cell, and of the busier direction of each link.
func measureHops(world *sim.World, duration time.Duration) map[string]float64 {
	initial := world.Mesh.ReadUsage()
	world.RunFor(duration)
	usage, utilizations := world.Mesh.ReadUsage().Subtract(initial), map[string]float64{}
	linkUsage := usage[world.Mesh.CellCount:]
	for cell := range world.Mesh.CellCount {
		utilizations[fmt.Sprint("z", cell)] = float64(usage[cell].Airtime) / float64(duration)
		for _, other := range world.Mesh.ListAdjacentCells(cell) {
			name := fmt.Sprintf("z%d-z%d", min(cell, other), max(cell, other))
			utilizations[name], linkUsage = max(utilizations[name], float64(linkUsage[0].Airtime)/float64(duration)), linkUsage[1:]
		}
	}
	return utilizations
}

func TestFullHopsOfAMeshAreReportedAndDegradeNoNode(t *testing.T) {
	t.Parallel()
	for name, limitMesh := range map[string]func(*scenario.Mesh){
		"cell":     func(mesh *scenario.Mesh) { mesh.Cell.Bandwidth = 5_000_000 },
		"backhaul": func(mesh *scenario.Mesh) { mesh.Backhaul.Bandwidth = 3_000_000 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			definition := loadScenario(t, smallMeshPath)
			definition.Duration = 12 * time.Second
			definition.Seed += *seedOffset
			definition.Pipelines[0].Count, definition.Pipelines[0].InputRate = 1, 2
			limitMesh(definition.Network.Mesh)
			e, err := experiment.Start(definition)
			require.NoError(t, err)
			require.Empty(t, listFullHops(describeRadio(e)))
			e.SetLoadFactor(40)
			e.World.RunFor(10 * time.Second)
			require.NotEmpty(t, listFullHops(describeRadio(e)))
			e.World.RunFor(2 * time.Second) // Standbys first leave the distant cells.
			utilizations := measureHops(e.World, 5*time.Second)
			reported := listFullHops(describeRadio(e))
			require.NotEmpty(t, reported)
			for hop, utilization := range utilizations {
				if utilization < 0.5 || utilization > 0.9 { // Bursts may or may not keep a queue on the others.
					require.Equal(t, utilization > 0.9, slices.Contains(reported, hop), "%s is %.0f%% busy", hop, 100*utilization)
				}
			}
			require.Empty(t, describeRadio(e).GetFullNodeLinks())
			require.Empty(t, e.Finish().DegradedNodes)
			e.World.RunFor(10 * time.Second)
			require.Empty(t, listFullHops(describeRadio(e)))
		})
	}
}
