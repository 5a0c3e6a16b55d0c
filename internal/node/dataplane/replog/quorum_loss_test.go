package replog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
)

func (c *cluster) loseQuorum() {
	c.authority.HasQuorum = false
	c.freezeViews(c.listOtherNodes()...)
}

func TestIdleLogReplacesAFollowerWithoutAQuorum(t *testing.T) {
	c, owner, _ := startWithClaims(t)
	c.RunFor(5 * time.Second)
	lost := owner.listReplicas()[2]
	c.loseQuorum()
	c.Host(lost).Crash()
	c.waitUntil(5*time.Second, "the follower is replaced", func() bool { return !slices.Contains(owner.listReplicas(), lost) })
	owner.waitUntilRepaired(5 * time.Second)
	for _, name := range owner.listReplicas() {
		require.EqualValues(t, owner.commitIndex, c.countEntries(name))
	}
}

func TestIdleLogReportsSilentFollowersWithoutAQuorum(t *testing.T) {
	c, owner, _ := startWithClaims(t)
	c.RunFor(5 * time.Second)
	c.loseQuorum()
	c.Isolate("n0")
	c.RunFor(5 * time.Second)
	require.True(t, owner.log.Status().IsUnderReplicated)
	require.Equal(t, errcode.InsufficientReplicas, owner.log.Status().Code)
}
