package scheduler

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector/fleettest"
	"furrow.example/furrow/internal/node/controlplane/placement"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func computeOperations(state *controlstate.State, failedNode string, fillPlan func(*plan)) []controlstate.Operation {
	getCondition := func(name string) placement.Condition {
		if name == failedNode {
			return placement.Failed
		}
		return placement.Stable
	}
	p := newPlan(state, getCondition, func(*controlstate.Task) bool { return false })
	fillPlan(p)
	var operations []controlstate.Operation
	for _, step := range p.computeSteps() {
		operations = append(operations, step.operation)
	}
	return operations
}

// buildFieldState places 1,000 pipelines on 600 nodes. Each 20 are planned on the same view, as by concurrent voters.
func buildFieldState(random *rand.Rand) *controlstate.State {
	return buildSurveyState(random, 600, 50)
}

func buildSurveyState(random *rand.Rand, nodeCount, viewCount int) *controlstate.State {
	state := controlstate.NewState()
	for index := range nodeCount {
		node := controlstate.Node{Member: ident.Member{Name: fleettest.FormatName(index)}, Zone: fmt.Sprint(index % 12)}
		describeFieldNode(index, &node)
		state.Apply(controlstate.Join{Node: node})
	}
	for range viewCount {
		var operations []controlstate.Operation
		for range 20 {
			id := ident.NewPipelineID(random.Uint64())
			state.Apply(controlstate.CreatePipeline{ID: id, Spec: &furrowv1.PipelineSpec{Name: fmt.Sprint(id), Stages: newSurveyStages()}})
			operations = append(operations, computeOperations(state, "", func(p *plan) { p.reviewPipelines(id) })...)
		}
		state.Apply(operations...)
	}
	return state
}

// layout summarizes a placement. Its slices are sorted, with one value for each node.
type layout struct {
	ownedCounts, roleCounts, standbyCounts, peerCounts []int
	// twoZoneCount counts the tasks whose owner, standby and consumers do not span three zones.
	twoZoneCount int
	// colocatedCount counts the tasks that share a node with an earlier task of their pipeline.
	colocatedCount int
}

func measureLayout(t *testing.T, state *controlstate.State) layout {
	var result layout
	getZone := func(name string) string {
		node, _ := state.Node(name)
		return node.Zone
	}
	peers, standbys := map[string][]string{}, map[string][]string{}
	for _, pipeline := range state.Pipelines() {
		var owners []string
		for _, task := range state.TasksOfPipeline(pipeline.ID) {
			owner, names := task.Owner.Name, []string{task.Standby}
			require.NotEqual(t, getZone(owner), getZone(task.Standby))
			for _, id := range state.DownstreamTasks(task.ID) {
				consumer, _ := state.Task(id)
				names = append(names, consumer.Owner.Name)
			}
			zones := []string{getZone(owner)}
			for _, name := range names {
				peers[owner], peers[name], zones = append(peers[owner], name), append(peers[name], owner), append(zones, getZone(name))
			}
			if len(names) > 1 && countDistinct(zones) < 3 {
				result.twoZoneCount++
			}
			owners, standbys[owner] = append(owners, owner), append(standbys[owner], task.Standby)
		}
		result.colocatedCount += len(owners) - countDistinct(owners)
	}
	for _, node := range state.Nodes() {
		name := node.Member.Name
		result.ownedCounts = append(result.ownedCounts, len(state.TasksOwnedBy(name)))
		result.roleCounts = append(result.roleCounts, len(state.TasksOwnedBy(name))+len(state.TasksWithStandby(name)))
		result.standbyCounts = append(result.standbyCounts, countDistinct(standbys[name]))
		result.peerCounts = append(result.peerCounts, countDistinct(peers[name]))
	}
	for name, counts := range map[string][]int{
		"tasks": result.ownedCounts, "roles": result.roleCounts, "standbys": result.standbyCounts, "peers": result.peerCounts,
	} {
		slices.Sort(counts)
		t.Logf("%s per node: min %d, median %d, p99 %d, max %d", name, counts[0], counts[300], counts[594], counts[599])
	}
	t.Logf("%d tasks in two zones, %d colocated", result.twoZoneCount, result.colocatedCount)
	return result
}

func countDistinct(values []string) int {
	return len(slices.Compact(slices.Sorted(slices.Values(values))))
}

func TestPlacementOfFieldFleetIsSpreadAndBalanced(t *testing.T) {
	t.Parallel()
	placed := measureLayout(t, buildFieldState(rand.New(rand.NewPCG(1, 0))))
	require.Zero(t, placed.twoZoneCount)
	require.Zero(t, placed.colocatedCount)
	require.GreaterOrEqual(t, placed.ownedCounts[0], 4)
	require.LessOrEqual(t, placed.ownedCounts[594], 12)
	require.Less(t, placed.ownedCounts[599], 2*placed.ownedCounts[300])
	require.LessOrEqual(t, placed.peerCounts[300], 5*placed.ownedCounts[300], "peers follow the tasks, not the cluster size")
	require.GreaterOrEqual(t, placed.standbyCounts[300], 7, "the tasks of a failed node spread over many links")
}

func TestPlacementStaysBalancedUnderChurnWithoutRebalancing(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	state := buildFieldState(random)
	for range 1200 {
		node := state.Nodes()[random.IntN(600)]
		state.Apply(computeOperations(state, node.Member.Name, func(p *plan) { p.markDown(node) })...)
		state.Apply(controlstate.Join{Node: controlstate.Node{Member: node.Member, Zone: node.Zone, Labels: node.Labels}})
	}
	placed := measureLayout(t, state)
	require.Less(t, placed.twoZoneCount, 500)
	require.Less(t, placed.colocatedCount, 50)
	require.LessOrEqual(t, placed.roleCounts[599], 2*placed.roleCounts[300])
	require.GreaterOrEqual(t, placed.standbyCounts[300], placed.ownedCounts[300]-1)
}

// With 12 nodes in a class, concurrent planners that compare all of them choose the same owner and the same standby.
func TestConcurrentPlansSpreadTheTasksOfOneOwnerOverItsClass(t *testing.T) {
	t.Parallel()
	const seedCount = 30
	var sum float64
	var largestTakeovers []int
	for seed := range uint64(seedCount) {
		state := buildSurveyState(rand.New(rand.NewPCG(seed, 0)), 60, 5)
		taskCounts := map[[2]string]int{}
		for _, node := range state.Nodes() {
			for _, task := range state.TasksOwnedBy(node.Member.Name) {
				taskCounts[[2]string{task.Owner.Name, task.Standby}]++
			}
		}
		largest := slices.Max(slices.Collect(maps.Values(taskCounts)))
		sum, largestTakeovers = sum+float64(largest), append(largestTakeovers, largest)
	}
	require.LessOrEqual(t, sum/seedCount, 7.5, "the mean of the most tasks that one failure moves to one node")
	slices.Sort(largestTakeovers)
	require.LessOrEqual(t, largestTakeovers[seedCount*4/5], 8, "the 80th percentile")
	require.LessOrEqual(t, largestTakeovers[seedCount-1], 10, "the maximum")
}

func BenchmarkPlanFailover(b *testing.B) {
	state := buildFieldState(rand.New(rand.NewPCG(1, 0)))
	for index := 0; b.Loop(); index++ {
		node := state.Nodes()[index%600]
		computeOperations(state, node.Member.Name, func(p *plan) { p.markDown(node) })
	}
}

func TestRepairsOfOneFailureSpreadBeyondAnEmptyNode(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 12, 12, nil)
	for range 96 {
		fleet.createPipeline(&furrowv1.StageSpec{Name: "a"})
	}
	fleet.waitUntil(time.Second, fleet.areAllTasksProtected)
	state, failed := fleet.state, fleet.getNode("n005")
	roleCount := len(state.TasksOwnedBy("n005")) + len(state.TasksWithEitherStandby("n005"))
	state.Apply(controlstate.Join{Node: controlstate.Node{Member: ident.Member{Name: "empty"}, Zone: "other"}})
	state.Apply(computeOperations(state, "n005", func(p *plan) { p.markDown(failed) })...)
	require.NotEmpty(t, state.TasksWithEitherStandby("empty"))
	require.LessOrEqual(t, len(state.TasksWithEitherStandby("empty")), roleCount/3)
}
