package replog

import (
	"slices"
	"testing"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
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

func TestOwnerOfProtocolVersion2ReplacesTheBoundsOfADiscardedGeneration(t *testing.T) {
	const recoveredEpoch = 1<<32 + 1
	c, owner := startLog(t, 3, 10)
	owner.trim(11)
	c.RunFor(time.Second)

	follower := c.nodes["n1"]
	entries := &replogpb.Entries{Epoch: recoveredEpoch, FirstIndex: 1, Data: [][]byte{{1}}}
	write := &replogpb.Write{Incarnation: follower.env.Self.Incarnation, FirstIndex: 1, Entries: entries}
	follower.service.server.serveWrite(request{from: "n2", task: owner.history.task, epoch: recoveredEpoch}, write)
	knownbug.ExpectFailure(t, "LOSS-17", c.countEntries("n1") == 1)
}
