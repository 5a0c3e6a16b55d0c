package replog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startDeferredCopy moves the third copy of a log on a saturated link to a node that has no other role in the task.
func startDeferredCopy(t *testing.T) (c *cluster, owner *testOwner, former, newcomer string) {
	c, owner = startLog(t, 8, 0)
	replicas := owner.listReplicas()
	owner.startChangeTo(replicas[1])
	owner.commitEntries(20, 100)
	c.ReportsSaturation = true
	c.RunFor(time.Second)
	former, newcomer = replicas[2], c.listOtherNodes(replicas...)[0]
	log := owner.log
	node, _ := log.service.control.State().Node(newcomer)
	log.openSegment([]*follower{log.findFollower(replicas[1]), log.addFollower(node.Member)})
	log.scheduleAdvance()
	c.RunFor(5 * time.Second)
	require.Contains(t, owner.listReplicas(), newcomer)
	require.Zero(t, c.countEntries(newcomer))
	require.EqualValues(t, 20, c.countEntries(former))
	return c, owner, former, newcomer
}

func TestTrimReplacesAPlannedCopyOnASaturatedLink(t *testing.T) {
	t.Parallel()
	c, owner, _, newcomer := startDeferredCopy(t)
	owner.commitEntries(1, 100)
	owner.trim(21)
	owner.waitUntilRepaired(2 * time.Second)
	require.EqualValues(t, 1, c.countEntries(newcomer))
}

func TestDeferredCopyStartsWhenItIsNeeded(t *testing.T) {
	t.Parallel()
	for name, endDeferral := range map[string]func(c *cluster, owner *testOwner, former, newcomer string){
		"a replica fails":            func(c *cluster, _ *testOwner, former, _ string) { c.failNodes(former) },
		"the link has headroom":      func(c *cluster, _ *testOwner, _, _ string) { c.ReportsSaturation = false },
		"the newcomer is to succeed": func(_ *cluster, owner *testOwner, _, newcomer string) { owner.startChangeTo(newcomer) },
		"the deferral ends":          func(c *cluster, _ *testOwner, _, _ string) { c.RunFor(maxCopyDeferral - 5*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, owner, former, newcomer := startDeferredCopy(t)
			endDeferral(c, owner, former, newcomer)
			owner.waitUntilRepaired(3 * time.Second)
			require.EqualValues(t, 20, c.countEntries(newcomer))
		})
	}
}
