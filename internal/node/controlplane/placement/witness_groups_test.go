package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestTasksOfAPipelinePreferTheSameWitnessesInGroups(t *testing.T) {
	t.Parallel()
	c := newTestCluster(200, 12)
	c.applyOperation(controlstate.CreatePipeline{ID: 2, Spec: &furrowv1.PipelineSpec{
		Name: "wide", Stages: []*furrowv1.StageSpec{{Name: "a", Parallelism: 10}, {Name: "b", Parallelism: 10}},
	}})
	var sets [][]ident.Member
	for index, task := range c.state.TasksOfPipeline(2) {
		c.assignTask(task.ID, index, 100)
	}
	for _, task := range c.state.TasksOfPipeline(2) {
		sets = append(sets, c.policy.ChooseWitnesses(task.ID))
	}
	for index, members := range sets {
		require.Equal(t, sets[index/maxGroupSize*maxGroupSize], members, "task %d", index)
		require.Equal(t, maxWitnessCount, c.countZones(members...))
	}
	require.NotEqual(t, sets[0], sets[maxGroupSize])
	require.NotEqual(t, sets[0], c.policy.ChooseWitnesses(producerTask))
}

func TestOwnersAndStandbysOfAGroupAreItsWitnesses(t *testing.T) {
	t.Parallel()
	c := newTestCluster(200, 12)
	c.assignTask(producerTask, 20, 21)
	c.assignTask(consumerTask, 22, 23)
	require.Subset(t, c.policy.ChooseWitnesses(producerTask), listMembers(20, 21, 22, 23))
}

func TestGroupFollowsTheFirstReplacementOfItsWitnesses(t *testing.T) {
	t.Parallel()
	c := newTestCluster(200, 12)
	original := c.recordWitnesses(producerTask)
	require.Equal(t, original, c.recordWitnesses(consumerTask))
	c.restartNode(original[0])
	c.assignTask(producerTask, 7, 100)
	require.Equal(t, original, c.policy.ChooseWitnesses(producerTask), "neither a move nor one restart changes the set")

	c.markDown(original[1])
	replacement := c.recordWitnesses(consumerTask)
	require.NotContains(t, replacement, original[1])
	c.applyOperation(controlstate.Join{Node: controlstate.Node{Member: original[1], Zone: "x"}})
	require.Equal(t, replacement, c.policy.ChooseWitnesses(producerTask), "although the original set is acceptable again")
}

func TestWitnessesOfAMuchSmallerClusterAreReplaced(t *testing.T) {
	t.Parallel()
	c := newTestCluster(12, 12)
	original := c.recordWitnesses(producerTask)
	for index := 12; index < 200; index++ {
		c.applyOperation(newJoin(index, 12))
	}
	require.NotEqual(t, original, c.policy.ChooseWitnesses(producerTask))
}

// newLinearCluster has 12 cells in a row.
func newLinearCluster() *testCluster {
	c := newTestCluster(240, 12)
	for cell := range 12 {
		survey := controlstate.Survey{Cell: fmt.Sprint(cell), LocalRoundTrip: 2 * time.Millisecond}
		for hopCount := 1; hopCount < 12; hopCount++ {
			for _, other := range []int{cell - hopCount, cell + hopCount} {
				if other >= 0 && other < 12 {
					survey.Distances = append(survey.Distances, controlstate.Distance{Cell: fmt.Sprint(other), RoundTrip: time.Duration(1+hopCount) * 10 * time.Millisecond})
				}
			}
		}
		c.applyOperation(controlstate.SetSurvey{Survey: survey})
	}
	return c
}

func TestWitnessesAreNearTheHomeAndSurviveTheLossOfAnyCell(t *testing.T) {
	t.Parallel()
	c := newLinearCluster()
	for _, home := range []string{"3", "9"} {
		c.applyOperation(controlstate.SetHome{ID: 1, Cell: home})
		hopCounts, cellCounts := map[int]int{}, map[string]int{}
		for _, member := range c.recordWitnesses(producerTask) {
			node, _ := c.state.Node(member.Name)
			hopCounts[max(1, c.state.CountHops(home, node.GetCell()))]++
			cellCounts[node.GetCell()]++
			require.LessOrEqual(t, cellCounts[node.GetCell()], 2)
		}
		require.GreaterOrEqual(t, hopCounts[1], maxWitnessCount-1)
		require.Equal(t, maxWitnessCount, hopCounts[1]+hopCounts[2]+hopCounts[3])
	}

	witnesses := c.policy.ChooseWitnesses(producerTask)
	for _, member := range witnesses[:6] {
		c.applyOperation(controlstate.SetCell{Member: member, Cell: "9"})
	}
	require.True(t, c.policy.MustReplaceWitnesses(producerTask, witnesses))
	require.True(t, keepsMajorityAfterCellLoss(c.state, c.policy.ChooseWitnesses(producerTask)))
}

func BenchmarkChooseWitnesses(b *testing.B) {
	c := newTestCluster(2000, 40)
	for b.Loop() {
		clear(c.policy.witnesses.preferred)
		c.policy.ChooseWitnesses(producerTask)
	}
}
