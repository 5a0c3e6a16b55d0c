package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

const lineCellCount = 6

// newLineCluster returns 36 nodes in six cells on a line, and a pipeline whose home is cell 3.
func newLineCluster() *testCluster {
	c := newTestCluster(36, lineCellCount)
	for cell := range lineCellCount {
		survey := controlstate.Survey{Cell: fmt.Sprint(cell), LocalRoundTrip: 6 * time.Millisecond}
		for distance := 1; distance < lineCellCount; distance++ {
			for _, other := range []int{cell - distance, cell + distance} {
				if other >= 0 && other < lineCellCount {
					survey.Distances = append(survey.Distances, controlstate.Distance{Cell: fmt.Sprint(other), RoundTrip: time.Duration(1+distance) * 12 * time.Millisecond})
				}
			}
		}
		c.applyOperation(controlstate.SetSurvey{Survey: survey})
	}
	c.applyOperation(controlstate.SetHome{ID: 1, Cell: "3"})
	return c
}

func (c *testCluster) newPlanner() *Planner {
	return NewPlanner(c.state, func(string) Condition { return Stable })
}

func (c *testCluster) getCell(name string) string {
	node, _ := c.state.Node(name)
	return node.GetCell()
}

func (c *testCluster) assignRoles(id ident.TaskID, owner int, standbys Standbys) *controlstate.Task {
	task, _ := c.state.Task(id)
	c.applyOperation(controlstate.Assign{Task: id, Epoch: task.Epoch, Owner: newMember(owner), Standby: standbys.First, SecondStandby: standbys.Second})
	task, _ = c.state.Task(id)
	return task
}

func isNeverLost(string) bool { return false }

func TestTwoCopiesAreAtHomeAndTheStandbyIsAdjacent(t *testing.T) {
	c := newLineCluster()
	task, _ := c.state.Task(consumerTask)
	planner := c.newPlanner()
	owner := planner.ChooseOwner(task)
	planner.SetOwner(task.ID, owner.Member)
	standbys := planner.ChooseStandbys(task, isNeverLost, false)
	require.Equal(t, "3", owner.GetCell())
	require.Contains(t, []string{"1", "2", "4", "5"}, c.getCell(standbys.First))
	require.Equal(t, "3", c.getCell(standbys.Second))
}

func TestStandbyThatRoamsIntoTheCellOfItsOwnerIsReplaced(t *testing.T) {
	c := newLineCluster()
	task := c.assignRoles(producerTask, 3, Standbys{First: newMember(2).Name})
	require.Equal(t, GetStandbys(task), c.newPlanner().ChooseStandbys(task, isNeverLost, false))
	c.applyOperation(controlstate.SetCell{Member: newMember(2), Cell: "3"})
	require.Contains(t, []string{"1", "2", "4", "5"}, c.getCell(c.newPlanner().ChooseStandbys(task, isNeverLost, false).First))
}

func TestCopiesSpanTwoZonesAndTwoCells(t *testing.T) {
	c := newLineCluster()
	c.applyOperation(controlstate.SetCell{Member: newMember(1), Cell: "0"})
	c.applyOperation(controlstate.SetCell{Member: newMember(6), Cell: "1"})
	require.True(t, c.policy.IsConfinedToOneZone(listMembers(1, 12)...), "one cell")
	require.True(t, c.policy.IsConfinedToOneZone(listMembers(6, 12)...), "one zone")
	require.False(t, c.policy.IsConfinedToOneZone(listMembers(1, 6)...))

	c.assignRoles(producerTask, 0, Standbys{First: newMember(1).Name})
	c.assignRoles(consumerTask, 12, Standbys{})
	followers := c.policy.RankFollowers(producerTask, nil, nil)
	require.Equal(t, newMember(1), followers[0])
	require.Equal(t, "1", c.getCell(followers[1].Name))
}

func TestTaskReturnsThroughItsStandbyAndKeepsItsFormerOwnerAsStandby(t *testing.T) {
	c := newLineCluster()
	task := c.assignRoles(producerTask, 2, Standbys{First: newMember(9).Name})
	target := c.newPlanner().ChooseCheaperOwner(task, allowAll)
	require.Equal(t, newMember(9), target.Member)
	planner := c.newPlanner()
	planner.SetOwner(task.ID, target.Member)
	require.Equal(t, Standbys{First: newMember(2).Name}, planner.ChooseStandbys(task, isNeverLost, false))
	require.Nil(t, c.newPlanner().ChooseCheaperOwner(c.assignRoles(producerTask, 9, Standbys{First: newMember(2).Name}), allowAll))
}

func TestOwnersOfOnePipelineChooseDifferentNodesOnTheSameView(t *testing.T) {
	c := newLineCluster()
	tasks := []*controlstate.Task{
		c.assignRoles(producerTask, 2, Standbys{First: newMember(9).Name}), c.assignRoles(consumerTask, 4, Standbys{First: newMember(9).Name}),
	}
	first, second := c.newPlanner().ChooseCheaperOwner(tasks[0], allowAll), c.newPlanner().ChooseCheaperOwner(tasks[1], allowAll)
	require.Equal(t, []string{"3", "3"}, []string{first.GetCell(), second.GetCell()})
	require.NotEqual(t, first, second)
}

func TestLoadWeighsMoreOnASlowerLink(t *testing.T) {
	c := newTestCluster(3, 3)
	for index, rate := range [][2]uint32{{975, 0}, {1800, 1500}, {500, 0}} {
		report := controlstate.LinkReport{Node: newMember(index).Name, CapacityKiBPerSecond: rate[0], LagFreeKiBPerSecond: rate[1], IsSlower: index == 0}
		c.applyOperation(controlstate.SetLinkReport{Report: report})
	}
	for index, expected := range []int{200, 100, 100} {
		require.Equal(t, expected, weighLoad(c.state, newMember(index).Name, 100))
	}
}

func TestOnlyABusyTaskMovesItsStandbyToALinkedCell(t *testing.T) {
	t.Parallel()
	c := newLineCluster()
	task := c.assignRoles(producerTask, 3, Standbys{First: newMember(5).Name})
	_, found := c.newPlanner().ChooseNearerStandbys(task, allowAll)
	require.False(t, found)

	c.applyOperation(controlstate.SetLoad{Task: task.ID, Epoch: task.Epoch, KiBPerSecond: 4 * controlstate.MinLoad})
	task, _ = c.state.Task(task.ID)
	standbys, found := c.newPlanner().ChooseNearerStandbys(task, allowAll)
	require.True(t, found)
	require.Contains(t, []string{"2", "4"}, c.getCell(standbys.First))
}
