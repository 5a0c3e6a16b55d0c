package replog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

// firstZone lists the nodes of zone z0 in a cluster of 13.
var firstZone = []string{"n0", "n4", "n8", "n12"}

func (o *testOwner) hasReplicaOutsideFirstZone() bool {
	return slices.ContainsFunc(o.listReplicas(), func(name string) bool { return !slices.Contains(firstZone, name) })
}

func TestTakeoverKeepsAReplicaOutsideTheZoneOfItsStandbys(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 13, 1)
	c.enablesClaims = true
	h := c.histories[0]
	h.openOn("n0", "n4").commitEntries(5, 100)
	c.RunFor(5 * time.Second)

	c.failNodes("n0")
	claimant := c.nodes["n4"]
	record, _ := claimant.control.State().Task(h.task)
	assign := controlstate.Assign{Owner: claimant.env.Self, Standby: "n8", SecondStandby: "n12"}
	claimant.service.ClaimLog(record, claimant.control.State().PredictAssignment(record, assign), true)
	require.True(t, h.waitForTakeover(time.Second).hasReplicaOutsideFirstZone())
}

func TestLogLeavesASingleZoneForAHalfFullDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 13, 1)
	limitDisks(c, 2<<20)
	others := c.listOtherNodes(firstZone...)
	for _, name := range others {
		for index := range uint64(5) {
			c.nodes[name].env.Store.Put(platform.Stream{Space: platform.SpaceArtifact}, index, make([]byte, 240<<10))
		}
		c.markDown(name)
	}
	owner := c.histories[0].openOn("n0", "n4")
	owner.commitEntries(5, 100)
	require.False(t, owner.hasReplicaOutsideFirstZone())

	for _, name := range others {
		c.rejoinNode(name)
	}
	c.waitUntil(10*time.Second, "a replica is in another zone", owner.hasReplicaOutsideFirstZone)
	owner.waitUntilRepaired(5 * time.Second)
}
