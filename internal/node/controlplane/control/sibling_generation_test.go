package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) mustForceRecovery(name string) {
	c.Helper()
	_, err := c.forceRecovery(name, false)
	require.NoError(c, err)
}

func TestUnrelatedRecoveryDoesNotReplaceAGenerationWithThreeVoters(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 7, 7)
	c.crashNodes(nameNodes(0, 6)...)
	for c.services["n6"].state.Generation() <= maxGenerationStep {
		c.crashNodes("n6")
		c.startNodes("n6")
		c.mustForceRecovery("n6")
	}
	c.crashNodes("n6")
	c.RunFor(time.Second)
	c.startNodes(nameNodes(0, 3)...)
	c.mustForceRecovery("n0")
	c.waitForConvergence()
	c.setVoters(nameNodes(0, 3)...)
	c.requireSuccess(c.submit("n0", 0, newCreation(1)))

	c.startNodes("n6")
	c.RunFor(time.Minute)
	require.True(t, c.hasPipeline("n0", 1))
	c.requireSuccess(c.submit("n1", 0, newCreation(2)))
}

func TestNodeOfARecoveredGenerationAdoptsItsDescendants(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 7, 7)
	c.crashNodes(nameNodes(3, 7)...)
	c.mustForceRecovery("n0")
	c.waitForConvergence()
	c.setVoters(nameNodes(0, 3)...)
	c.RunFor(2 * time.Second)
	c.crashNodes("n1", "n2")
	for range 2 {
		c.crashNodes("n0")
		c.startNodes("n0")
		c.mustForceRecovery("n0")
	}
	c.startNodes("n1")
	c.waitForConvergence()
}

func TestSoleVoterThatRestartsAfterARecoveryNamesAWorkingRemedy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 4)
	c.crashNodes("n0", "n1") // n0 is the join address of the others.
	c.mustForceRecovery("n2")
	c.crashNodes("n2")
	c.startNodes("n2")
	require.Contains(t, c.inspectQuorum("n2").Reason, "furrow cluster recover --force")
	c.mustForceRecovery("n2")
	c.waitForConvergence()
}
