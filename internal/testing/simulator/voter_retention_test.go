package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// crashNodesInTurn leaves the cluster interval to adapt to each departure.
func (c *chain) crashNodesInTurn(interval time.Duration, names ...string) {
	for _, name := range names {
		c.crashNodes(name)
		c.World.RunFor(interval)
		c.requireDelivery()
	}
	c.World.RunFor(3 * time.Second) // The disk marks become current.
}

func TestFleetResumesWithoutAnyTwoNodesAfterShutdownNodeByNode(t *testing.T) {
	t.Parallel()
	for seed, size := range []struct {
		nodeCount, missingCount int
		interval                time.Duration
		hasEarlierPowerLoss     bool
	}{
		{4, 1, 15 * time.Second, false},
		{5, 2, 15 * time.Second, false},
		{7, 1, 15 * time.Second, false},
		{7, 2, 15 * time.Second, false},
		{7, 2, 15 * time.Second, true},
		{6, 2, 150 * time.Second, false}, // The absent nodes are removed.
	} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := startChain(t, uint64(seed), size.nodeCount)
			names := c.listNodes()
			lastNames := names[size.nodeCount-3:]
			c.crashNodesInTurn(size.interval, excludeNames(names, lastNames...)...)
			if size.hasEarlierPowerLoss {
				c.crashNodes(lastNames...)
				c.startNodes(lastNames...)
				c.requireDelivery()
				c.World.RunFor(15 * time.Second)
			}
			c.crashNodes(lastNames...)
			c.startNodes(names[:size.nodeCount-size.missingCount]...)
			c.World.RunFor(size.interval) // If the missing nodes were the only observers of a disk, its logs wait for their removal.
			c.requireDelivery()
		})
	}
}

func TestFiveNodesSurviveTwoLostDisksAfterAnAbsence(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 5)
	names := c.listNodes()
	c.crashNodesInTurn(15*time.Second, names[4])
	c.World.Host(names[2]).WipeDisk()
	c.World.Host(names[3]).WipeDisk()
	c.startNodes(names[2:]...)
	c.requireDelivery()
	require.NoError(t, c.WaitUntilHealthy())
}

// Most observers of the restarted disk are absent.
func TestLastThreeNodesResumeAfterARestartOfOne(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 7)
	names := c.listNodes()
	c.crashNodesInTurn(15*time.Second, names[:4]...)
	c.crashNodes(names[4])
	c.startNodes(names[4])
	c.requireDelivery()
}

// No majority of the returning disk's observers is running.
func TestReturningVoterReplacesOneOfTheLastThreeNodes(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{4, 5, 7} {
		c := startChain(t, 1, nodeCount)
		names := c.listNodes()
		c.crashNodesInTurn(15*time.Second, names[3:]...)
		c.crashNodes(names[2])
		c.startNodes(names[nodeCount-1])
		c.requireDelivery()
	}
}
