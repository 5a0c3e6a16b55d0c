package replog

import (
	"slices"
	"testing"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/testing/knownbug"
)

func TestBareMajorityOfAnOddSetCountsASlowRestart(t *testing.T) {
	knownbug.ExpectFailure(t, "HANG-23", commitsAfterRestart(t, 2*absenceTimeout))
}

func TestPartitionDuringAnOptionalFollowerChangeStopsNoCommit(t *testing.T) {
	c, owner, spare := startWithClaims(t)
	others := c.listOtherNodes(append(owner.listReplicas(), spare)...)
	c.apply(controlstate.SetStandby{Task: owner.history.task, Epoch: owner.history.getRecord().Epoch, Standby: spare})
	c.waitUntil(5*time.Second, "the change starts", func() bool { return slices.Contains(owner.listReplicas(), spare) })
	for _, name := range others {
		c.Isolate(name)
	}
	owner.appendEntries(1, 100)
	c.RunFor(30 * time.Second)
	knownbug.ExpectFailure(t, "HANG-21", owner.commitIndex == owner.log.LastIndex())
}
