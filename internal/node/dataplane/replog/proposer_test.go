package replog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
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

func TestEndangeredWitnessesOfALargeClusterAreReplacedSoon(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 20, 1)
	for index := range 2000 {
		member := ident.Member{Name: fmt.Sprint("absent", index), Incarnation: 1}
		c.authority.Apply(controlstate.Join{Node: controlstate.Node{Member: member}}, controlstate.MarkDown{Member: member, JoinCount: 1})
	}
	for range 3 {
		c.RunFor(time.Second)
		previous := owner.history.getRecord().Witnesses
		others := slices.DeleteFunc(slices.Clone(previous.Members), func(member ident.Member) bool { return slices.Contains(owner.listReplicas(), member.Name) })
		c.failNodes(others[0].Name, others[1].Name, others[2].Name)
		c.waitUntil(3500*time.Millisecond, "the replacement", func() bool { return owner.history.getRecord().Witnesses.Generation > previous.Generation })
	}
}
