package replog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

func TestOwnerKeepsAWitnessSetWhoseProposalHasTimedOut(t *testing.T) {
	t.Parallel()
	c, owner := startWithClaimsAndSeparateWitnesses(t)
	c.authority.HasQuorum = false
	c.preferWitnesses("n0", newWitnesses...)
	c.RunFor(time.Second)
	proposed := owner.log.witnesses.next.WitnessSet
	c.RunFor(proposalTimeout + time.Second)

	// A delayed copy of the first proposal commits.
	change := controlstate.TaskWitnessChange{Task: owner.history.task, Epoch: owner.log.assignedEpoch, Generation: proposed.Generation}
	c.apply(controlstate.SetWitnesses{Tasks: []controlstate.TaskWitnessChange{change}, Members: proposed.Members})
	c.RunFor(time.Second)
	require.Equal(t, owner.history.getRecord().Witnesses, owner.log.witnesses.current.WitnessSet)
}
