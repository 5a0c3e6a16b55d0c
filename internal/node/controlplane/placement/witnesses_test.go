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
