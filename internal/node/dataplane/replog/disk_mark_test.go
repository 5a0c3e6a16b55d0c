package replog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
)

func TestLateRolledBackReplicaIsNotAdopted(t *testing.T) {
	t.Parallel()
	c, first := startLog(t, 12, 0)
	replicas := first.listReplicas()
	c.RunFor(3 * time.Second)
	rollBack := c.copyDisks(replicas[2])
	first.commitEntries(10, 100)
	c.RunFor(3 * time.Second)
	c.failNodes(replicas...)
	c.removeNode(replicas[0])
	c.removeNode(replicas[1])
	second := first.history.startOn(c.listOtherNodes(replicas...)[0], "")
	c.RunFor(20 * time.Second)

	rollBack()
	c.RunFor(20 * time.Second)
	require.Equal(t, errcode.DataUnavailable, second.log.Status().Code)

	c.Host(replicas[1]).Start()
	second.waitUntilCommitted(20 * time.Second)
	second.requireComplete()
}
