package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/testing/simulator"
)

// fleetRestart holds the figures of one power cut of all nodes. duration counts from the return of the power until all tasks run.
type fleetRestart struct {
	taskCount, movedCount, takeoverCount, verdictCount int
	duration                                           time.Duration
}

// restartFleet cuts the power of nodeCount nodes with five tasks each. They start again within a second, and then need messageTime for each message.
func restartFleet(t testing.TB, seed uint64, nodeCount int, messageTime time.Duration) (result fleetRestart) {
	link := simulator.RadioLink
	link.HasTransport, link.BytesPerSecond = true, 2_500_000
	cluster, err := simulator.StartCluster(simulator.Options{Seed: seed, NodeCount: 3, ZoneCount: 20, Link: link})
	require.NoError(t, err)
	world := cluster.World
	for len(world.Hosts()) < nodeCount {
		cluster.AddNode()
		world.RunFor(2 * time.Millisecond)
	}
	require.NoError(t, cluster.WaitUntilHealthy())
	submitConcurrently(t, cluster, cluster.Node("n1"), nodeCount)
	world.RunFor(5 * time.Second)
	require.NoError(t, cluster.WaitUntilHealthy())
	owners := map[ident.TaskID]string{}
	state := cluster.Node("n1").Control.State()
	for _, pipeline := range state.Pipelines() {
		for _, task := range state.TasksOfPipeline(pipeline.ID) {
			owners[task.ID] = task.Owner.Name
		}
	}
	for _, host := range world.Hosts() {
		host.Crash()
		host.MessageTime = messageTime
		world.After(10*time.Second+world.DrawDuration(time.Second), host.Start)
	}
	world.RunFor(10 * time.Second)
	startTime := world.Now()
	cluster.OnEvent(func(_, message string) {
		switch message {
		case "node failed":
			result.verdictCount++
		case "log opened":
			result.takeoverCount++
		}
	})
	for runningCount := 0; runningCount < len(owners); {
		require.Less(t, world.Now()-startTime, 2*simulator.SettleTimeout, "%d of %d tasks run", runningCount, len(owners))
		world.RunFor(250 * time.Millisecond)
		runningCount, result.movedCount = 0, 0
		for _, active := range cluster.ListActiveNodes() {
			for _, status := range active.Runner.ListStatuses() {
				if status.State == taskstatus.Running {
					runningCount++
				}
				if owners[status.Task] != active.Env.Self.Name {
					result.movedCount++
				}
			}
		}
	}
	result.taskCount, result.duration = len(owners), world.Now()-startTime
	return result
}

func TestSlowFleetKeepsItsTasksAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 3} {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			result := restartFleet(t, seed, 45, 3*time.Millisecond)
			require.Zero(t, result.verdictCount)
			require.Zero(t, result.movedCount)
			require.Equal(t, result.taskCount, result.takeoverCount)
		})
	}
}

// BenchmarkFleetRestart loads the voters like those of a fleet of 1,000 nodes that need 200 µs for a message.
func BenchmarkFleetRestart(b *testing.B) {
	const nodeCount = 160
	for b.Loop() {
		result := restartFleet(b, 1, nodeCount, 1000*200*time.Microsecond/nodeCount)
		b.ReportMetric(result.duration.Seconds(), "restart-s")
		b.ReportMetric(float64(result.verdictCount), "verdicts")
		b.ReportMetric(float64(result.movedCount)/float64(result.taskCount), "moves/task")
		b.ReportMetric(float64(result.takeoverCount)/float64(result.taskCount), "takeovers/task")
	}
}
