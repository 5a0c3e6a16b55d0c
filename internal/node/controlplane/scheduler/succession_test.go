package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/placement"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// startPlacedTask returns six nodes in six zones, and the record of their only task.
func startPlacedTask(t *testing.T) (*testFleet, *controlstate.Task) {
	fleet := startFleet(t, 1, 6, 6, nil)
	fleet.RunFor(2 * time.Second)
	id := fleet.createPipeline(&furrowv1.StageSpec{Name: "a"})
	fleet.waitUntil(time.Second, fleet.areAllTasksProtected)
	fleet.RunFor(time.Second)
	return fleet, fleet.getTask(id)
}

func (f *testFleet) reportLargeState(id ident.TaskID, complete []string, former ...string) {
	listMembers := func(names []string) (members []ident.Member) {
		for _, name := range names {
			members = append(members, f.getNode(name).Member)
		}
		return members
	}
	recovery := controlstate.Recovery{HasLargeState: true, CompleteReplicas: listMembers(complete), FormerReplicas: listMembers(former)}
	require.NoError(f.t, f.Authority.Apply(controlstate.SetRecovery{Task: id, Epoch: f.getTask(id).Epoch, Recovery: recovery})[0])
}

func (f *testFleet) findNodeWithoutRole(task *controlstate.Task) string {
	nodes := f.state.Nodes()
	return nodes[slices.IndexFunc(nodes, func(node *controlstate.Node) bool {
		return !slices.Contains([]string{task.Owner.Name, task.Standby, task.SecondStandby}, node.Member.Name)
	})].Member.Name
}

// failOver applies the plan for the failure of the named node, without running the fleet.
func (f *testFleet) failOver(name string) {
	f.state.Apply(computeOperations(f.state, name, func(p *plan) { p.markDown(f.getNode(name)) })...)
}

func TestSecondStandbySucceedsTheFirst(t *testing.T) {
	t.Parallel()
	fleet, initial := startPlacedTask(t)
	fleet.failOver(initial.Owner.Name)
	afterOwner := fleet.getTask(initial.ID)
	require.Equal(t, initial.Standby, afterOwner.Owner.Name)
	require.Equal(t, initial.SecondStandby, afterOwner.Standby)

	fleet.failOver(afterOwner.Standby)
	afterStandby := fleet.getTask(initial.ID)
	require.Equal(t, afterOwner.SecondStandby, afterStandby.Standby)
	require.Equal(t, controlstate.NodeUp, fleet.getNode(afterStandby.SecondStandby).Status)
}

func TestOnlyLastStagesAndLargeStateHaveASecondStandby(t *testing.T) {
	t.Parallel()
	fleet, _ := startPlacedTask(t)
	source := fleet.createPipeline(&furrowv1.StageSpec{Name: "a"}, &furrowv1.StageSpec{Name: "b", Inputs: []string{"a"}})
	fleet.waitUntil(time.Second, fleet.areAllTasksProtected)
	require.Empty(t, fleet.getTask(source).SecondStandby)
	last := fleet.getTask(fleet.state.DownstreamTasks(source)[0])
	require.NotEmpty(t, last.SecondStandby)

	task := fleet.getTask(source)
	fleet.reportLargeState(source, []string{task.Owner.Name, task.Standby, last.Owner.Name})
	fleet.RunFor(2 * sweepInterval)
	require.Equal(t, placement.Standbys{First: task.Standby, Second: last.Owner.Name}, placement.GetStandbys(fleet.getTask(source)))
}

func TestLargeStateFailsOverToTheCompleteReplica(t *testing.T) {
	t.Parallel()
	fleet, task := startPlacedTask(t)
	follower := fleet.findNodeWithoutRole(task)
	fleet.reportLargeState(task.ID, []string{task.Owner.Name, follower})
	fleet.failOver(task.Owner.Name)
	require.Equal(t, follower, fleet.getTask(task.ID).Owner.Name)
}

func TestFormerReplicaReplacesAnIncompleteStandby(t *testing.T) {
	t.Parallel()
	fleet, task := startPlacedTask(t)
	returned := fleet.findNodeWithoutRole(task)
	fleet.reportLargeState(task.ID, []string{task.Owner.Name, task.Standby}, returned)
	fleet.RunFor(2 * sweepInterval)
	require.Equal(t, placement.Standbys{First: task.Standby, Second: returned}, placement.GetStandbys(fleet.getTask(task.ID)))
}

func TestDrainOfLargeStateWaitsForACompleteReplica(t *testing.T) {
	t.Parallel()
	fleet, task := startPlacedTask(t)
	fleet.reportLargeState(task.ID, []string{task.Owner.Name})
	require.NoError(t, fleet.Authority.Apply(controlstate.Drain{Member: task.Owner})[0])
	fleet.RunFor(10 * time.Second)
	require.Equal(t, task.Owner, fleet.getTask(task.ID).Owner)

	fleet.reportLargeState(task.ID, []string{task.Owner.Name, task.SecondStandby})
	fleet.waitUntil(10*time.Second, func() bool { return fleet.getTask(task.ID).Owner.Name == task.SecondStandby })
}

func TestMoveOfLargeStateKeepsTheStandbyAndNeverPrecedesTheCopy(t *testing.T) {
	t.Parallel()
	fleet, task := startPlacedTask(t)
	fleet.reportLargeState(task.ID, []string{task.Owner.Name, task.Standby, task.SecondStandby})
	target := fleet.findNodeWithoutRole(task)
	fleet.warmupTime = 10 * time.Second
	var result error
	fleet.schedulers[target].Move(task.ID, target, 5*time.Second, func(err error) { result = err })
	fleet.waitUntil(6*time.Second, func() bool { return result != nil })
	require.Equal(t, errcode.Unavailable, errcode.Of(result), result)
	require.Equal(t, task.Owner, fleet.getTask(task.ID).Owner)
	require.Equal(t, placement.Standbys{First: target, Second: task.Standby}, placement.GetStandbys(fleet.getTask(task.ID)))

	fleet.requireMove(task.ID, target)
	require.Equal(t, task.Standby, fleet.getTask(task.ID).Standby)
}

func TestStandbyInstancesReserveMemory(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 8, 8, func(_ int, node *controlstate.Node) { node.MemoryBytes = 100 })
	for range 4 {
		fleet.createPipeline(&furrowv1.StageSpec{Name: "a", MemoryBytes: 60, Standby: true})
		fleet.waitUntil(time.Second, fleet.areAllTasksProtected)
	}
	for _, host := range fleet.Hosts() {
		require.Equal(t, 1, len(fleet.state.TasksOwnedBy(host.Name))+len(fleet.state.TasksWithStandby(host.Name)), host.Name)
	}
}
