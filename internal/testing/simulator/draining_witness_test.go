package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/placement"
)

func TestTwoNodesAndADrainingOneKeepCommitting(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := startChain(t, seed, 5)
		require.NoError(t, c.Execute(c.Node("n1"), controlstate.Drain{Member: c.Node("n5").Env.Self}))
		c.World.RunFor(15 * time.Second)
		c.crashNodesInTurn(15*time.Second, "n4")
		witnesses := c.GetTask(c.source).Witnesses.Members
		require.False(t, placement.HasTooManyStaleWitnesses(c.Node("n1").Control.State(), witnesses), "the drain waits for a spare witness")
		c.crashNodesInTurn(15*time.Second, "n3")
	}
}
