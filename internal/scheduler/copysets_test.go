package scheduler

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/controlstate"
	"furrow.example/furrow/internal/detector"
	"furrow.example/furrow/internal/detector/fleettest"
	"furrow.example/furrow/internal/ident"
	"furrow.example/furrow/internal/placement"
	"furrow.example/furrow/internal/platform"
)

// healthyView is a constant control state in which every node is alive.
type healthyView struct{ state *controlstate.State }

func (v healthyView) State() *controlstate.State    { return v.state }
func (healthyView) Watch(func(controlstate.Change)) {}
func (healthyView) Health(string) detector.Health   { return detector.Alive }

// joinFieldCells distributes each class and zone of the 600 field nodes evenly over cells of cellSize nodes.
func joinFieldCells(cellSize int) *controlstate.State {
	nodes := make([]controlstate.Node, 600)
	for index := range nodes {
		nodes[index] = controlstate.Node{Member: ident.Member{Name: fleettest.FormatName(index)}, Zone: fmt.Sprint(index % 12)}
		describeFieldNode(index, &nodes[index])
	}
	slices.SortStableFunc(nodes, func(a, b controlstate.Node) int {
		return cmp.Or(cmp.Compare(a.Labels["class"], b.Labels["class"]), cmp.Compare(a.Zone, b.Zone))
	})
	state := controlstate.NewState()
	for index, node := range nodes {
		node.Labels[placement.CellLabel] = fmt.Sprint(index % (len(nodes) / cellSize))
		state.Apply(controlstate.Join{Node: node})
	}
	return state
}

// listReplicaSets returns the replicas of each task as sorted indexes into state.Nodes.
func listReplicaSets(t *testing.T, state *controlstate.State) (sets [][3]int) {
	indexes := map[string]int{}
	for index, node := range state.Nodes() {
		indexes[node.Member.Name] = index
	}
	for index, node := range state.Nodes() {
		policy := placement.New(platform.Env{Self: node.Member}, healthyView{state}, healthyView{state})
		for _, task := range state.TasksOwnedBy(node.Member.Name) {
			followers := policy.RankFollowers(task.ID, nil, nil)
			require.Len(t, followers, 2)
			set := [3]int{index, indexes[followers[0].Name], indexes[followers[1].Name]}
			for _, replica := range set {
				require.Equal(t, node.Labels[placement.CellLabel], state.Nodes()[replica].Labels[placement.CellLabel])
			}
			slices.Sort(set[:])
			sets = append(sets, set)
		}
	}
	require.Len(t, sets, 5000)
	return sets
}

func measureDropouts(t *testing.T, state *controlstate.State) {
	const dropoutCount = 5000
	sets, random := listReplicaSets(t, state), rand.New(rand.NewPCG(2, 0))
	var affectedCount, totalLostCount, maxLostCount int
	for range dropoutCount {
		var isDown [600]bool
		for _, index := range random.Perm(len(isDown))[:50] {
			isDown[index] = true
		}
		lostCount := 0
		for _, set := range sets {
			if isDown[set[0]] && isDown[set[1]] && isDown[set[2]] {
				lostCount++
			}
		}
		affectedCount, totalLostCount, maxLostCount = affectedCount+min(lostCount, 1), totalLostCount+lostCount, max(maxLostCount, lostCount)
	}
	distinctSets := map[[3]int]bool{}
	for _, set := range sets {
		distinctSets[set] = true
	}
	t.Logf("%d replica sets; %.1f%% of dropouts lose a task; lost tasks: mean %.2f, max %d",
		len(distinctSets), 100*float64(affectedCount)/dropoutCount, float64(totalLostCount)/dropoutCount, maxLostCount)
}

// reviewTasksWithoutStandby covers the cells in which a failure left only one node of a class.
func reviewTasksWithoutStandby(p *plan) {
	for _, node := range p.state.Nodes() {
		for _, task := range p.state.TasksOwnedBy(node.Member.Name) {
			if task.Standby == "" {
				p.reviewTasks([]*controlstate.Task{task})
			}
		}
	}
}

func TestCopysetsKeepReplicasInOneCell(t *testing.T) {
	for _, cellSize := range []int{600, 60, 20, 10} {
		t.Run(fmt.Sprintf("cellSize=%d", cellSize), func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 0))
			state := placeFieldPipelines(joinFieldCells(cellSize), random)
			measureDropouts(t, state)
			measureLayout(t, state)
			for range 1200 {
				node := state.Nodes()[random.IntN(600)]
				state.Apply(computeOperations(state, node.Member.Name, func(p *plan) { p.markDown(node) })...)
				state.Apply(controlstate.Join{Node: controlstate.Node{Member: node.Member, Zone: node.Zone, Labels: node.Labels}})
				state.Apply(computeOperations(state, "", reviewTasksWithoutStandby)...)
			}
			t.Log("after churn")
			measureDropouts(t, state)
			measureLayout(t, state)
		})
	}
}
