package scheduler

import (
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
