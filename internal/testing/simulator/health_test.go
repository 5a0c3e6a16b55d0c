package simulator_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClusterWithOneLargeZoneIsHealthyWithFiveVoters(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 10)
	for _, name := range []string{"n2", "n5", "n3"} { // The zones end with four, one and two nodes.
		c.crashNodes(name)
		require.NoError(t, c.WaitUntilHealthy())
	}
	c.waitUntil("five nodes vote", func() bool { return len(c.Node("n1").Control.State().Voters()) == 5 })
	require.NoError(t, c.WaitUntilHealthy())
}
