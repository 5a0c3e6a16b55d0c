package health_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestTasksOfARestartedNodeAreNotHealthyWithoutAQuorum(t *testing.T) {
	t.Parallel()
	for _, isWatched := range []bool{false, true} {
		f := startFixture(t, 7, "handler: identity, constraints: {name: n7}")
		f.viewer = f.GetTask(f.ingest).Owner.Name
		f.requireHealthy(0)
		crashed := slices.DeleteFunc([]string{"n7", "n6", "n5", "n4", "n3", "n2"}, func(name string) bool { return name == f.viewer })[:5]
		for _, name := range crashed {
			f.World.Host(name).Crash()
		}
		if isWatched {
			f.getOverview(time.Second)
		}
		f.World.Host("n7").Start()
		overview := f.getOverview(10 * time.Second)
		require.True(t, overview.GetIsDetached())
		tasks := overview.GetDetail().GetTasks()
		detect := tasks[slices.IndexFunc(tasks, func(task *furrowv1.TaskStatus) bool { return task.GetStage() == "detect" })]
		require.Equal(t, "unreachable", detect.GetState())
		require.Contains(t, detect.GetHealth().GetCause(), `owner "n7" no longer runs it`)
		require.Zero(t, overview.GetHealthCounts()["healthy"])
	}
}

func TestTimelineHasTheDurationOfAQuorumLoss(t *testing.T) {
	t.Parallel()
	const lossTime = 62 * time.Second
	f, crashed := startFixture(t, 7, "handler: identity, parallelism: 14"), []string{"n4", "n5", "n6", "n7"}
	for _, name := range crashed {
		f.World.Host(name).Crash()
	}
	ongoing := f.getOverview(lossTime / 2).GetEvents()[0]
	require.Equal(t, []any{"detached", "n1", true}, []any{ongoing.GetKind(), ongoing.GetNode(), ongoing.GetQuorumLoss().GetIsPartial()})
	f.World.RunFor(lossTime / 2)
	for _, name := range crashed {
		f.World.Host(name).Start()
	}

	events := f.getOverview(15 * time.Second).GetEvents()
	lossIndex := slices.IndexFunc(events, func(event *furrowv1.Event) bool { return event.GetKind() == "detached" })
	failureCount := 0
	for _, event := range events[:lossIndex+1] {
		if slices.Contains([]string{"detached", "failed", "restarted"}, event.GetKind()) {
			failureCount++
			require.InDelta(t, lossTime.Milliseconds(), event.GetQuorumLoss().GetDurationMs(), 4000, "%v", event)
			require.False(t, event.GetQuorumLoss().GetIsPartial())
		}
	}
	require.Greater(t, failureCount, len(crashed))
}
