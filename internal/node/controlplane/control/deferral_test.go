package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

func TestDeferredRequestsShareCommandsAndOutliveTheirCollector(t *testing.T) {
	t.Parallel()
	const nodeCount = 12
	c := startCluster(t, 1, nodeCount, 5)
	propose := func(index int) *outcome {
		name, o := fmt.Sprint("n", index), &outcome{}
		report := controlstate.SetLinkReport{Report: controlstate.LinkReport{Node: name, LagFreeKiBPerSecond: 1}}
		c.services[name].ProposeDeferred([]controlstate.Operation{report}, requestTimeout, o.record)
		return o
	}
	initialCount := c.services["n0"].group.InstanceCount()
	var outcomes []*outcome
	for index := range nodeCount {
		outcomes = append(outcomes, propose(index))
		c.RunFor(20 * time.Millisecond)
	}
	for _, o := range outcomes {
		c.requireSuccess(c.waitForOutcome(o))
	}
	require.Equal(t, initialCount+1, c.services["n0"].group.InstanceCount())

	for name, service := range c.services {
		if service.requester.isCollector() {
			c.Isolate(name)
		}
	}
	c.requireSuccess(c.waitForOutcome(propose(nodeCount - 1)))
}
