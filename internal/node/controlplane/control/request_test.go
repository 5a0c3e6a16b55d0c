package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform/sim"
)

func TestSubmitIsRefusedWithoutQuorumAndResumesWithIt(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"n0", "n7"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, 8, 5)
			c.partitionNodes("n2", "n3", "n4")
			startTime := c.Now()
			require.Equal(t, errcode.NoQuorum, errcode.Of(c.submit(name, 1, newCreation(1)).err))
			require.Less(t, c.Now()-startTime, 3*time.Second)

			c.RunFor(time.Minute)
			c.Heal()
			c.requireSuccess(c.submit(name, 2, newCreation(2)))
			require.True(t, c.hasPipeline(name, 2))
			c.RunFor(10 * time.Second)
			require.False(t, c.hasPipeline(name, 1))
		})
	}
}

func TestSubmitOnIsolatedLearnerIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3)
	c.Isolate("n3")
	require.Equal(t, errcode.NoQuorum, errcode.Of(c.submit("n3", 1, newCreation(1)).err))
}

func TestOutcomeStaysUnknownUntilResolved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 6, 3)
	c.interceptControl(func(_ sim.Packet, envelope *controlpb.Envelope) bool {
		if envelope.GetForward() != nil {
			c.After(0, func() { c.Isolate("n5") })
		}
		return true
	})
	for range 2 {
		require.Equal(t, errcode.OutcomeUnknown, errcode.Of(c.submit("n5", 7, newCreation(1)).err))
	}
	require.True(t, c.hasPipeline("n0", 1))
	c.Intercept = nil
	c.Heal()
	c.requireSuccess(c.submit("n5", 7, newCreation(1)))
}

func TestRetryReturnsFirstResultsAcrossNodesAndBarriers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 6, 3)
	operations := []controlstate.Operation{controlstate.DeletePipeline{ID: 1}, newCreation(1)}
	attempts := []*outcome{c.startSubmit("n0", 7, operations...), c.startSubmit("n1", 7, operations...), c.submit("n5", 7, operations...)}
	c.mustPropose("n0", controlstate.DeletePipeline{ID: 1})
	c.setVoters("n3", "n4", "n5")
	c.addNode("n6", "n0")
	c.waitForConvergence()
	for _, attempt := range append(attempts, c.submit("n6", 7, operations...)) {
		require.NoError(t, attempt.err)
		require.Equal(t, errcode.NotFound, errcode.Of(attempt.results[0]))
		require.NoError(t, attempt.results[1])
	}
	require.False(t, c.hasPipeline("n6", 1))
}

func TestSubmitNeedsThreeNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2, 1)
	require.Equal(t, errcode.InsufficientReplicas, errcode.Of(c.submit("n1", 1, newCreation(1)).err))
	c.addNode("n2", "n1")
	c.waitForConvergence()
	require.Equal(t, errcode.Unavailable, errcode.Of(c.submit("n1", 1, newCreation(1)).err), "one vote is not enough")
	c.setVoters("n0", "n1", "n2")
	c.requireSuccess(c.submit("n1", 1, newCreation(1)))

	// n2 fails after the admission, and the timeout lets the other two commit without it.
	pending, requester := &outcome{}, c.services["n1"].requester
	c.services["n1"].Submit(2, []controlstate.Operation{newCreation(2)}, 3*requestTimeout, pending.record)
	require.True(t, c.RunUntil(time.Second, func() bool { return len(requester.calls) == 1 && requester.calls[0].phase == phaseProposing }))
	c.crashNodes("n2")
	require.Equal(t, errcode.OutcomeUnknown, errcode.Of(c.waitForOutcome(pending).err), "two copies are not enough")
	require.True(t, c.hasPipeline("n1", 2))
	c.markDown("n0", "n2")
	require.Equal(t, errcode.OutcomeUnknown, errcode.Of(c.submit("n0", 2, newCreation(2)).err))
	require.Equal(t, errcode.InsufficientReplicas, errcode.Of(c.submit("n0", 3, newCreation(3)).err))
	c.startNodes("n2")
	c.waitForConvergence()
	c.requireSuccess(c.submit("n0", 2, newCreation(2)))
}

func TestSubmitIsRefusedByTwoOfThreeVoters(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3)
	c.crashNodes("n2")
	require.Equal(t, errcode.InsufficientReplicas, errcode.Of(c.submit("n1", 1, newCreation(1)).err))
	c.startNodes("n2")
	c.waitForConvergence()
	require.False(t, c.hasPipeline("n1", 1))
	c.requireSuccess(c.submit("n1", 1, newCreation(1)))
}

func TestSubmitWithoutClusterIsRefused(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	c.addNode("n0")
	require.Equal(t, errcode.NoQuorum, errcode.Of(c.submit("n0", 1, newCreation(1)).err))
}

func TestRequestSizeLimit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3)
	c.requireSuccess(c.submit("n3", 1, c.newLargeCreation(1, maxRequestBytes-256)))
	require.Equal(t, errcode.TooLarge, errcode.Of(c.submit("n3", 2, c.newLargeCreation(2, maxRequestBytes)).err))
}

func TestConfirmDeletedDoesNotTrustStaleView(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3)
	confirmDeleted := func() (isDeleted bool) {
		o := &outcome{}
		c.services["n3"].ConfirmDeleted(1, func(answer bool) { isDeleted, o.isDone = answer, true })
		c.waitForOutcome(o)
		return isDeleted
	}
	c.Isolate("n3")
	c.mustPropose("n0", newCreation(1))
	require.False(t, confirmDeleted(), "while isolated")
	c.Heal()
	require.False(t, c.hasPipeline("n3", 1))
	require.False(t, confirmDeleted(), "with a stale view")
	c.mustPropose("n0", controlstate.DeletePipeline{ID: 1})
	require.True(t, confirmDeleted())
}

func TestConcurrentRequestsShareCommands(t *testing.T) {
	t.Parallel()
	const requestCount = 500
	c := startCluster(t, 1, 4, 3)
	instancesBefore := c.services["n0"].group.InstanceCount()
	var outcomes []*outcome
	for id := range ident.PipelineID(requestCount) {
		outcomes = append(outcomes, c.startSubmit("n3", 0, newCreation(id+1)))
		c.RunFor(200 * time.Microsecond)
	}
	for _, o := range outcomes {
		c.requireSuccess(c.waitForOutcome(o))
	}
	require.Less(t, c.services["n0"].group.InstanceCount()-instancesBefore, requestCount/10)
}

func TestBarrierBoundsConsensusLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3)
	voter := c.services["n1"]
	voters, epoch := voter.state.Voters(), voter.state.ConfigEpoch()
	c.mustPropose("n1", newCreation(1))
	for range 3*maxEpochInstances + 100 {
		c.mustPropose("n1", controlstate.ReadPipeline{ID: 1})
		require.Less(t, voter.group.InstanceCount(), maxEpochInstances+20)
	}
	require.Equal(t, voters, voter.state.Voters())
	require.Equal(t, epoch+3, voter.state.ConfigEpoch())
}

func TestVoterWithoutQuorumDropsObsoleteProposals(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3)
	c.Isolate("n0")
	for id := range ident.PipelineID(5) {
		c.services["n0"].Propose(0, []controlstate.Operation{newCreation(id + 1)}, time.Second, nil)
		c.RunFor(5 * time.Second)
	}
	c.Heal()
	c.RunFor(10 * time.Second)
	require.Len(t, c.services["n1"].state.Pipelines(), 1, "only the command that revealed the stall")
}

func TestSubmissionsWithoutAnIDDoNotEvictThoseOfUsers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3)
	c.requireSuccess(c.submit("n0", 1, newCreation(1)))
	c.setVoters("n1", "n0", "n2")
	var last *outcome
	for range controlstate.RetainedRequestCount {
		last = c.startSubmit("n0", 0, controlstate.ReadPipeline{ID: 1})
	}
	c.requireSuccess(c.waitForOutcome(last))
	c.setVoters("n0", "n1", "n2")
	require.True(t, c.services["n0"].state.HasExecuted(1))
}

func TestConcurrentSubmissionsOverlapTheirRoundTrips(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 6, 5)
	var latencies []time.Duration
	for id := range uint64(50) {
		startTime := c.Now()
		c.services["n5"].Submit(id+1, []controlstate.Operation{newCreation(ident.PipelineID(id + 1))}, requestTimeout, func(results []error, err error) {
			c.requireSuccess(&outcome{results: results, err: err})
			latencies = append(latencies, c.Now()-startTime)
		})
		c.RunFor(20 * time.Millisecond)
	}
	c.RunFor(time.Second)
	require.Len(t, latencies, 50)
	// The check, the forward with the confirmations, and the commit take a round trip and an fsync each.
	roundTime := 2*c.Link.Delay + c.Host("n0").SyncDelay
	require.Less(t, latencies[0], 4*roundTime)
	require.Less(t, latencies[49], 3*roundTime)
}

func TestSubmissionOfABurstIsRefusedSoonAfterTheQuorumIsLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 6, 5)
	outcomes := map[time.Duration]*outcome{}
	lossTime := c.Now() + time.Second
	c.After(time.Second, func() { c.crashNodes("n0", "n1", "n2") })
	for id := range uint64(100) {
		outcomes[c.Now()-lossTime] = c.startSubmit("n5", id+1, newCreation(ident.PipelineID(id+1)))
		c.RunFor(20 * time.Millisecond)
	}
	c.RunFor(2 * requestTimeout)
	for delay, result := range outcomes {
		if delay >= 150*time.Millisecond {
			require.Equal(t, errcode.NoQuorum, errcode.Of(result.err), "%v after the loss", delay)
		}
	}
}
