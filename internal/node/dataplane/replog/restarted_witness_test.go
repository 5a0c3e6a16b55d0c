package replog

import (
	"slices"
	"testing"
	"time"
)

func TestWitnessThatRestartedWithAQuorumCompletesALaterBareMajority(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 11, 10)
	owner = owner.history.reopenWithClaims()
	c.RunFor(20 * time.Second)
	others := c.listOtherNodes(owner.listReplicas()...)
	c.Host(others[0]).Crash()
	c.Host(others[0]).Start()
	c.RunFor(15 * time.Second)

	c.loseQuorum()
	for _, name := range slices.Concat(others[4:], owner.listReplicas()[2:]) {
		c.Host(name).Crash()
	}
	owner.appendEntries(1, 100)
	owner.waitUntilCommitted(2 * minAbsenceTimeout)
}
