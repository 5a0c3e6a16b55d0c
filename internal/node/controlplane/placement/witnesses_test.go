package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// recordWitnesses commits the preferred witnesses of a task, as its owner would, and returns them.
func (c *testCluster) recordWitnesses(id ident.TaskID) []ident.Member {
	members := c.policy.ChooseWitnesses(id)
	task, _ := c.state.Task(id)
	change := controlstate.TaskWitnessChange{Task: id, Epoch: task.Epoch, Generation: task.Witnesses.Generation + 1}
	c.applyOperation(controlstate.SetWitnesses{Tasks: []controlstate.TaskWitnessChange{change}, Members: members})
	return members
}

func TestDrainingNodeIsAWitnessOfLastResort(t *testing.T) {
	t.Parallel()
	c := newTestCluster(4, 3)
	c.applyOperation(controlstate.Drain{Member: newMember(3)})
	require.Equal(t, listMembers(0, 1, 2), c.recordWitnesses(producerTask))
	c.markDown(newMember(2))
	require.Equal(t, listMembers(0, 1, 3), c.recordWitnesses(producerTask))
	c.applyOperation(newJoin(4, 3))
	require.Equal(t, listMembers(0, 1, 4), c.recordWitnesses(producerTask))
}

func TestStaleWitnessIsReplacedIfAZoneLossWouldLeaveNoMajority(t *testing.T) {
	t.Parallel()
	c := newTestCluster(7, 3)
	witnesses := c.recordWitnesses(producerTask)
	c.applyOperation(controlstate.Drain{Member: newMember(5)})
	require.True(t, HasTooManyStaleWitnesses(c.state, witnesses))
	require.Equal(t, listMembers(0, 1, 2, 3, 4, 6), c.recordWitnesses(producerTask))

	// The four witnesses outside the largest zone remain a majority.
	c = newTestCluster(7, 3)
	witnesses = c.recordWitnesses(producerTask)
	c.markDown(newMember(6))
	require.Equal(t, witnesses, c.recordWitnesses(producerTask))
}

// newZonedCluster numbers its nodes in the order of the zones.
func newZonedCluster(zoneSizes [3]int) *testCluster {
	c := newTestCluster(0, 1)
	for zone, size := range zoneSizes {
		for range size {
			c.applyOperation(controlstate.Join{Node: controlstate.Node{Member: newMember(len(c.state.Nodes())), Zone: fmt.Sprint(zone)}})
		}
	}
	return c
}

func requireMajorityAfterAnyZoneLoss(t *testing.T, c *testCluster) {
	witnesses, zoneCounts := c.recordWitnesses(producerTask), map[string]int{}
	for _, member := range witnesses {
		node, _ := c.state.Node(member.Name)
		zoneCounts[node.Zone]++
		require.Less(t, 2*zoneCounts[node.Zone], len(witnesses), "zone %s of the witnesses %v", node.Zone, witnesses)
	}
}

func TestUnequalZonesGetTheMostWitnessesThatSurviveAZoneLoss(t *testing.T) {
	t.Parallel()
	for sizes, expectedCount := range map[[3]int]int{
		{2, 2, 2}: 6, {4, 3, 2}: 9, {5, 2, 2}: 7, {4, 2, 1}: 5, {1, 2, 40}: 5, {1, 5, 5}: 11, {3, 3, 60}: 11,
	} {
		c := newZonedCluster(sizes)
		requireMajorityAfterAnyZoneLoss(t, c)
		require.Len(t, c.recordWitnesses(producerTask), expectedCount, "zone sizes %v", sizes)
		require.False(t, HasTooManyStaleWitnesses(c.state, c.recordWitnesses(producerTask)))
	}
}

func TestReturningZoneGetsWitnessesAgain(t *testing.T) {
	t.Parallel()
	c := newZonedCluster([3]int{6, 6, 6})
	for index := range 6 {
		c.markDown(newMember(12 + index))
	}
	require.Len(t, c.recordWitnesses(producerTask), maxWitnessCount)
	for index := range 6 {
		c.applyOperation(controlstate.Join{Node: controlstate.Node{Member: newMember(12 + index), Zone: "2"}})
		requireMajorityAfterAnyZoneLoss(t, c)
	}
}
