package replog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// messageCounts holds the number of messages of each kind that other nodes were sent.
type messageCounts struct{ entryWrites, emptyWrites, probes, fences, manifests int }

func (c *cluster) countMessages() *messageCounts {
	counts := &messageCounts{}
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		switch {
		case packet.To == packet.From.Name:
		case message.GetWrite().GetEntries() != nil:
			counts.entryWrites++
		case message.GetWrite() != nil:
			counts.emptyWrites++
		case message.GetProbe() != nil:
			counts.probes++
		case message.GetFenceWitness() != nil:
			counts.fences++
		case message.GetStoreManifest() != nil:
			counts.manifests++
		}
		return true
	})
	return counts
}

// overloadNode makes the named node count as behind until the result is called.
func (c *cluster) overloadNode(name string) (endOverload func()) {
	c.Host(name).ReportedBacklog = time.Second
	return func() { c.Host(name).ReportedBacklog = 0 }
}

func TestRequestsAreNotRepeatedDuringAFade(t *testing.T) {
	t.Parallel()
	const fadeDuration = 3 * time.Second
	c, first := startLog(t, 16, 1)
	c.RunFor(time.Second)
	c.Link.RetransmitFor = 2 * fadeDuration
	c.failNodes("n0")
	counts := c.countMessages()
	c.Isolate("n1")
	second := first.history.startOn("n1", "n2")
	c.RunFor(fadeDuration)
	witnesses := slices.DeleteFunc(slices.Clone(first.history.getRecord().Witnesses.Members), func(member ident.Member) bool { return member.Name == "n1" })
	require.Equal(t, len(witnesses), counts.fences)

	c.Rejoin("n1")
	second.waitUntilCommitted(time.Second)
}

func TestRequestsToSlowWitnessesWaitForTheFailureTimeout(t *testing.T) {
	t.Parallel()
	const failureTimeout = 2 * time.Second
	c, owner := startLog(t, 16, 1)
	c.RunFor(time.Second)
	c.nodes["n0"].env.Network.SetTimeScale(timescale.New(failureTimeout))
	for _, name := range c.listOtherNodes("n0") {
		c.Host(name).SyncDelay = failureTimeout * 3 / 4
	}
	counts := c.countMessages()
	owner.log.publishManifest(owner.log.layout)
	owner.log.scheduleAdvance()
	c.waitUntil(failureTimeout, "the manifest is durable", owner.log.witnesses.isLatestDurable)
	isOwner := func(member ident.Member) bool { return member.Name == "n0" }
	require.Equal(t, len(slices.DeleteFunc(slices.Clone(owner.history.getRecord().Witnesses.Members), isOwner)), counts.manifests)
}

func TestReportedDropRepeatsOnlyTheLostWrites(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 8, 4)
	owners := openAllOn(c, "n0", "n1")
	c.RunFor(2 * time.Second)
	c.Intercept = func(packet sim.Packet) bool { return packet.To != "n1" }
	owners[0].appendEntries(1, 100)
	c.RunFor(time.Millisecond)
	c.Intercept = nil
	for _, owner := range owners[1:] {
		owner.appendEntries(1, 100)
	}
	c.RunFor(time.Millisecond)

	counts := c.countMessages()
	c.nodes["n0"].service.handleReconnect("n1")
	owners[0].waitUntilCommitted(3 * testRound)
	require.Equal(t, 1, counts.entryWrites)
}

func TestFollowerIsReplacedOnlyIfItsStallCostsMoreThanTheCopies(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 8, 1)
	c.RunFor(time.Second)
	replicas, version := owner.listReplicas(), owner.log.segmentVersion
	for range 10 {
		c.Host("n1").SyncDelay = time.Second
		owner.commitEntries(1, 100)
		c.Host("n1").SyncDelay = testSyncDelay
		c.RunFor(3 * time.Second)
	}
	require.Equal(t, version, owner.log.segmentVersion)

	c.Host("n1").SyncDelay = time.Minute
	owner.appendEntries(1, 100)
	owner.waitUntilCommitted(testFollowerTimeout + 2*timescale.BaseTimeout + 5*testRound)
	require.NotContains(t, owner.listReplicas(), replicas[1])
}

func TestFollowerThatKeepsStallingIsTakenBackLessAndLessOften(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 8, 1)
	var returnTimes []time.Duration
	for range 3 {
		c.Isolate("n1")
		owner.commitEntries(1, 100)
		c.Rejoin("n1")
		startTime := c.Now()
		c.RunFor(time.Second)
		owner.log.peers.sendProbe("n1") // As the traffic of other logs would, its answer shows that it is reachable.
		c.waitUntil(2*time.Minute, "the standby follows again", func() bool { return slices.Contains(owner.listReplicas(), "n1") })
		returnTimes = append(returnTimes, c.Now()-startTime)
		owner.waitUntilRepaired(5 * time.Second)
	}
	require.Less(t, returnTimes[0], 2*minExclusionDuration)
	require.Greater(t, returnTimes[2], 3*minExclusionDuration)
}

func TestOverloadedOwnerDefersPlannedChangesButReplacesASilentFollower(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 16, 1)
	c.RunFor(time.Second)
	previous, endOverload := owner.listReplicas(), c.overloadNode("n0")
	standby := c.listOtherNodes(previous...)[0]
	counts := c.countMessages()
	c.apply(controlstate.SetStandby{Task: owner.history.task, Epoch: owner.log.epoch, Standby: standby})
	c.RunFor(observationLifetime / 2)
	require.Equal(t, messageCounts{}, *counts)

	endOverload()
	c.waitUntil(reviewRetryDelay+time.Second, "the standby follows", func() bool { return slices.Contains(owner.listReplicas(), standby) })
	owner.waitUntilRepaired(5 * time.Second)

	c.overloadNode("n0")
	c.Isolate(standby)
	owner.appendEntries(1, 100)
	owner.waitUntilCommitted(testFollowerTimeout + 5*testRound)
	owner.waitUntilRepaired(2 * time.Second)
}

func TestLastingOverloadDoesNotKeepTheStandbyFromFollowing(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 16, 1)
	c.overloadNode("n0")
	standby := c.listOtherNodes(owner.listReplicas()...)[0]
	c.apply(controlstate.SetStandby{Task: owner.history.task, Epoch: owner.log.epoch, Standby: standby})
	c.waitUntil(observationLifetime+2*reviewRetryDelay, "the standby follows", func() bool { return slices.Contains(owner.listReplicas(), standby) })
}

func TestOverloadedOwnerReplacesWitnessesOnceAtMostEightRemain(t *testing.T) {
	t.Parallel()
	for _, isOverloadEnded := range []bool{false, true} {
		c, owner := startLog(t, 24, 1)
		c.RunFor(time.Second)
		previous, endOverload := owner.history.getRecord().Witnesses, c.overloadNode("n0")
		victims := slices.DeleteFunc(slices.Clone(previous.Members), func(member ident.Member) bool { return slices.Contains(owner.listReplicas(), member.Name) })
		c.failNodes(victims[0].Name, victims[1].Name)
		c.RunFor(2 * maxWitnessChangeDelay)
		require.Equal(t, previous, owner.history.getRecord().Witnesses)

		if isOverloadEnded {
			endOverload()
		} else {
			c.failNodes(victims[2].Name)
		}
		c.RunFor(2 * time.Second)
		require.NotContains(t, owner.history.getRecord().Witnesses.Members, victims[0])
	}
}

func TestOverloadedNodeClaimsOnlyAtAVerdict(t *testing.T) {
	t.Parallel()
	c, owner, spare := startWithClaims(t)
	c.overloadNode("n1")
	counts := c.countMessages()
	owner.history.claimOn("n1", spare, false)
	c.RunFor(time.Second)
	require.Zero(t, counts.fences)

	c.Host("n0").Crash()
	owner.history.claimOn("n1", spare, true)
	c.RunFor(4 * testRound)
	require.Equal(t, "open", c.nodes["n1"].service.logs[owner.history.task].Status().Phase)
}

func TestDeletedPipelinesShareConsensusReads(t *testing.T) {
	t.Parallel()
	const nodeCount, pipelineCount = 5, 60
	c := newCluster(t, 1, nodeCount, 1)
	for index := range ident.PipelineID(pipelineCount) {
		id := testPipeline + 1 + index
		stages := []*furrowv1.StageSpec{{Name: "stage", Handler: "identity", Parallelism: 1}}
		c.apply(controlstate.CreatePipeline{ID: id, Spec: &furrowv1.PipelineSpec{Name: fmt.Sprint("deleted", index), Stages: stages}})
		for _, node := range c.nodes {
			node.service.server.witnesses.Fence(ident.NewTaskID(id, 0, 0), 1, 0)
		}
		c.apply(controlstate.DeletePipeline{ID: id})
		c.RunFor(time.Second)
	}
	c.RunFor(fullSweepInterval + sweepInterval)
	for _, node := range c.nodes {
		require.Empty(t, node.service.server.witnesses.ListTasks())
	}
	require.LessOrEqual(t, c.authority.ReadCount, 5*nodeCount)
}

func TestTakeoversPrecedeRepairsAfterAMassFailure(t *testing.T) {
	t.Parallel()
	measureRepairDelay := func(entryCount, lostFollowerCount, otherLossCount int) time.Duration {
		c, owner := startLog(t, 24, 5)
		owner.commitEntries(entryCount, 8<<10)
		c.RunFor(time.Second)
		replicas := owner.listReplicas()
		bystanders := slices.DeleteFunc(c.listOtherNodes(replicas...), func(name string) bool {
			return slices.Contains(owner.history.getRecord().Witnesses.Members, c.nodes[name].env.Self)
		})
		startTime := c.Now()
		c.failNodes(slices.Concat(replicas[1:1+lostFollowerCount], bystanders[:otherLossCount])...)
		c.RunFor(testRound)
		owner.waitUntilRepaired(3 * time.Second)
		return c.Now() - startTime
	}
	usualDelay := measureRepairDelay(10, 1, 0)
	require.Greater(t, measureRepairDelay(10, 1, minMassFailureCount), usualDelay+timescale.BaseTimeout)
	require.Less(t, measureRepairDelay(10, 2, minMassFailureCount), usualDelay+2*testRound, "the last copy is repaired at once")
	emptyLogDelay := measureRepairDelay(0, 1, 0)
	require.Less(t, measureRepairDelay(0, 2, minMassFailureCount), emptyLogDelay+testRound, "the last copy of an empty log is repaired at once")
	require.Less(t, measureRepairDelay(0, 1, minMassFailureCount), emptyLogDelay+testRound, "a repair is paced, not deferred")
}

func TestWritesOfOneFsyncShareOneReply(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 8, 1)
	c.RunFor(time.Second)
	c.Host("n1").SyncDelay = 100 * time.Millisecond
	replyCount := 0
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		if packet.From.Name == "n1" && message.GetWriteReply() != nil {
			replyCount++
		}
		return true
	})
	for range 10 {
		owner.appendEntries(1, 100)
		c.RunFor(time.Millisecond)
	}
	owner.waitUntilCommitted(time.Second)
	require.Equal(t, 2, replyCount, "the first write has an fsync of its own")
}

func TestOverloadedNodeExpectsATakeoverOnlyAtAVerdict(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 8, 1)
	standby, task := c.nodes["n1"].service, owner.history.task
	require.True(t, standby.ExpectsTakeover(task, detector.Suspected))

	endOverload := c.overloadNode("n1")
	require.False(t, standby.ExpectsTakeover(task, detector.Suspected))
	require.True(t, standby.ExpectsTakeover(task, detector.Failed))
	endOverload()
	c.RunFor(time.Second)
	require.True(t, standby.ExpectsTakeover(task, detector.Suspected))

	owner.commitEntries(flowcontrol.NodeWindowBytes/MaxEntryBytes+1, MaxEntryBytes)
	forwarder := c.nodes[owner.listReplicas()[2]].service
	require.False(t, forwarder.ExpectsTakeover(task, detector.Suspected), "the owner's link is full")
}

type inflatedNetwork struct{ platform.Network }

func (inflatedNetwork) RoundTripTime(string) time.Duration { return 10 * time.Second }

func TestInflatedRoundTripTimeDoesNotPostponeRetries(t *testing.T) {
	t.Parallel()
	env := newCluster(t, 1, 1, 1).nodes["n0"].env
	env.Network = inflatedNetwork{env.Network}
	require.Equal(t, 5*timescale.BaseTimeout, computeRetryDelay(env, 1))
}

func TestWitnessChangeFollowsAFallOfTheTimeScale(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 24, 1)
	c.RunFor(time.Second)
	previous, network := owner.history.getRecord().Witnesses, c.nodes["n0"].env.Network
	network.SetTimeScale(timescale.New(timescale.MaxTimeout))
	victims := slices.DeleteFunc(slices.Clone(previous.Members), func(member ident.Member) bool { return slices.Contains(owner.listReplicas(), member.Name) })
	c.failNodes(victims[0].Name, victims[1].Name)
	c.RunFor(2 * maxWitnessChangeDelay)
	require.Equal(t, previous, owner.history.getRecord().Witnesses)

	network.SetTimeScale(timescale.Scale{})
	c.RunFor(reviewRetryDelay + time.Second)
	require.NotContains(t, owner.history.getRecord().Witnesses.Members, victims[0])
}

func TestRetriesAndDamageReportsFollowAFallOfTheTimeScale(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 8, 1)
	c.RunFor(time.Second)
	network := c.nodes["n0"].env.Network
	network.SetTimeScale(timescale.New(timescale.MaxTimeout))
	c.interceptMessages(func(_ sim.Packet, message *replogpb.Message) bool { return message.GetStoreManifestReply() == nil })
	owner.log.publishManifest(owner.log.layout)
	owner.log.scheduleAdvance()
	c.waitUntil(time.Minute, "the delay is the longest", func() bool { return owner.log.witnesses.current.request.attemptCount > overdueAttemptCount+1 })
	owner.log.noteDamageReport("n1", &replogpb.Read{EntryEpoch: owner.log.epoch, FirstIndex: 1, LastIndex: 1})
	c.RunFor(time.Second)

	c.Intercept = nil
	network.SetTimeScale(timescale.Scale{})
	c.waitUntil(2*maxTransferAllowance, "the manifest is durable", owner.log.witnesses.isLatestDurable)
	c.waitUntil(2*maxTransferAllowance, "the damage report expires", func() bool { return !owner.log.hasDamagedReplica() })
}
