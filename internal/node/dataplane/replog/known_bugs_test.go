package replog

import (
	"testing"
	"time"

	"furrow.example/furrow/internal/testing/knownbug"
)

func TestBareMajorityOfAnOddSetCountsASlowRestart(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "HANG-23", commitsAfterRestart(t, 2*minAbsenceTimeout))
}

func TestFollowerIsReplacedWithAQuorumButWithoutMostWitnesses(t *testing.T) {
	t.Parallel()
	c, owner, spare := startWithClaims(t)
	c.failNodes(c.listOtherNodes("n0", owner.listReplicas()[1], spare)...)
	owner.appendEntries(1, 100)
	c.RunFor(30 * time.Second)
	knownbug.ExpectFailure(t, "HANG-70", owner.commitIndex == owner.log.LastIndex())
}
