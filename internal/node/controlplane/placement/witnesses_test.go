package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

func TestDrainingNodeIsAWitnessOfLastResort(t *testing.T) {
	c := newTestCluster(4, 3)
	c.applyOperation(controlstate.Drain{Member: newMember(3)})
	require.Equal(t, listMembers(0, 1, 2), c.policy.ChooseWitnesses())
	c.markDown(newMember(2))
	require.Equal(t, listMembers(0, 1, 3), c.policy.ChooseWitnesses())
	c.applyOperation(newJoin(4, 3))
	require.Equal(t, listMembers(0, 1, 4), c.policy.ChooseWitnesses())
}

func TestStaleWitnessIsReplacedIfAZoneLossWouldLeaveNoMajority(t *testing.T) {
	c := newTestCluster(7, 3)
	witnesses := c.policy.ChooseWitnesses()
	c.applyOperation(controlstate.Drain{Member: newMember(5)})
	require.True(t, HasTooManyStaleWitnesses(c.state, witnesses))
	require.Equal(t, listMembers(0, 1, 2, 3, 4, 6), c.policy.ChooseWitnesses())

	// The four witnesses outside the largest zone remain a majority.
	c = newTestCluster(7, 3)
	witnesses = c.policy.ChooseWitnesses()
	c.markDown(newMember(6))
	require.Equal(t, witnesses, c.policy.ChooseWitnesses())
}
