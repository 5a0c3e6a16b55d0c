package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const overloadTaskCount = 4

// startOverloadedFleet gives all tasks to one node. No standby ever becomes ready.
func startOverloadedFleet(t *testing.T, hasLaunchFailed bool) (fleet *testFleet, owner ident.Member) {
	fleet = startFleet(t, 1, 5, 5, nil)
	fleet.RunFor(40 * time.Second)
	for _, scheduler := range fleet.schedulers {
		scheduler.sweeper.rebalancer.mover.checkStandby = func(_ string, _ ident.TaskID, done func(bool, bool, bool)) { done(false, hasLaunchFailed, false) }
	}
	owner = fleet.getNode("n000").Member
	for range overloadTaskCount {
		id := fleet.createPipeline(&furrowv1.StageSpec{Name: "a"})
		fleet.Authority.Apply(controlstate.Assign{Task: id, Owner: owner})
		fleet.Authority.Apply(controlstate.SetLoad{Task: id, Epoch: fleet.getTask(id).Epoch, KiBPerSecond: 150})
	}
	return fleet, owner
}

func TestSheddingKeepsTasksWhoseCodeStartsNowhereElse(t *testing.T) {
	t.Parallel()
	fleet, owner := startOverloadedFleet(t, true)
	fleet.RunFor(3 * time.Minute)
	require.Len(t, fleet.state.TasksOwnedBy(owner.Name), overloadTaskCount)
	fleet.requireNoActivity(time.Minute)
}

// The launch fails only after the timeout of the move, and the target then gives the task back.
func TestSheddingDoesNotRepeatAMoveThatItsTargetHasUndone(t *testing.T) {
	t.Parallel()
	fleet, owner := startOverloadedFleet(t, false)
	returnCounts := map[ident.TaskID]int{}
	for range 20 {
		fleet.RunFor(5 * time.Second)
		for _, task := range fleet.listTasks() {
			if task.Owner != owner {
				fleet.Authority.Apply(controlstate.Assign{Task: task.ID, Epoch: task.Epoch, Owner: owner})
				returnCounts[task.ID]++
				require.Equal(t, 1, returnCounts[task.ID])
			}
		}
	}
	require.NotEmpty(t, returnCounts)
}
