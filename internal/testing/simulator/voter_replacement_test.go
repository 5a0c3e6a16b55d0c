package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each departure follows the arrival of a fourth live node by two seconds, and no node returns.
func TestThreeLiveNodesAreReplacedOneByOne(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{4, 5, 7} {
		t.Run(fmt.Sprint("nodes=", nodeCount), func(t *testing.T) {
			c := startChain(t, 1, nodeCount)
			c.crashNodesInTurn(15*time.Second, c.listNodes()[3:]...)
			for range 6 {
				oldest := c.ListActiveNodes()[0].Env.Self
				c.AddNode()
				c.World.RunFor(2 * time.Second)
				c.crashNodes(oldest.Name)
				c.requireDelivery()
				require.NoError(t, c.WaitUntilHealthy())
			}
		})
	}
}
