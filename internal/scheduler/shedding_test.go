package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestSurvivorsShedTasksAndStandbysToFlappingNodes(t *testing.T) {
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
