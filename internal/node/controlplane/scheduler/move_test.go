package scheduler

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// startLoadedFleet returns three nodes with six tasks each.
func startLoadedFleet(t *testing.T, seed uint64) *testFleet {
	fleet := startFleet(t, seed, 3, 3, nil)
	for range 9 {
		fleet.createPipeline(&furrowv1.StageSpec{Name: "a"}, &furrowv1.StageSpec{Name: "b", Inputs: []string{"a"}})
		fleet.RunFor(200 * time.Millisecond)
	}
	return fleet
}

// requireMove requests a move on its target, and waits for its success.
func (f *testFleet) requireMove(task ident.TaskID, target string) {
	isDone := false
	f.schedulers[target].Move(task, target, maxReadinessTimeout, func(err error) {
		require.NoError(f.t, err)
		isDone = true
	})
	f.waitUntil(maxReadinessTimeout, func() bool { return isDone })
	require.Equal(f.t, target, f.getTask(task).Owner.Name)
}

func TestRebalancingFillsNewNodesGraduallyAndEnds(t *testing.T) {
	t.Parallel()
	fleet := startLoadedFleet(t, 1)
	for range 3 {
		fleet.AddNode()
	}
	countMoves := func() (count int) {
		for _, task := range fleet.listTasks() {
			count += int(task.Epoch/controlstate.BallotRange) - 1
		}
		return count
	}
	fleet.RunFor(quietJoinWindow + 3*time.Second + replicaWarmupTime)
	require.InDelta(t, 2, countMoves(), 1)
	fleet.RunFor(time.Minute)
	for _, host := range fleet.Hosts() {
		require.InDelta(t, 3, len(fleet.state.TasksOwnedBy(host.Name)), 1, host.Name)
	}
	require.LessOrEqual(t, countMoves(), 10)
	fleet.requireNoActivity(time.Minute)
}

func TestOnlyRequestedMovesProceedWithoutReadyTarget(t *testing.T) {
	t.Parallel()
	fleet := startLoadedFleet(t, 1)
	fleet.warmupTime = time.Hour
	fleet.AddNode()
	fleet.RunFor(quietJoinWindow + 2*sweepInterval)
	moving := fleet.state.TasksWithStandby("n003")[0]
	require.Equal(t, fleet.getNode("n003").Zone, fleet.getNode(moving.Owner.Name).Zone)
	fleet.requireNoActivity(maxReadinessTimeout - 4*sweepInterval)
	fleet.waitUntil(10*sweepInterval, func() bool { return fleet.getTask(moving.ID).Standby != "n003" })
	fleet.requireNoActivity(unreadyTargetPenalty / 2)
	require.Empty(t, fleet.state.TasksOwnedBy("n003"))

	const readinessTimeout = 10 * time.Second
	fleet.schedulers["n000"].Move(fleet.listTasks()[0].ID, "n003", readinessTimeout, func(err error) { require.NoError(t, err) })
	duration := fleet.waitUntil(readinessTimeout+time.Second, func() bool { return len(fleet.state.TasksOwnedBy("n003")) == 1 })
	require.GreaterOrEqual(t, duration, readinessTimeout)
}

func TestLaterMoveSupersedesAnEarlierOne(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 4, 4, nil)
	id := fleet.createPipeline(&furrowv1.StageSpec{Name: "a"})
	fleet.RunFor(5 * time.Second)
	task, lastTarget := fleet.getTask(id), ""
	var results []error
	for _, host := range fleet.Hosts() {
		if host.Name != task.Owner.Name && host.Name != task.Standby {
			lastTarget = host.Name
			fleet.schedulers["n000"].Move(id, lastTarget, time.Minute, func(err error) { results = append(results, err) })
			fleet.RunFor(time.Second)
		}
	}
	fleet.waitUntil(2*replicaWarmupTime, func() bool { return len(results) == 2 })
	require.Equal(t, errcode.Conflict, errcode.Of(results[0]))
	require.NoError(t, results[1])
	require.Equal(t, lastTarget, fleet.getTask(id).Owner.Name)
}

func TestRebalancerDoesNotSupersedeARequestedMove(t *testing.T) {
	t.Parallel()
	for taskIndex := range 18 {
		fleet := startLoadedFleet(t, 1)
		fleet.warmupTime = quietJoinWindow
		fleet.AddNode()
		fleet.RunFor(quietJoinWindow * 3 / 4)
		task := fleet.listTasks()[taskIndex]
		fleet.requireMove(task.ID, task.Standby)
	}
}

func TestRetryOfAnAbandonedMoveGetsItsOwnDeadline(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 6, 2, nil)
	fleet.RunFor(5 * time.Second)
	id := fleet.createPipeline(&furrowv1.StageSpec{Name: "a"})
	fleet.RunFor(5 * time.Second)
	owner := fleet.getNode(fleet.getTask(id).Owner.Name)
	zonePeers := slices.DeleteFunc(slices.Clone(fleet.state.Nodes()), func(node *controlstate.Node) bool { return node == owner || node.Zone != owner.Zone })
	initiator, target := zonePeers[0].Member.Name, zonePeers[1].Member.Name

	fleet.warmupTime = maxReadinessTimeout * 3 / 2
	fleet.schedulers[initiator].Move(id, target, maxReadinessTimeout, func(error) {})
	fleet.RunFor(time.Second)
	fleet.Host(initiator).Crash()
	fleet.RunFor(maxReadinessTimeout - 5*time.Second)
	fleet.warmupTime = maxReadinessTimeout / 2
	fleet.requireMove(id, target)
}

func TestUnreadyTaskDoesNotKeepANewNodeEmpty(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		fleet := startLoadedFleet(t, seed)
		added := fleet.AddNode()
		fleet.RunFor(time.Second)
		var unreadyTask ident.TaskID
		for _, scheduler := range fleet.schedulers {
			scheduler.mover.checkStandby = func(_ string, task ident.TaskID, done func(bool, bool, bool)) {
				unreadyTask = cmp.Or(unreadyTask, task)
				done(task != unreadyTask, false, false)
			}
		}
		fleet.waitUntil(unreadyTargetPenalty+3*time.Minute, func() bool { return len(fleet.state.TasksOwnedBy(added.Name)) >= 3 })
	}
}

func TestSlowCommitDoesNotRepeatAMove(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 4*nodesPerMove, 3, nil)
	fleet.RunFor(quietJoinWindow)
	for range 3 * len(fleet.Hosts()) {
		fleet.createPipeline(&furrowv1.StageSpec{Name: "a"})
		fleet.RunFor(100 * time.Millisecond)
	}
	added := fleet.AddNode()
	fleet.RunFor(quietJoinWindow / 2)
	fleet.Authority.CommitDelay = 1200 * time.Millisecond
	moveIDs := map[ident.TaskID]uint32{}
	fleet.waitUntil(time.Minute, func() bool {
		for _, task := range fleet.state.TasksWithStandby(added.Name) {
			moveIDs[task.ID] = cmp.Or(moveIDs[task.ID], task.MoveID)
			require.Equal(t, moveIDs[task.ID], task.MoveID)
		}
		return len(fleet.state.TasksOwnedBy(added.Name)) >= 2
	})
}

func TestRunningTaskStaysWhileMostOfItsWitnessesAreDown(t *testing.T) {
	t.Parallel()
	fleet := startLoadedFleet(t, 1)
	witnesses := []ident.Member{fleet.getNode("n000").Member, {Name: "absent1"}, {Name: "absent2"}}
	for _, task := range fleet.listTasks() {
		change := controlstate.TaskWitnessChange{Task: task.ID, Epoch: task.Epoch, Generation: task.Epoch}
		require.NoError(t, fleet.Authority.Apply(controlstate.SetWitnesses{Tasks: []controlstate.TaskWitnessChange{change}, Members: witnesses})[0])
	}
	assignCount := fleet.countProposedAssigns()
	target := fleet.AddNode().Name
	fleet.RunFor(time.Second)
	var moveErr error
	fleet.schedulers[target].Move(fleet.listTasks()[0].ID, target, maxReadinessTimeout, func(err error) { moveErr = err })
	require.NoError(t, fleet.Authority.Apply(controlstate.Drain{Member: fleet.getNode("n001").Member})[0])
	fleet.RunFor(2 * quietJoinWindow)
	require.ErrorContains(t, moveErr, "witnesses")
	require.Equal(t, assignCount, fleet.countProposedAssigns())
}
