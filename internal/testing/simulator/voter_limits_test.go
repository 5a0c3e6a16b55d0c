package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThirdLostVoterOfFiveIsReplacedOnlyAfterAnAbsentOneReturns(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 5)
	names := c.listNodes()
	c.crashNodesInTurn(15*time.Second, names[3:]...)
	c.crashNodes(names[2])
	requireNewNodeWaitsForVoter(c, names[3])
}

func TestSecondLostVoterOfFourIsReplacedOnlyAfterAnAbsentOneReturns(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 4)
	names := c.listNodes()
	c.crashNodesInTurn(15*time.Second, names[3])
	c.crashNodes(names[2])
	requireNewNodeWaitsForVoter(c, names[3])
}

func requireNewNodeWaitsForVoter(c *chain, absentVoter string) {
	c.AddNode()
	require.Error(c.t, c.WaitUntilHealthy())
	c.startNodes(absentVoter)
	require.NoError(c.t, c.WaitUntilHealthy())
	c.requireDelivery()
}
