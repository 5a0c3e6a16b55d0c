package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachOfThreeOwnersWithAWeakLinkIsDegraded(t *testing.T) {
	t.Parallel()
	const paddingBytes = 5000
	c := startChain(t, 1, 12)
	c.World.Link = newTransportLink()
	for round := range 3 {
		c.publish(200, paddingBytes)
		owner := c.getOwner(c.source)
		state := c.Node(excludeNames(c.listNodes(), owner)[0]).Control.State()
		c.World.Host(owner).Link.BytesPerSecond = 120_000
		for deadline := c.World.Now() + 30*time.Second; !state.IsDegraded(owner); c.publish(1, paddingBytes) {
			require.Less(t, c.World.Now(), deadline, "owner %d stays up", round+1)
		}
		c.publish(40, paddingBytes)
		c.World.Host(owner).Link.BytesPerSecond = 0
	}
	c.requireDelivery()
}
