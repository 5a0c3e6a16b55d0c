package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/controlplane/placement"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestSurvivorsShedTasksAndStandbysToFlappingNodes(t *testing.T) {
	t.Parallel()
	const mastCount, taskCount = 10, 80
	labels := map[string]string{"class": "mast"}
	fleet := startFleet(t, 1, 40, 5, func(index int, node *controlstate.Node) {
		if index >= 40-mastCount {
			node.Labels = labels
		}
	})
	fleet.RunFor(10 * time.Second)
	for range taskCount {
		fleet.createPipeline(&furrowv1.StageSpec{Name: "a", Constraints: labels})
	}
	fleet.waitUntil(5*time.Second, fleet.areAllTasksProtected)
	for _, task := range fleet.listTasks() {
		fleet.Authority.Apply(controlstate.SetLoad{Task: task.ID, Epoch: task.Epoch, KiBPerSecond: controlstate.MinLoad})
	}

	masts := fleet.Hosts()[40-mastCount:]
	for range 3 {
		for _, host := range masts[2:] {
			fleet.Disconnect(host.Name)
			fleet.RunFor(3 * time.Second)
		}
		require.Greater(t, len(fleet.state.TasksOwnedBy(masts[0].Name)), taskCount/3)
		for _, host := range masts[2:] {
			fleet.Reconnect(host.Name)
		}
		fleet.RunFor(30 * time.Second)
		for _, host := range masts {
			require.LessOrEqual(t, len(fleet.state.TasksOwnedBy(host.Name)), taskCount/mastCount*3/2, host.Name)
			require.LessOrEqual(t, len(fleet.state.TasksWithStandby(host.Name)), taskCount/mastCount*2, host.Name)
		}
	}
	fleet.RunFor(maxRejoinPenalty)
	fleet.requireNoActivity(time.Minute)
}

func TestSheddingPlanIsBounded(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		loads             []uint32
		expectedMoveCount int
	}{
		"light load":             {[]uint32{128, 128}, 0},
		"one dominant task":      {[]uint32{500, 40, 40}, 2},
		"idle tasks":             {make([]uint32, 40), 0},
		"more than fits a round": {slices.Repeat([]uint32{50}, 40), 3 * maxCopiesPerTarget},
	} {
		fleet := startFleet(t, 1, 4, 4, nil)
		owner := fleet.getNode("n000").Member
		for _, load := range test.loads {
			id := fleet.createPipeline(&furrowv1.StageSpec{Name: "a"})
			fleet.Authority.Apply(controlstate.Assign{Task: id, Owner: owner})
			fleet.Authority.Apply(controlstate.SetLoad{Task: id, Epoch: fleet.getTask(id).Epoch, KiBPerSecond: load})
		}
		shedding := newSheddingPlan(placement.NewPlanner(fleet.state, func(string) placement.Condition { return placement.Stable }), nil)
		shedding.shedIfOverloaded(nodeRole{node: owner.Name}, fleet.state.TasksOwnedBy(owner.Name))
		require.Len(t, shedding.moves, test.expectedMoveCount, name)
	}
}

func TestSheddingResumesAfterItsVoterFails(t *testing.T) {
	t.Parallel()
	const nodeCount, taskCount = 12, 60
	fleet := startFleet(t, 1, nodeCount, 4, nil)
	fleet.RunFor(40 * time.Second)
	voter := detector.RankVoters(fleet.state, rebalancingSubject)[0]
	others := slices.DeleteFunc(slices.Clone(fleet.state.Nodes()), func(node *controlstate.Node) bool { return node.Member.Name == voter })
	source := others[0].Member
	for range taskCount {
		id := fleet.createPipeline(&furrowv1.StageSpec{Name: "a"})
		fleet.Authority.Apply(controlstate.Assign{Task: id, Owner: source})
		fleet.Authority.Apply(controlstate.SetLoad{Task: id, Epoch: fleet.getTask(id).Epoch, KiBPerSecond: controlstate.MinLoad})
	}
	fleet.waitUntil(10*time.Second, func() bool { return fleet.schedulers[voter].sweeper.rebalancer.sheddingCount > 0 })
	fleet.RunFor(replicaWarmupTime / 2)
	fleet.Host(voter).Crash()
	fleet.waitUntil(30*time.Second, func() bool { return len(fleet.state.TasksOwnedBy(source.Name)) <= 2*taskCount/nodeCount })
}
