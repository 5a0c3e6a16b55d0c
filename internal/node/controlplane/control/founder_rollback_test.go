package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRolledBackFounderTrustsNoPeerThatLostItsState(t *testing.T) {
	t.Parallel()
	for _, isPeerWiped := range []bool{true, false} {
		c := startCluster(t, 1, 2, 1)
		founderImage, peerImage := c.Host("n0").CopyDisk(), c.Host("n1").CopyDisk()
		for _, name := range nameNodes(2, 5) {
			c.addNode(name, "n0")
		}
		c.waitForConvergence()
		c.setVoters(nameNodes(0, 5)...)

		c.Host("n0").RestoreDisk(founderImage)
		if c.Host("n1").RestoreDisk(peerImage); isPeerWiped {
			c.Host("n1").WipeDisk()
		}
		c.addNode("n5", "n0")
		c.partitionNodes("n0", "n1", "n5")
		c.RunFor(time.Second)
		c.startNodes("n0", "n1")
		c.RunFor(time.Minute)
		require.False(t, c.services["n5"].IsMember(), "isPeerWiped=%t", isPeerWiped)

		c.Heal()
		c.waitForConvergence()
	}
}
