package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform/sim"
)

func TestRetriesOfAWholeFleetDoNotOverloadTheTree(t *testing.T) { executeRequestBurst(t, false) }

func TestBurstOfRequestsExecutesOnCongestedLinks(t *testing.T) { executeRequestBurst(t, true) }

func executeRequestBurst(t *testing.T, hasTransport bool) {
	c := startCluster(t, 1, 100, 5)
	c.Link.BytesPerSecond, c.Link.HasTransport = 128<<10, hasTransport
	var operations []controlstate.Operation
	for index := range 50 {
		operations = append(operations, controlstate.SetLoad{Task: ident.NewTaskID(1<<40, 0, index), Epoch: 1, KiBPerSecond: 100})
	}
	finishedCount := 0
	var proposeUntilExecuted func(*Service, time.Duration)
	proposeUntilExecuted = func(service *Service, timeout time.Duration) {
		service.Propose(0, operations, timeout, func(_ []error, err error) {
			if err != nil {
				proposeUntilExecuted(service, 30*time.Second)
			} else {
				finishedCount++
			}
		})
	}
	startTime := c.Now()
	for _, service := range c.listRunning() {
		proposeUntilExecuted(service, 3*time.Second)
	}
	c.waitUntil(time.Minute, "every request has executed", func() bool { return finishedCount == len(c.listRunning()) })
	c.waitForConvergence()
	t.Log("duration:", c.Now()-startTime)
	require.NoError(t, c.submit("n99", 1, newCreation(1)).err)
}

func TestResendsStayWithAVoterThatHasTheRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 6, 5)
	forwardCounts := map[string]int{}
	c.interceptControl(func(packet sim.Packet, envelope *controlpb.Envelope) bool {
		if envelope.GetForward() != nil {
			forwardCounts[packet.To]++
		}
		return true
	})
	for _, name := range nameNodes(0, 5) {
		c.Host(name).SyncDelay = 4 * time.Second
	}
	c.services["n5"].Propose(0, []controlstate.Operation{newCreation(1)}, 30*time.Second, nil)
	c.RunFor(3 * time.Second)
	voter := c.services["n5"].requester.calls[0].voter
	require.Equal(t, map[string]int{voter: 3}, forwardCounts)

	c.partitionNodes(voter, "n5")
	c.waitUntil(10*time.Second, "a resend to another voter", func() bool { return c.services["n5"].requester.calls[0].voter != voter })
}

func TestSubmissionPrecedesQueuedLoadReports(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3)
	reportCount := 0
	for range 100 {
		operations := slices.Repeat([]controlstate.Operation{controlstate.SetLoad{Task: ident.NewTaskID(9, 0, 0)}}, 200)
		c.services["n0"].Propose(0, operations, time.Minute, func([]error, error) { reportCount++ })
	}
	c.requireSuccess(c.submit("n0", 1, newCreation(1)))
	require.Less(t, reportCount, 50)
}

func TestResendsOfALongProposalBackOff(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3)
	forwardCount := 0
	c.interceptControl(func(_ sim.Packet, envelope *controlpb.Envelope) bool {
		if envelope.GetForward() != nil {
			forwardCount++
		}
		return envelope.GetForward() == nil
	})
	c.services["n3"].Propose(0, []controlstate.Operation{newCreation(1)}, 30*time.Second, nil)
	c.RunFor(time.Minute)
	require.InDelta(t, 8, forwardCount, 2)

	usualCount := forwardCount
	c.services["n3"].Propose(0, []controlstate.Operation{newCreation(1)}, 30*time.Second, nil)
	for range 600 {
		c.RunFor(100 * time.Millisecond)
		c.services["n3"].requester.handleReconnect("n0")
	}
	require.LessOrEqual(t, forwardCount, 2*usualCount+1)
}

func TestBackoffEndsWithAnOutage(t *testing.T) {
	t.Parallel()
	for outage := 8 * time.Second; outage <= 12*time.Second; outage += time.Second {
		c := startCluster(t, 1, 8, 5)
		c.RunFor(2 * time.Second)
		c.Isolate("n7")
		c.services["n7"].Propose(0, []controlstate.Operation{newCreation(1)}, 30*time.Second, nil)
		c.RunFor(outage)
		c.Heal()
		c.waitUntil(time.Second, "the proposal has executed", func() bool { return c.hasPipeline("n0", 1) })
	}
}

func TestLearnerCatchesUpWhenItsOverloadEnds(t *testing.T) {
	t.Parallel()
	// The durations end the overload during a tick, during the wait for entries in transit, and during a Fetch.
	for duration := 3 * time.Second; duration <= 40*time.Second; duration += 3 * time.Second {
		c := startCluster(t, 1, 4, 3)
		network := c.services["n3"].peerFilter.Network.(*addressedNetwork)
		network.addedInboxDelay = 2 * time.Second
		c.interceptControl(func(_ sim.Packet, envelope *controlpb.Envelope) bool { return envelope.GetEntries() == nil })
		c.mustPropose("n0", newCreation(1))
		c.RunFor(duration)
		require.False(t, c.hasPipeline("n3", 1))

		network.addedInboxDelay, c.Intercept = 0, nil
		c.waitUntil(1500*time.Millisecond, "catch-up after an overload of "+duration.String(), func() bool { return c.hasPipeline("n3", 1) })
	}
}
