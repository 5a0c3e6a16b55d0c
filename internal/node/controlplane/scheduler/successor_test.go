package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

func TestVotersAssignWhatTheStandbysHavePlanned(t *testing.T) {
	t.Parallel()
	fleet := startSurveyFleet(t, 1)
	planned := map[ident.TaskID]*controlstate.Task{}
	for _, scheduler := range fleet.schedulers {
		scheduler.WatchSuccessions(func(_, expected *controlstate.Task) { planned[expected.ID] = expected })
	}
	name := fleet.listTasks()[0].Owner.Name
	tasks := fleet.state.TasksOwnedBy(name)
	fleet.Disconnect(name)
	fleet.waitUntil(time.Second, func() bool { return len(fleet.state.TasksOwnedBy(name)) == 0 })

	require.Len(t, planned, len(tasks))
	for id, expected := range planned {
		assigned := fleet.getTask(id)
		require.Equal(t, []string{expected.Owner.Name, expected.Standby}, []string{assigned.Owner.Name, assigned.Standby})
	}
}

func TestSecondStandbySucceedsOnlyAfterTheVerdictsOnOwnerAndStandby(t *testing.T) {
	t.Parallel()
	for _, losesStandby := range []bool{false, true} {
		fleet := startSurveyFleet(t, 1)
		tasks := fleet.listTasks()
		task := tasks[slices.IndexFunc(tasks, func(task *controlstate.Task) bool { return task.SecondStandby != "" })]
		var successors []string
		for name, scheduler := range fleet.schedulers {
			scheduler.WatchSuccessions(func(_, expected *controlstate.Task) {
				if expected.ID == task.ID {
					successors = append(successors, name)
				}
			})
		}
		expected := task.Standby
		if fleet.Disconnect(task.Owner.Name); losesStandby {
			fleet.Disconnect(task.Standby)
			expected = task.SecondStandby
		}
		fleet.waitUntil(time.Second, func() bool { return fleet.getTask(task.ID).Owner != task.Owner })
		require.Equal(t, []string{expected}, successors)
		require.Equal(t, expected, fleet.getTask(task.ID).Owner.Name)
	}
}
