package replog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBareMajorityOfAnOddSetDoesNotCountASlowRestart(t *testing.T) {
	t.Parallel()
	require.False(t, commitsAfterRestart(t, 2*minAbsenceTimeout))
}

func TestFollowerIsNotReplacedWithAQuorumButWithoutMostWitnesses(t *testing.T) {
	t.Parallel()
	c, owner, spare := startWithClaims(t)
	failedNames := c.listOtherNodes("n0", owner.listReplicas()[1], spare)
	c.failNodes(failedNames...)
	owner.appendEntries(1, 100)
	c.RunFor(30 * time.Second)
	require.Less(t, owner.commitIndex, owner.log.LastIndex())

	for _, name := range failedNames {
		c.Host(name).Start()
		c.rejoinNode(name)
	}
	owner.waitUntilCommitted(30 * time.Second)
}
