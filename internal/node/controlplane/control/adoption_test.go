package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/knownbug"
)

// n2 is the last node of an earlier cluster, and polls the address of n1. For a second, n1 hears no other node.
func TestEmptyNodeIgnoresTheRemnantOfAnEarlierCluster(t *testing.T) {
	t.Parallel()
	for _, joinAddresses := range [][]string{{"founder"}, {"founder", "n2"}, {}} {
		t.Run(fmt.Sprint(joinAddresses), func(t *testing.T) {
			c := startCluster(t, 1, 3, 3)
			c.crashNodes("n0", "n1")
			c.addNode("founder")
			require.NoError(t, c.bootstrap("founder"))
			c.services["founder"].addresses.joinAddresses = []string{"n1"}
			c.RunFor(2 * time.Second)
			c.Isolate("founder")
			c.Host("n1").WipeDisk()
			c.startNodes("n1")
			c.services["n1"].addresses.joinAddresses = joinAddresses
			c.RunFor(time.Second)
			require.ErrorContains(t, c.bootstrap("n1"), "already belongs to a cluster")
			c.Heal()
			c.waitUntil(convergenceTimeout, "join", c.services["n1"].IsMember)
			require.Equal(t, c.services["founder"].state.ClusterID(), c.services["n1"].state.ClusterID())
		})
	}
}

// The remnant sends the same messages as the right cluster would if it had lost its quorum.
func TestEmptyNodeLeavesARemnantThatWasItsOnlyContact(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3)
	c.crashNodes("n0", "n1")
	c.addNode("founder")
	require.NoError(t, c.bootstrap("founder"))
	c.Isolate("founder")
	c.Host("n1").WipeDisk()
	c.startNodes("n1")
	c.services["n1"].addresses.joinAddresses = []string{"founder"}
	c.RunFor(3 * adoptionDelay)
	c.Heal()
	c.RunFor(convergenceTimeout)
	knownbug.ExpectFailure(t, "HANG-61", c.services["n1"].state.ClusterID() == c.services["founder"].state.ClusterID())
}
