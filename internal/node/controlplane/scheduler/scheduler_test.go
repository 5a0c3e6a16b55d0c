package scheduler

import (
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func startSurveyFleet(t *testing.T, seed uint64) *testFleet {
	fleet := startFleet(t, seed, 20, 4, describeFieldNode)
	for range 12 {
		fleet.createPipeline(newSurveyStages()...)
	}
	fleet.waitUntil(200*time.Millisecond, fleet.areAllTasksProtected)
	fleet.RunFor(time.Second)
	fleet.proposals = nil
	return fleet
}

func labelWithIndex(index int, node *controlstate.Node) {
	node.Labels = map[string]string{"index": fmt.Sprint(index)}
}

func TestFailoverIsOneCommandThatPromotesStandbys(t *testing.T) {
	t.Parallel()
	fleet := startSurveyFleet(t, 1)
	name := fleet.listTasks()[0].Owner.Name
	tasks := fleet.state.TasksOwnedBy(name)
	fleet.Host(name).Crash()
	fleet.waitUntil(500*time.Millisecond, func() bool { return fleet.getNode(name).Status == controlstate.NodeDown })
	require.True(t, fleet.areAllTasksProtected())
	for _, previous := range tasks {
		require.Equal(t, previous.Standby, fleet.getTask(previous.ID).Owner.Name)
	}
	fleet.RunFor(10 * time.Second)
	require.Len(t, fleet.proposals, 1)
}

func TestSecondDeciderActsWhenFirstFailsWithSuspect(t *testing.T) {
	t.Parallel()
	fleet := startSurveyFleet(t, 1)
	name := fleet.listTasks()[0].Owner.Name
	fleet.Disconnect(name, detector.RankVoters(fleet.state, name)[0])
	fleet.waitUntil(600*time.Millisecond, func() bool { return len(fleet.state.TasksOwnedBy(name)) == 0 })
}

func TestSecondDeciderActsWhenFirstFailsAfterItsVerdict(t *testing.T) {
	t.Parallel()
	fleet := startSurveyFleet(t, 1)
	name := fleet.listTasks()[0].Owner.Name
	fleet.Disconnect(name)
	require.True(t, fleet.RunUntil(time.Second, func() bool { return len(fleet.proposals) > 0 }))
	fleet.Host(detector.RankVoters(fleet.state, name)[0]).Crash()
	delay := fleet.waitUntil(600*time.Millisecond, func() bool { return len(fleet.state.TasksOwnedBy(name)) == 0 })
	require.Greater(t, delay, minBackoff)
}

func TestSlowConsensusGetsFewDuplicateFailovers(t *testing.T) {
	t.Parallel()
	fleet := startSurveyFleet(t, 1)
	var names []string
	for _, node := range fleet.state.Nodes() {
		if name := node.Member.Name; !slices.Contains(fleet.state.Voters(), node.Member) && len(fleet.state.TasksOwnedBy(name)) > 0 {
			names = append(names, name)
		}
	}
	names = names[:6]
	fleet.Authority.CommitDelay = 2500 * time.Millisecond
	fleet.Disconnect(names...)
	fleet.waitUntil(4*time.Second, func() bool {
		return !slices.ContainsFunc(names, func(name string) bool { return !fleet.state.IsDown(name) })
	})
	markDownCount := 0
	for _, operations := range fleet.proposals {
		if _, isMarkDown := operations[0].(controlstate.MarkDown); isMarkDown {
			markDownCount++
		}
	}
	require.LessOrEqual(t, markDownCount, len(names)+len(fleet.state.Voters()), "one for each node, and one duplicate for each voter")
	fleet.waitUntil(15*time.Second, fleet.areAllTasksProtected)
}

func TestQuickRestartFailsTasksOver(t *testing.T) {
	t.Parallel()
	fleet := startSurveyFleet(t, 1)
	previous := fleet.listTasks()[0]
	fleet.Host(previous.Owner.Name).Crash()
	fleet.Host(previous.Owner.Name).Start()
	fleet.waitUntil(200*time.Millisecond, fleet.areAllTasksProtected)
	require.Equal(t, previous.Standby, fleet.getTask(previous.ID).Owner.Name)
}

func TestTaskWithOneEligibleNodeWaitsForIt(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 6, 3, labelWithIndex)
	id := fleet.createPipeline(&furrowv1.StageSpec{Name: "pinned", Constraints: map[string]string{"index": "5"}})
	fleet.RunFor(time.Second)
	placed := fleet.getTask(id)
	require.Equal(t, "n005", placed.Owner.Name)

	fleet.Disconnect("n005")
	fleet.RunFor(5 * time.Second)
	require.Equal(t,
		`it resumes when node "n005" returns, because no node that is up has the labels index=5; add such a node or update the pipeline`,
		fleet.schedulers["n000"].ExplainUnplaced(id))
	fleet.Reconnect("n005")
	fleet.RunFor(5 * time.Second)
	require.Equal(t, placed, fleet.getTask(id))
	require.Empty(t, fleet.schedulers["n000"].ExplainUnplaced(id))

	fleet.Host("n005").Crash()
	fleet.RunFor(removalTimeout)
	require.Len(t, fleet.state.Nodes(), 6)
	fleet.waitUntil(5*time.Second, func() bool { return len(fleet.state.Nodes()) == 5 })
	fleet.Host("n005").Start()
	fleet.waitUntil(time.Second, func() bool { return fleet.state.IsLive(fleet.getTask(id).Owner) })
	require.Equal(t, placed.Epoch+controlstate.BallotRange, fleet.getTask(id).Epoch)
}

func TestTasksWaitForHandlerAndCapacity(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 3, 3, func(index int, node *controlstate.Node) {
		node.CPU, node.MemoryBytes = 1, 1<<30
		if index >= 3 {
			node.Handlers = []string{"detect"}
		}
	})
	id := fleet.createPipeline(&furrowv1.StageSpec{Name: "a", Handler: "detect", Parallelism: 3, Cpu: 0.5})
	oversized := fleet.createPipeline(&furrowv1.StageSpec{Name: "a", MemoryBytes: 2 << 30})
	explainUnplaced := fleet.schedulers["n000"].ExplainUnplaced
	fleet.requireNoActivity(5 * time.Second)
	require.Contains(t, explainUnplaced(id), `the handler "detect"`)
	require.Contains(t, explainUnplaced(oversized), "memory 2.0 GiB")

	fleet.AddNode()
	fleet.RunFor(time.Second)
	require.Len(t, fleet.state.TasksOwnedBy("n003"), 2)
	require.Contains(t, explainUnplaced(id+2), "unreserved cpu 0.5")

	fleet.AddNode()
	fleet.RunFor(3 * time.Second)
	require.Equal(t, []*controlstate.Task{fleet.getTask(oversized)}, fleet.state.TasksOwnedBy(""))
	fleet.requireNoActivity(time.Minute)
}

func TestConcurrentPlacementsEndWithinCapacity(t *testing.T) {
	t.Parallel()
	for _, pipelineCount := range []int{10, 14} {
		fleet := startFleet(t, 1, 5, 5, func(_ int, node *controlstate.Node) { node.CPU = 2 })
		for range pipelineCount {
			fleet.createPipeline(&furrowv1.StageSpec{Name: "a", Cpu: 1})
		}
		fleet.RunFor(15 * time.Second)
		for _, host := range fleet.Hosts() {
			require.Len(t, fleet.state.TasksOwnedBy(host.Name), 2, "%d pipelines", pipelineCount)
		}
		fleet.requireNoActivity(time.Minute)
	}
}

func TestUpdatedConstraintsMoveTask(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 4, 2, labelWithIndex)
	id := fleet.createPipeline(&furrowv1.StageSpec{Name: "a", Constraints: map[string]string{"index": "1"}})
	fleet.RunFor(time.Second)
	pipeline, _ := fleet.state.Pipeline(id.Pipeline())
	fleet.Authority.Apply(controlstate.UpdatePipeline{ID: pipeline.ID, Revision: pipeline.Revision, Spec: &furrowv1.PipelineSpec{
		Name: pipeline.Spec.GetName(), Stages: []*furrowv1.StageSpec{{Name: "a", Constraints: map[string]string{"index": "2"}}},
	}})
	fleet.waitUntil(200*time.Millisecond, func() bool { return fleet.getTask(id).Owner.Name == "n002" })
}

func TestDrainMovesTasksStandbysAndVote(t *testing.T) {
	t.Parallel()
	fleet := startSurveyFleet(t, 1)
	voters := fleet.state.Voters()
	member := voters[slices.IndexFunc(voters, func(voter ident.Member) bool {
		return len(fleet.state.TasksOwnedBy(voter.Name)) > 0 && len(fleet.state.TasksWithStandby(voter.Name)) > 0
	})]
	fleet.Authority.Apply(controlstate.Drain{Member: member})
	fleet.RunFor(time.Second)
	require.Empty(t, fleet.state.TasksOwnedBy(member.Name))
	require.True(t, fleet.areAllTasksProtected())
	require.NotContains(t, fleet.state.Voters(), member)
	require.Len(t, fleet.state.Voters(), 9)
}

func TestMoveMakesTargetStandbyFirst(t *testing.T) {
	t.Parallel()
	fleet := startSurveyFleet(t, 1)
	task := fleet.listTasks()[0]
	drones := []string{"n000", "n001", "n002"}
	target := drones[slices.IndexFunc(drones, func(name string) bool { return name != task.Owner.Name && name != task.Standby })]
	var results []error
	startMove := func(id ident.TaskID, node string) {
		fleet.schedulers["n019"].Move(id, node, time.Minute, func(err error) { results = append(results, err) })
	}
	startMove(task.ID, target)
	fleet.RunFor(replicaWarmupTime / 2)
	require.Equal(t, task.Owner, fleet.getTask(task.ID).Owner)
	require.Equal(t, target, fleet.getTask(task.ID).Standby)
	fleet.RunFor(replicaWarmupTime)
	require.Equal(t, []error{nil}, results)
	require.Equal(t, target, fleet.getTask(task.ID).Owner.Name)
	require.True(t, fleet.areAllTasksProtected())

	fleet.Authority.HasQuorum = false
	for _, refused := range []struct {
		task     ident.TaskID
		node     string
		expected errcode.Code
	}{
		{1, target, errcode.NotFound},
		{task.ID, "absent", errcode.NotFound},
		{task.ID, "n019", errcode.InvalidArgument},
		{task.ID, task.Owner.Name, errcode.NoQuorum},
	} {
		results = nil
		startMove(refused.task, refused.node)
		fleet.RunFor(time.Second)
		require.Equal(t, refused.expected, errcode.Of(results[0]))
	}
}

func TestProposalsStopWithoutQuorumAndResumeAfterwards(t *testing.T) {
	t.Parallel()
	fleet := startSurveyFleet(t, 1)
	fleet.Authority.HasQuorum = false
	fleet.createPipeline(newSurveyStages()...)
	fleet.RunFor(2 * time.Minute)
	require.LessOrEqual(t, len(fleet.proposals), len(fleet.state.Voters()))
	fleet.Authority.HasQuorum = true
	fleet.waitUntil(4*time.Second, fleet.areAllTasksProtected)
}

func TestFlappingNodeGetsNoNewRoles(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 8, 4, nil)
	for range 2 {
		fleet.Disconnect("n007")
		fleet.RunFor(2 * time.Second)
		fleet.Reconnect("n007")
		fleet.RunFor(5 * time.Second)
	}
	for range 24 {
		fleet.createPipeline(&furrowv1.StageSpec{Name: "a"})
		fleet.RunFor(200 * time.Millisecond)
	}
	require.Empty(t, fleet.state.TasksOwnedBy("n007"))
	require.Empty(t, fleet.state.TasksWithStandby("n007"))
	fleet.waitUntil(rejoinPenalty, func() bool { return len(fleet.state.TasksOwnedBy("n007")) > 0 })
}

func TestStandbysLeaveTheOwnersZoneWhenAnotherAppears(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 4, 1, func(index int, node *controlstate.Node) { node.Zone = strconv.Itoa(index / 4) })
	id := fleet.createPipeline(&furrowv1.StageSpec{Name: "a"})
	fleet.RunFor(5 * time.Second)
	added := fleet.AddNode()
	fleet.waitUntil(2*sweepInterval, func() bool { return fleet.getTask(id).Standby == added.Name })
}

// runChurn fails and returns random nodes, and then checks that the fleet converges.
func runChurn(t *testing.T, seed uint64) *testFleet {
	fleet := startSurveyFleet(t, seed)
	fleet.StartFades()
	for range 15 {
		names := fleet.DrawNames(3)
		fleet.Host(names[0]).Crash()
		fleet.Host(names[1]).Pause()
		fleet.Disconnect(names[2])
		fleet.RunFor(fleet.DrawDuration(2 * time.Second))
		fleet.createPipeline(newSurveyStages()...)
		fleet.Authority.Apply(controlstate.DeletePipeline{ID: fleet.state.Pipelines()[0].ID})
		fleet.Host(names[0]).Start()
		fleet.Host(names[1]).Resume()
		fleet.Reconnect(names[2])
		fleet.RunFor(fleet.DrawDuration(2 * time.Second))
	}
	fleet.waitUntil(10*time.Second, func() bool { return fleet.areAllTasksProtected() && fleet.areAllVotersLive() })
	return fleet
}

func TestChurnConvergesAndHonorsConstraints(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		fleet := runChurn(t, seed)
		for _, task := range fleet.listTasks() {
			expected := newSurveyStages()[task.ID.StageIndex()].GetConstraints()
			require.Equal(t, expected, fleet.getNode(task.Owner.Name).Labels)
			require.Equal(t, expected, fleet.getNode(task.Standby).Labels)
		}
	}
}

func TestSameSeedGivesSameAssignments(t *testing.T) {
	t.Parallel()
	require.Equal(t, runChurn(t, 1).listTasks(), runChurn(t, 1).listTasks())
}

func TestTaskIsAssignedOnceWhenItsStandbyFailsWithItsOwner(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		fleet := startSurveyFleet(t, seed)
		task := fleet.listTasks()[0]
		fleet.Disconnect(task.Owner.Name, task.Standby)
		fleet.RunFor(2 * time.Second)
		require.True(t, fleet.areAllTasksProtected())
		require.Equal(t, task.Epoch+controlstate.BallotRange, fleet.getTask(task.ID).Epoch, "seed %d", seed)
	}
}

func TestAssignmentIsLoggedWithItsExecutedEpoch(t *testing.T) {
	t.Parallel()
	fleet := startSurveyFleet(t, 1)
	task, shared := fleet.listTasks()[0], *fleet.schedulers[fleet.Hosts()[0].Name].view
	var output strings.Builder
	shared.env.Logger = slog.New(slog.NewTextHandler(&output, nil))
	outdated := *task
	outdated.Epoch, outdated.Witnesses.Generation = 0, 0
	assign := controlstate.Assign{Task: task.ID, Epoch: task.Epoch, Owner: fleet.getNode(task.Standby).Member}
	require.Equal(t, []error{nil}, fleet.Authority.Apply(assign))
	fleet.RunFor(50 * time.Millisecond)
	shared.logAssignment(&outdated, assign, true)
	require.Contains(t, output.String(), fmt.Sprintf("epoch=%d ", task.Epoch+controlstate.BallotRange))
}
