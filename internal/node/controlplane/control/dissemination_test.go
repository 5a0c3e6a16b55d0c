package control

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

func TestTreeReachesFleetWithBoundedFanout(t *testing.T) {
	t.Parallel()
	const nodeCount = 200
	c := startCluster(t, 1, nodeCount, 5)
	c.RunFor(5 * time.Second)
	before := c.Traffic()
	c.RunFor(10 * time.Second)
	idleMessageRate := float64(c.Traffic().MessageCount-before.MessageCount) / nodeCount / 10
	t.Logf("idle, per node: %.1f messages/s, %d bytes/s", idleMessageRate, (c.Traffic().ByteCount-before.ByteCount)/nodeCount/10)
	require.Less(t, idleMessageRate, 6.0)

	sendCounts := map[string]int{}
	c.interceptControl(func(packet sim.Packet, envelope *controlpb.Envelope) bool {
		if envelope.GetEntries() != nil {
			sendCounts[packet.From.Name]++
		}
		return true
	})
	isKnownEverywhere := func(id ident.PipelineID) func() bool {
		return func() bool {
			return !slices.ContainsFunc(c.listRunning(), func(service *Service) bool { return !c.hasPipeline(service.env.Self.Name, id) })
		}
	}
	c.mustPropose("n0", newCreation(1))
	c.waitUntil(100*time.Millisecond, "dissemination", isKnownEverywhere(1))
	largestFanout := slices.Max(slices.Collect(maps.Values(sendCounts)))
	t.Log("largest fanout:", largestFanout)
	require.LessOrEqual(t, largestFanout, 3*fanout)

	for _, name := range slices.Sorted(maps.Keys(sendCounts)) {
		if !c.services[name].IsVoter() {
			c.crashNodes(name)
		}
	}
	c.mustPropose("n0", newCreation(2))
	c.waitUntil(1500*time.Millisecond, "dissemination after the loss of all inner learners", isKnownEverywhere(2))
}

func TestAssignmentReachesOwnerWithoutTree(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5, 3)
	c.mustPropose("n4", newCreation(1))
	pushCount := 0
	c.interceptControl(func(_ sim.Packet, envelope *controlpb.Envelope) bool {
		if envelope.GetPush() != nil {
			pushCount++
			return pushCount > 1
		}
		return envelope.GetEntries() == nil
	})
	owner, id := c.services["n4"], ident.NewTaskID(1, 0, 0)
	var changedTasks []ident.TaskID
	owner.Watch(func(change controlstate.Change) { changedTasks = append(changedTasks, change.Tasks...) })
	c.mustPropose("n0", controlstate.Assign{Task: id, Owner: owner.env.Self})
	c.waitUntil(110*time.Millisecond, "the second push", func() bool { return len(owner.state.TasksOwnedBy("n4")) == 1 })
	require.Equal(t, []ident.TaskID{id}, changedTasks)
	c.RunFor(5 * time.Second)
	require.Equal(t, 2, pushCount)

	c.Intercept = nil
	c.waitForConvergence()
}

func TestLearnerCatchesUpByEntriesOrChunkedSnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3)
	chunkOffsets := map[uint64]bool{}
	c.interceptControl(func(_ sim.Packet, envelope *controlpb.Envelope) bool {
		if chunk := envelope.GetChunk(); chunk != nil {
			chunkOffsets[chunk.GetOffset()] = true
		}
		return c.Random.IntN(10) > 0
	})
	missPipelines := func(from, to ident.PipelineID) {
		c.Isolate("n3")
		for id := from; id < to; id++ {
			c.mustPropose("n0", c.newLargeCreation(id, 50<<10))
		}
		c.setVoters("n2", "n1", "n0")
		c.Heal()
		c.waitForConvergence()
	}
	missPipelines(1, 4)
	require.Empty(t, chunkOffsets, "retained entries continue across a barrier")
	missPipelines(4, 30)
	require.Greater(t, len(chunkOffsets), 10)
}

// congestedNetwork always has a byte queued.
type congestedNetwork struct{ platform.Network }

func (congestedNetwork) QueuedBytes(string) int { return 1 }

func TestRepeatedFetchWaitsForQueuedAnswer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 1)
	publisher := c.services["n0"].publisher
	fetch := &controlpb.Fetch{Position: publisher.view.Position().Encode()}
	c.mustPropose("n0", c.newLargeCreation(1, 200<<10))
	c.RunFor(5 * time.Second)
	publisher.env.Network = congestedNetwork{publisher.env.Network}
	answerCount := 0
	c.interceptControl(func(_ sim.Packet, envelope *controlpb.Envelope) bool {
		if envelope.GetEntries() != nil {
			answerCount++
		}
		return true
	})
	for range 10 {
		publisher.children["n1"].startPosition = publisher.view.Position() // No broadcast has the missing entries.
		publisher.handleFetch("n1", fetch)
		c.RunFor(minReplyTimeout)
	}
	require.Equal(t, 2, answerCount)
}

func TestChildWithoutProgressIsAnsweredDespiteAQueue(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2, 1)
	publisher := c.services["n0"].publisher
	publisher.env.Network = congestedNetwork{publisher.env.Network}
	c.interceptControl(func(_ sim.Packet, envelope *controlpb.Envelope) bool { return envelope.GetEntries() == nil })
	c.mustPropose("n0", newCreation(1))
	c.RunFor(time.Second)
	c.Intercept = nil
	c.RunFor(maxStreamWait / 2)
	require.False(t, c.hasPipeline("n1", 1))
	c.waitUntil(maxStreamWait, "the child has the lost entry", func() bool { return c.hasPipeline("n1", 1) })
}

func TestDroppedBroadcastIsRepeatedDespiteAQueue(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2, 1)
	publisher := c.services["n0"].publisher
	publisher.env.Network = congestedNetwork{publisher.env.Network}
	c.Isolate("n1")
	c.mustPropose("n0", newCreation(1))
	c.RunFor(time.Second)
	c.Heal()
	c.waitUntil(maxStreamWait/3, "the child has the dropped entry", func() bool { return c.hasPipeline("n1", 1) })
}

func TestLoadReportsShareBroadcasts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3)
	c.RunFor(2 * time.Second)
	messageCount, entryCount := 0, 0
	c.interceptControl(func(packet sim.Packet, envelope *controlpb.Envelope) bool {
		if entries := envelope.GetEntries(); entries != nil && packet.To == "n3" {
			messageCount++
			entryCount += len(entries.Entries)
		}
		return true
	})
	const reportCount, reportsPerInterval = 45, 10
	for range reportCount {
		c.services["n0"].Propose(0, []controlstate.Operation{controlstate.SetLoad{Task: ident.NewTaskID(9, 0, 0)}}, time.Second, nil)
		c.RunFor(minBroadcastInterval / reportsPerInterval)
	}
	require.LessOrEqual(t, messageCount, 1+reportCount/reportsPerInterval)
	c.RunFor(minBroadcastInterval)
	require.Equal(t, reportCount, entryCount)

	c.mustPropose("n0", newCreation(1))
	c.waitUntil(50*time.Millisecond, "an urgent entry has arrived", func() bool { return c.hasPipeline("n3", 1) })
}

func TestFetchIsAnsweredOnceAt500Kilobits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3)
	c.Isolate("n3")
	const byteCount = 400 << 10
	c.mustPropose("n0", c.newLargeCreation(1, byteCount/2))
	c.mustPropose("n0", c.newLargeCreation(2, byteCount/2))
	c.RunFor(10 * time.Second)
	c.Link.BytesPerSecond, c.Link.HasTransport = 500_000/8, true
	sentBytes := 0
	c.interceptControl(func(_ sim.Packet, envelope *controlpb.Envelope) bool {
		sentBytes += envelope.GetEntries().SizeVT()
		return true
	})
	c.Heal()
	c.waitForConvergence()
	require.Less(t, sentBytes, byteCount*3/2)
}

func TestFirstAssignmentIsPushedWithThatOfItsConsumer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5, 3)
	c.mustPropose("n4", newCreation(1))
	c.interceptControl(func(_ sim.Packet, envelope *controlpb.Envelope) bool { return envelope.GetEntries() == nil })
	owner, consumer := c.services["n4"], ident.NewTaskID(1, 1, 0)
	c.mustPropose("n0", controlstate.Assign{Task: ident.NewTaskID(1, 0, 0), Owner: owner.env.Self}, controlstate.Assign{Task: consumer, Owner: c.services["n3"].env.Self})
	c.waitUntil(time.Second, "the push", func() bool { return len(owner.state.TasksOwnedBy("n4")) == 1 })
	require.Len(t, owner.state.TasksOwnedBy("n3"), 1)
}

func TestBurstOfSubmissionsIsBroadcastInFewCompressedMessages(t *testing.T) {
	t.Parallel()
	const submissionCount = 200
	c := startCluster(t, 1, 4, 3)
	var joins []controlstate.Operation
	for _, name := range nameNodes(4, 2000) {
		joins = append(joins, controlstate.Join{Node: controlstate.Node{Member: ident.Member{Name: name}, Status: controlstate.NodeUp}})
	}
	c.mustPropose("n0", joins...)
	c.RunFor(5 * time.Second)
	require.True(t, c.services["n0"].state.HasProtocol4())
	messageCount, sentBytes, entryBytes := 0, 0, 0
	c.interceptControl(func(packet sim.Packet, envelope *controlpb.Envelope) bool {
		if entries := envelope.GetEntries(); entries != nil && packet.To == "n3" {
			messageCount, sentBytes, entryBytes = messageCount+1, sentBytes+len(packet.Payload), entryBytes+entries.SizeVT()
		}
		return true
	})
	for index := range submissionCount {
		creation := newCreation(ident.PipelineID(index + 1))
		creation.Spec.Stages[0].Config = map[string]string{"url": strings.Repeat("mqtt://base/", 20)}
		c.services[fmt.Sprint("n", index%3)].Propose(0, []controlstate.Operation{creation}, requestTimeout, nil)
		c.RunFor(5 * time.Millisecond)
	}
	c.waitUntil(time.Second, "dissemination", func() bool { return len(c.services["n3"].state.Pipelines()) == submissionCount })
	require.Less(t, messageCount, submissionCount/8)
	require.Less(t, sentBytes, entryBytes/2)
}
