package replog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

func (c *cluster) loseQuorum() {
	c.authority.HasQuorum = false
	c.freezeViews(c.listOtherNodes()...)
}

func TestIdleLogReplacesAFollowerWithoutAQuorum(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	c, owner, _ := startWithClaims(t)
	c.RunFor(5 * time.Second)
	c.loseQuorum()
	c.Isolate("n0")
	c.RunFor(5 * time.Second)
	require.True(t, owner.log.Status().IsUnderReplicated)
	require.Equal(t, errcode.InsufficientReplicas, owner.log.Status().Code)
}

func TestOptionalFollowerChangeWaitsForWitnesses(t *testing.T) {
	t.Parallel()
	for name, requestChange := range map[string]func(owner *testOwner, spare string){
		"new standby": func(owner *testOwner, spare string) {
			owner.history.apply(controlstate.SetStandby{Task: owner.history.task, Epoch: owner.history.getRecord().Epoch, Standby: spare})
		},
		"degraded follower": func(owner *testOwner, _ string) {
			node, _ := owner.history.nodes["n0"].control.State().Node("n1")
			node.Status = controlstate.NodeDegraded
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, owner, spare := startWithClaims(t)
			replicas := owner.listReplicas()
			for _, other := range c.listOtherNodes(append([]string{spare}, replicas...)...) {
				c.Isolate(other)
			}
			requestChange(owner, spare)
			for range 10 {
				c.RunFor(time.Second)
				owner.commitEntries(1, 100)
			}
			c.Heal()
			c.waitUntil(10*time.Second, "the followers change", func() bool { return !slices.Equal(replicas, owner.listReplicas()) })
			owner.commitEntries(1, 100)
		})
	}
}

// waitForTakeover returns the next owner when it has opened the log.
func (h *history) waitForTakeover(timeout time.Duration) *testOwner {
	h.t.Helper()
	ownerCount := len(h.owners)
	h.waitUntil(timeout, "a follower takes over", func() bool { return len(h.owners) > ownerCount && h.owners[len(h.owners)-1].isOpen })
	return h.owners[len(h.owners)-1]
}

type slowDetector struct{ Detector }

func (slowDetector) FollowerTimeout() time.Duration { return 5 * time.Second }

func TestTakeoverWithoutAQuorumOutlastsALongFollowerTimeout(t *testing.T) {
	t.Parallel()
	c, first, _ := startWithClaims(t)
	for _, node := range c.nodes {
		node.service.detector = slowDetector{node.service.detector}
	}
	c.loseQuorum()
	c.Host("n0").Crash()
	first.history.waitForTakeover(time.Minute).requireComplete()
}

// startWithBareWitnessMajority returns a log without a quorum, of whose six witnesses the replicas and spareCount others run.
func startWithBareWitnessMajority(t *testing.T, spareCount int) (c *cluster, owner *testOwner, spares []string) {
	c, owner = startLog(t, 6, 10)
	owner = owner.history.reopenWithClaims()
	c.RunFor(5 * time.Second)
	c.loseQuorum()
	others := c.listOtherNodes(owner.listReplicas()...)
	for _, name := range others[spareCount:] {
		c.Host(name).Crash()
	}
	return c, owner, others[:spareCount]
}

func TestRestartedWitnessCompletesABareMajorityWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c, owner, _ := startWithBareWitnessMajority(t, 1)
	c.Host("n1").Crash()
	c.Host("n1").Start()
	owner.appendEntries(1, 100)
	owner.waitUntilCommitted(minAbsenceTimeout + 5*time.Second)
}

func TestRolledBackWitnessDoesNotCompleteABareMajority(t *testing.T) {
	t.Parallel()
	c, owner, _ := startWithBareWitnessMajority(t, 1)
	rollBack := c.copyDisks("n1")
	owner.commitEntries(1, 100)
	c.RunFor(3 * time.Second)
	rollBack()
	c.RunFor(2 * minAbsenceTimeout)
	requireNoCommit(t, owner)
}

func TestRestartedWitnessCompletesTheBareMajorityOfAClaim(t *testing.T) {
	t.Parallel()
	c, first, spares := startWithBareWitnessMajority(t, 2)
	c.Host(spares[0]).Crash()
	c.Host(spares[0]).Start()
	c.Host("n0").Crash()
	second := first.history.waitForTakeover(time.Minute)
	c.RunFor(30 * time.Second)
	second.commitEntries(1, 100)
	second.requireComplete()
}

// commitsAfterRestart reports whether a log with three of five witnesses commits after one of them was off for downtime.
func commitsAfterRestart(t *testing.T, downtime time.Duration) bool {
	c, owner := startLog(t, 6, 10)
	replicas := owner.listReplicas()
	silent := c.listOtherNodes(replicas...)[:2]
	c.preferWitnesses("n0", slices.Concat(replicas, silent)...)
	c.RunFor(5 * time.Second)
	c.loseQuorum()
	c.Isolate(silent[0])
	c.Isolate(silent[1])
	c.RunFor(5 * time.Second)

	c.Host("n1").Crash()
	c.RunFor(downtime)
	c.Host("n1").Start()
	owner.appendEntries(1, 100)
	c.RunFor(2 * minAbsenceTimeout)
	return owner.commitIndex == owner.log.LastIndex()
}

func TestBareMajorityOfAnOddSetCountsAPromptRestart(t *testing.T) {
	t.Parallel()
	require.True(t, commitsAfterRestart(t, time.Second))
}
