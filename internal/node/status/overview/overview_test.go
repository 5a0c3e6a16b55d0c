package overview_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/status/overview/overviewtest"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const pollInterval = 5 * time.Second

var firstPipeline = &furrowv1.GetOverviewRequest{Pipeline: overviewtest.FormatPipelineName(1)}

func TestQueryRateIsIndependentOfViewerCount(t *testing.T) {
	for viewerCount, idleTime := range map[time.Duration]time.Duration{1: time.Hour, 10: 5 * time.Minute} {
		fleet := overviewtest.NewFleet(600, 1000)
		fleet.RunFor(idleTime)
		require.Empty(t, fleet.QueryCounts)

		const seconds = 120 // Half of the budget, at least, visits all nodes in turn.
		var overview *furrowv1.Overview
		for deadline := fleet.Now() + seconds*time.Second; fleet.Now() < deadline; {
			overview = fleet.GetOverview(pollInterval/viewerCount, firstPipeline)
		}
		queryCount := 0
		for _, count := range fleet.QueryCounts {
			queryCount += count
		}
		t.Logf("%d viewers: %d queries, %d bytes of reports in %d s", viewerCount, queryCount, fleet.ReportBytes, seconds)
		require.LessOrEqual(t, queryCount, 50+10*seconds)
		require.Equal(t, map[string]uint32{"running": 5000}, overview.GetActivity().GetTaskCounts())
		for _, task := range overview.GetDetail().GetTasks() {
			require.GreaterOrEqual(t, fleet.QueryCounts[task.GetNode()], seconds/5, "the selected pipeline is sampled at each poll")
		}
	}
}

func TestFailoverAppearsInTimelineAndKeepsRates(t *testing.T) {
	fleet := overviewtest.NewFleet(10, 4)
	first := fleet.GetOverview(pollInterval, nil)
	require.Empty(t, first.GetEvents())
	require.True(t, first.GetActivity().GetIsRatePartial())
	fleet.FailNode("rover5")
	overview := fleet.GetOverview(pollInterval, nil)

	require.Len(t, overview.GetEvents(), 1)
	event := overview.GetEvents()[0]
	require.Equal(t, []any{"failed", "rover5", uint32(2)}, []any{event.GetKind(), event.GetNode(), event.GetMovedTaskCount()})
	require.EqualValues(t, overviewtest.RecoveryTime.Milliseconds(), event.GetRecoveryMs())
	require.EqualValues(t, 2, fleet.Overview.FailoverCount())
	require.False(t, overview.GetActivity().GetIsRatePartial())
	require.InEpsilon(t, 4*overviewtest.MessageRate, overview.GetActivity().GetInputRate(), 0.05)
	require.InEpsilon(t, 4*overviewtest.MessageRate, overview.GetActivity().GetOutputRate(), 0.05)
}

func TestTimelineSeparatesPlannedMovesFromFailovers(t *testing.T) {
	fleet := overviewtest.NewFleet(10, 1) // Stage 0 is on rover5, stage 1 on rover6, and so on.
	getMember := func(name string) ident.Member {
		node, _ := fleet.Authority.State().Node(name)
		return node.Member
	}
	moveStage := func(index int) controlstate.Assign {
		return controlstate.Assign{Task: ident.NewTaskID(1, index, 0), Epoch: 1, Owner: getMember("rover1")}
	}
	for _, operation := range []controlstate.Operation{
		moveStage(0),
		controlstate.Drain{Member: getMember("rover6")}, moveStage(1), controlstate.MarkDown{Member: getMember("rover6"), JoinCount: 1},
		controlstate.Join{Node: controlstate.Node{Member: ident.Member{Name: "rover7"}}}, moveStage(2),
		controlstate.Join{Node: controlstate.Node{Member: getMember("rover6")}},
		controlstate.Join{Node: controlstate.Node{Member: ident.Member{Name: "new"}}},
	} {
		require.NoError(t, fleet.Authority.Apply(operation)[0])
		fleet.RunFor(time.Second)
	}
	var events []string
	for _, event := range fleet.GetOverview(0, nil).GetEvents() {
		events = append(events, fmt.Sprint(event.GetNode(), " ", event.GetKind(), " ", event.GetMovedTaskCount()))
	}
	require.Equal(t, []string{"new joined 0", "rover6 rejoined 0", "rover7 restarted 1", "rover6 left 0", "rover6 draining 1", "rover5 moved 1"}, events)
	require.EqualValues(t, 1, fleet.Overview.FailoverCount())
}

func TestWaitingTasksComeFirstWithTheirReasons(t *testing.T) {
	fleet := overviewtest.NewFleet(20, 3)
	fleet.GetOverview(0, nil)
	fleet.Failures[ident.NewTaskID(2, 1, 0)] = "division by zero"
	fleet.Authority.Apply(controlstate.Assign{Task: ident.NewTaskID(2, 2, 0), Epoch: 1})
	fleet.Isolate("rover14")

	overview := fleet.GetOverview(pollInterval, nil)
	require.Equal(t, overviewtest.FormatPipelineName(2), overview.GetPipelines()[0].GetName())
	require.EqualValues(t, 3, overview.GetActivity().GetWaitingCount())
	var reasons []string
	for _, task := range overview.GetDetail().GetTasks() {
		reasons = append(reasons, task.GetReason())
	}
	require.Equal(t, []string{"division by zero", overviewtest.UnplacedReason, `owner "rover14" did not answer`, "", ""}, reasons)
}

func BenchmarkOverviewOf5000Tasks(b *testing.B) {
	fleet := overviewtest.NewFleet(600, 1000)
	for b.Loop() {
		fleet.GetOverview(pollInterval, firstPipeline)
	}
}

func TestLinkedNodesAreInDistinctZones(t *testing.T) {
	fleet := overviewtest.NewFleet(600, 1)
	for _, name := range []string{"rover1", "rover100", "rover101", "rover102"} {
		fleet.FailNode(name) // Of the next five names, rover10 and rover106 share a zone.
	}
	var overview *furrowv1.Overview
	for range 24 {
		overview = fleet.GetOverview(pollInterval, nil)
	}
	linkCounts := map[string]int{}
	for _, node := range overview.GetNodes() {
		if node.GetApiAddress() != "" {
			linkCounts[node.GetZone()]++
			require.Equal(t, 1, linkCounts[node.GetZone()])
		}
	}
	require.Len(t, linkCounts, 5)
}

func TestSamplesFromBeforeAQuorumLossAreNotShown(t *testing.T) {
	t.Parallel()
	const nodeCount, pipelineCount = 100, 20 // Each node has one task, and one request queries at most 50 nodes.
	fleet := overviewtest.NewFleet(nodeCount, pipelineCount)
	fleet.GetOverview(pollInterval, nil)
	require.Equal(t, map[string]uint32{"running": 100}, fleet.GetOverview(pollInterval, nil).GetActivity().GetTaskCounts())
	fleet.RunFor(pollInterval)
	fleet.IsDetached = true
	require.Equal(t, map[string]uint32{"running": 50, "unknown": 50}, fleet.GetOverview(pollInterval, nil).GetActivity().GetTaskCounts())
}

func TestOverviewOfManyPipelinesCoversThemAll(t *testing.T) {
	fleet := overviewtest.NewFleet(20, 450)
	result := fleet.GetOverview(0, &furrowv1.GetOverviewRequest{Filter: overviewtest.FormatPipelineName(450)})
	require.EqualValues(t, 450, result.GetPipelineCount())
	require.EqualValues(t, 1, result.GetMatchingPipelineCount())
	require.Equal(t, overviewtest.FormatPipelineName(450), result.GetPipelines()[0].GetName())
}

func BenchmarkLastPageOf3000Pipelines(b *testing.B) {
	fleet, request := overviewtest.NewFleet(600, 3000), &furrowv1.GetOverviewRequest{Health: "healthy", Offset: 2950}
	for range 30 {
		fleet.GetOverview(5*time.Second, request)
	}
	for b.Loop() { // No time passes, so this is the work of the serving node alone.
		require.Len(b, fleet.GetOverview(0, request).GetPipelines(), 50)
	}
}
