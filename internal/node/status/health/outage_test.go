package health_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func listStatuses(overview *furrowv1.Overview) (statuses []string) {
	for _, node := range overview.GetNodes() {
		statuses = append(statuses, node.GetStatus())
	}
	return statuses
}

func findFailure(t *testing.T, overview *furrowv1.Overview) *furrowv1.Event {
	index := slices.IndexFunc(overview.GetEvents(), func(event *furrowv1.Event) bool { return event.GetKind() == "failed" })
	require.GreaterOrEqual(t, index, 0)
	return overview.GetEvents()[index]
}

func TestSilentNodesAreNotLiveWithoutAQuorum(t *testing.T) {
	f := startFixture(t, 5, "handler: identity, constraints: {name: n5}")
	require.NoError(t, f.Await(func(done func(error)) { f.Node("n1").Scheduler.Move(f.ingest, "n4", time.Minute, done) }))
	f.requireHealthy(3 * time.Second)
	for _, name := range []string{"n3", "n4", "n5"} {
		f.World.Host(name).Crash()
	}
	require.Nil(t, f.requireHealth(2*time.Second, "unknown", `owner "n\d" did not answer$`, "furrow node list").LagMs)
	overview := f.getOverview(0)
	require.Equal(t, []string{"up", "up", "silent", "silent", "silent"}, listStatuses(overview))
	require.Nil(t, overview.GetNodes()[4].DiskUsedBytes)
	require.True(t, overview.GetActivity().GetIsBacklogPartial())
}

func TestDeadNodeStaysListedAndDrainedNodeDoesNot(t *testing.T) {
	f := startFixture(t, 7, "handler: identity")
	require.NoError(t, f.Execute(f.Node("n1"), controlstate.Drain{Member: f.Node("n7").Env.Self}))
	f.World.RunFor(10 * time.Second)
	f.World.Host("n7").Crash()
	f.World.Host("n6").Crash()
	require.Equal(t, []string{"up", "up", "up", "up", "up", "absent"}, listStatuses(f.getOverview(130*time.Second)))

	f.World.Host("n6").Start()
	overview := f.getOverview(5 * time.Second)
	require.Equal(t, slices.Repeat([]string{"up"}, 6), listStatuses(overview))
	require.Equal(t, "rejoined", overview.GetEvents()[0].GetKind())
}

func TestFailoverEntryNamesItsTasksAndTheWholeOutage(t *testing.T) {
	f := startFixture(t, 7, "handler: identity")
	previous := f.GetTask(f.detect)
	f.viewer = f.GetTask(f.ingest).Owner.Name
	f.World.Host(previous.Owner.Name).Crash()
	crashTime := f.World.Now()
	// A claimant runs the task from the later of these events. It has a status only once its assignment has committed.
	startTimes := map[string]time.Duration{}
	f.OnRecord(func(host string, record slog.Record) {
		for attribute := range record.Attrs {
			if attribute.Value.String() == f.detect.String() && (record.Message == "log opened" || record.Message == "task replayed") {
				startTimes[host] = f.World.Now()
			}
		}
	})
	require.True(t, f.World.RunUntil(time.Minute, func() bool { return f.GetTaskStatus(f.detect).RecoveryTime > 0 }))
	outage := startTimes[f.GetTask(f.detect).Owner.Name] - crashTime

	event := findFailure(t, f.getOverview(time.Second))
	t.Logf("outage %v, reported as %d ms, of which the recovery is %d ms", outage, event.GetOutageMs(), event.GetRecoveryMs())
	require.Equal(t, previous.Owner.Name, event.GetNode())
	require.Equal(t, []string{"survey/detect/0"}, event.GetMovedTasks())
	require.False(t, event.GetIsOutagePartial())
	require.InDelta(t, outage.Milliseconds(), event.GetOutageMs(), 50)
}

func TestStrandedTaskIsNamedUntilItsNodeReturns(t *testing.T) {
	f := startFixture(t, 5, "handler: identity, constraints: {name: n5}")
	f.World.Host("n5").Crash()
	f.requireHealth(10*time.Second, "stalled", `^detect/0: owner "n5" has failed; it resumes when node "n5" returns`, "start a node")
	event := findFailure(t, f.getOverview(0))
	require.Equal(t, []string{"survey/detect/0"}, event.GetStrandedTasks())
	require.True(t, event.GetIsOutagePartial())
	require.InDelta(t, 10_000, event.GetOutageMs(), 1000)

	f.World.RunFor(10 * time.Second)
	f.World.Host("n5").Start()
	event = findFailure(t, f.getOverview(10*time.Second))
	require.Empty(t, event.GetStrandedTasks())
	require.Contains(t, event.GetMovedTasks(), "survey/detect/0")
	require.InDelta(t, 21_000, event.GetOutageMs(), 2000)
}
