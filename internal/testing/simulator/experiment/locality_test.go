package experiment_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator/experiment"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

const smallMeshPath = "testdata/small_mesh.yaml"

func startSmallMesh(t *testing.T) *experiment.Experiment {
	definition := loadScenario(t, smallMeshPath)
	definition.Duration = 10 * time.Minute
	definition.Seed += *seedOffset
	e, err := experiment.Start(definition)
	require.NoError(t, err)
	requireAllTasksAtHome(t, e)
	return e
}

func requireAllTasksAtHome(t *testing.T, e *experiment.Experiment) {
	t.Helper()
	require.Equal(t, experiment.Locality{TaskCount: 16, HomeOwnerCount: 16, AdjacentStandbyCount: 16}, e.MeasureLocality())
}

func listRoles(e *experiment.Experiment) (roles []string) {
	state := e.DrawActiveNode().Control.State()
	for _, pipeline := range state.Pipelines() {
		for _, task := range state.TasksOfPipeline(pipeline.ID) {
			roles = append(roles, fmt.Sprintln(task.ID, task.Owner, task.Standby, task.SecondStandby))
		}
	}
	return roles
}

func TestTasksReturnHomeAfterTheLossOfTheirCellAndStayThere(t *testing.T) {
	t.Parallel()
	e := startSmallMesh(t)
	e.InjectFault(scenario.Fault{Action: scenario.PowerLoss, For: 15 * time.Second}, e.SelectNodes(scenario.Selector{Cells: 1})...)
	e.World.RunFor(14 * time.Second)
	require.Less(t, e.MeasureLocality().HomeOwnerCount, 16)
	e.World.RunFor(30 * time.Second)
	require.NoError(t, e.WaitUntilHealthy())
	requireAllTasksAtHome(t, e)

	e.World.RunFor(time.Minute) // The rebalancer evens out the loads within each cell.
	roles := listRoles(e)
	e.World.RunFor(30 * time.Second)
	require.Equal(t, roles, listRoles(e))
	requireAllTasksAtHome(t, e)
}

func TestRoamingNodesFindTheirCellsAndCopiesSpanTwoAgain(t *testing.T) {
	t.Parallel()
	e := startSmallMesh(t)
	e.InjectFault(scenario.Fault{Action: scenario.Roam, For: 100 * time.Millisecond}, e.SelectNodes(scenario.Selector{Random: 5})...)
	e.World.RunFor(25 * time.Second)
	state := e.DrawActiveNode().Control.State()
	var roamed []*controlstate.Node
	for _, node := range state.Nodes() {
		require.Equal(t, fmt.Sprint("z", e.World.Host(node.Member.Name).Cell), node.GetCell(), node.Member.Name)
		if node.GetCell() != node.Zone {
			roamed = append(roamed, node)
		}
	}
	require.Len(t, roamed, 5)
	requireAllTasksAtHome(t, e)
	for _, pipeline := range state.Pipelines() {
		for _, task := range state.TasksOfPipeline(pipeline.ID) {
			zones, cells := map[string]bool{}, map[string]bool{}
			for _, name := range e.GetTaskStatus(task.ID).Replicas {
				node, _ := state.Node(name)
				zones[node.Zone], cells[node.GetCell()] = true, true
			}
			require.Greater(t, min(len(zones), len(cells)), 1, task.ID)
		}
	}
}

func TestFlatNetworkHasNoGeography(t *testing.T) {
	t.Parallel()
	e, err := experiment.Start(loadScenario(t, smallFieldPath))
	require.NoError(t, err)
	require.Empty(t, e.DrawActiveNode().Control.State().Surveys())
}

func TestTaskStaysWhereAnOperatorHasMovedIt(t *testing.T) {
	t.Parallel()
	e := startSmallMesh(t)
	gateway, id := e.DrawActiveNode(), e.GetTaskID(getBusiestSink(e))
	state := gateway.Control.State()
	home, _ := state.FindHome(id.Pipeline())
	target := state.Nodes()[slices.IndexFunc(state.Nodes(), func(node *controlstate.Node) bool {
		return node.GetCell() != home && len(state.TasksOwnedBy(node.Member.Name)) == 0
	})]
	require.NoError(t, e.Await(func(done func(error)) { gateway.Scheduler.Move(id, target.Member.Name, time.Minute, done) }))
	e.World.RunFor(30 * time.Second)
	require.Equal(t, 15, e.MeasureLocality().HomeOwnerCount)
}

func TestConsumerAtHomeFollowsATakeoverBeforeItsAssignmentArrives(t *testing.T) {
	t.Parallel()
	definition := loadScenario(t, smallMeshPath)
	definition.Duration = 3 * time.Second
	result := runExperiment(t, definition, func(e *experiment.Experiment) {
		sink := getBusiestSink(e)
		record, gateway := e.GetTask(e.GetTaskID(sink)), e.GetConsumerGateway(sink)
		require.Equal(t, record.SecondStandby, gateway)
		e.InjectFault(scenario.Fault{Action: scenario.PowerLoss}, record.Owner.Name)
		resumeTime := e.World.Now() + 2*time.Second
		e.World.Intercept = func(packet sim.Packet) bool {
			return packet.Service != platform.ServiceConsensus || e.World.Now() >= resumeTime
		}
	})
	require.Positive(t, result.Failover.Count)
	require.Less(t, result.Failover.Max, 700.0)
}
