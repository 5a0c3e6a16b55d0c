package simulator_test

import (
	"testing"
	"time"
)

func TestHealthyStatusToleratesTwoLosses(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		c := startChain(t, seed, 5)
		c.World.Link.Delay, c.World.Link.Jitter, c.World.Link.Loss = time.Millisecond, 0, 0
		names := c.listNodes()
		areTasksHealthy := func() bool {
			source, sink := c.GetTaskStatus(c.source), c.GetTaskStatus(c.sink)
			return source.State == "running" && sink.State == "running" && !source.IsUnderReplicated && !sink.IsUnderReplicated
		}
		c.World.Host(names[0]).WipeDisk()
		c.crashNodes(names[3])
		c.World.RunFor(time.Duration(seed) * 75 * time.Millisecond)
		c.startNodes(names[0], names[3])
		c.waitUntil("the status is healthy", func() bool {
			for _, member := range c.ListActiveNodes() {
				if !member.Control.IsMember() || !member.Control.IsVoter() {
					return false
				}
			}
			return areTasksHealthy()
		})
		c.crashNodes(names...)
		c.World.Host(names[1]).WipeDisk()
		c.World.Host(names[2]).WipeDisk()
		c.startNodes(names...)
		c.World.RunFor(time.Minute)
		c.waitUntil("the tasks have recovered", areTasksHealthy)
	}
}
