package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

func TestOverloadedVotersPrepareNoFailoverButPerformOne(t *testing.T) {
	t.Parallel()
	for _, backlog := range []time.Duration{0, time.Second} {
		fleet := startSurveyFleet(t, 1)
		for _, host := range fleet.Hosts() {
			host.ReportedBacklog = backlog
		}
		intentCount := 0
		for _, scheduler := range fleet.schedulers {
			scheduler.WatchIntents(func(_, _ *controlstate.Task, _ bool) { intentCount++ })
		}
		name := fleet.listTasks()[0].Owner.Name
		for range 5 {
			fleet.Disconnect(name)
			fleet.RunFor(260 * time.Millisecond)
			fleet.Reconnect(name)
			fleet.RunFor(time.Second)
		}
		require.Equal(t, backlog == 0, intentCount > 0, "%d intents at a backlog of %v", intentCount, backlog)

		fleet.Disconnect(name)
		fleet.waitUntil(600*time.Millisecond, func() bool { return fleet.getNode(name).Status == controlstate.NodeDown })
		require.True(t, fleet.areAllTasksProtected())
	}
}
