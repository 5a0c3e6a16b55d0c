package scheduler

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector/fleettest"
)

// Each of the 600 simulated nodes holds its own copy of all task records, so the default is a fifth of peak load.
var dropoutPipelineCount = flag.Int("dropout-pipelines", 200, "the number of pipelines in the dropout test")

func TestFaultCase19RepeatedDropoutsKeepProposalsAndQueuesBounded(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 19, 600, 12, describeFieldNode)
	for range *dropoutPipelineCount {
		fleet.createPipeline(newSurveyStages()...)
	}
	fleet.waitUntil(time.Second, fleet.areAllTasksProtected)
	fleet.RunFor(time.Second)
	fleet.StartFades()

	names := fleet.DrawNames(50)
	for round := range 3 {
		if round == 2 {
			names = fleet.DrawNames(50)
		}
		var waiting []*controlstate.Task
		for _, name := range names {
			waiting = append(waiting, fleet.state.TasksOwnedBy(name)...)
		}
		movedCount, startTime, startMessageCount := len(waiting), fleet.Now(), fleet.Traffic().MessageCount
		fleet.proposals = nil
		fleet.Disconnect(names...)
		var delays []time.Duration
		fleet.waitUntil(1500*time.Millisecond, func() bool {
			waiting = slices.DeleteFunc(waiting, func(task *controlstate.Task) bool {
				hasMoved := !slices.Contains(names, fleet.getTask(task.ID).Owner.Name)
				if hasMoved {
					delays = append(delays, fleet.Now()-startTime)
				}
				return hasMoved
			})
			return len(waiting) == 0
		})
		fleet.RunFor(startTime + 3*time.Second - fleet.Now())
		require.True(t, fleet.areAllTasksProtected())
		require.True(t, fleet.areAllVotersLive())
		messageRate := (fleet.Traffic().MessageCount - startMessageCount) / 3 / 600
		fleet.Reconnect(names...)
		fleet.RunFor(3 * time.Second)

		t.Logf("round %d: %d tasks moved by %d proposals with %d Assign operations; %d messages per node and second",
			round, movedCount, len(fleet.proposals), fleet.countProposedAssigns(), messageRate)
		if round == 1 {
			require.Zero(t, movedCount, "a node that returns takes no task back")
		} else {
			t.Logf("assigned at p50 %v, p99 %v", fleettest.ComputePercentile(delays, 50), fleettest.ComputePercentile(delays, 99))
		}
		require.LessOrEqual(t, len(fleet.proposals), 4*len(names))
		require.LessOrEqual(t, fleet.countProposedAssigns(), movedCount*3/2+20)
		require.Less(t, messageRate, int64(80))
		queuedCount := 0
		for _, scheduler := range fleet.schedulers {
			queuedCount += len(scheduler.dueNodes.deadlines) + len(scheduler.duePipelines.deadlines) + len(scheduler.proposer.pendingTasks)
		}
		require.Less(t, queuedCount, len(names))
	}
}
