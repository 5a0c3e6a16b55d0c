package replog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform/sim"
)

const (
	backlogEntryBytes       = 4 << 10
	testLinkBytesPerSecond  = 2 << 20
	backlogEntriesPerSecond = testLinkBytesPerSecond / backlogEntryBytes
)

// startBacklog returns a log that appends entryCount entries as fast as the uplink of its owner allows.
func startBacklog(t *testing.T, entryCount uint64) (*cluster, *testOwner) {
	c, owner := startLog(t, 5, 1)
	c.Link.BytesPerSecond = testLinkBytesPerSecond
	owner.appendWhileWritable(entryCount, backlogEntryBytes)
	return c, owner
}

// waitForForwardedWrite returns the sender and the receiver of the next write that a follower passes on.
func (c *cluster) waitForForwardedWrite() (forwarder, target string) {
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		if message.GetWrite().GetOwner() != "" {
			forwarder, target = packet.From.Name, packet.To
		}
		return true
	})
	c.waitUntil(5*time.Second, "a write is forwarded", func() bool { return forwarder != "" })
	c.Intercept = nil
	return forwarder, target
}

func TestBacklogCrossesTheUplinkOfTheOwnerOnce(t *testing.T) {
	t.Parallel()
	const entryCount = 4 * backlogEntriesPerSecond
	c, owner := startBacklog(t, entryCount)

	// Two copies of each entry would take 8 s.
	c.waitUntil(5*time.Second, "the backlog is committed", func() bool { return owner.commitIndex == entryCount })
	for _, name := range owner.listReplicas() {
		require.Equal(t, entryCount, c.countEntries(name), name)
	}
}

func TestBurstOfEntriesStaysInTheChainUnderLoss(t *testing.T) {
	t.Parallel()
	const entryCount, entryBytes = 128, 32 << 10
	c, owner := startLog(t, 5, 1)
	c.Link = sim.Link{Delay: testRoundTrip / 2, Loss: 0.01, BytesPerSecond: testLinkBytesPerSecond, HasTransport: true}
	c.RunFor(2 * time.Second)
	directCount := 0
	c.interceptMessages(func(_ sim.Packet, message *replogpb.Message) bool {
		if write := message.GetWrite(); write.GetForwardTo() == nil && write.GetOwner() == "" {
			directCount += len(write.GetEntries().GetData())
		}
		return true
	})
	owner.appendEntries(entryCount, entryBytes)
	owner.waitUntilCommitted(10 * time.Second)
	require.Less(t, directCount, entryCount/10)
}

func TestOwnerWithAnIdleUplinkSendsToBothFollowers(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 5, 1)
	c.Link.BytesPerSecond = testLinkBytesPerSecond
	c.interceptMessages(func(_ sim.Packet, message *replogpb.Message) bool {
		require.Nil(t, message.GetWrite().GetForwardTo())
		return true
	})
	for range 20 {
		owner.commitEntries(10, backlogEntryBytes)
	}
}

func TestWritesLostWithTheForwarderAreSentAgainWithoutATimeout(t *testing.T) {
	t.Parallel()
	c, owner := startBacklog(t, backlogEntriesPerSecond/8)
	forwarder, target := c.waitForForwardedWrite()
	c.failNodes(forwarder)

	owner.waitUntilCommitted(2 * testFollowerTimeout)
	require.Contains(t, owner.listReplicas(), target)
	owner.requireComplete()
}

func TestOwnerStopsForwardingBetweenFollowersThatCannotReachEachOther(t *testing.T) {
	t.Parallel()
	const entryCount = 2 * backlogEntriesPerSecond
	c, owner := startBacklog(t, entryCount)
	replicas := owner.listReplicas()
	forwarder, target := c.waitForForwardedWrite()
	c.Block(forwarder, target)
	c.Block(target, forwarder)

	c.waitUntil(maxTransferAllowance+6*time.Second, "the backlog is committed", func() bool { return owner.commitIndex == entryCount })
	require.Equal(t, replicas, owner.listReplicas())
}

func TestSaturatedFollowersDoNotForward(t *testing.T) {
	t.Parallel()
	c, owner := startBacklog(t, backlogEntriesPerSecond)
	c.waitForForwardedWrite()
	log := owner.log
	log.service.uncommittedBytes = 4 * maxForwarderBytes
	for followerBytes, isForwardingExpected := range map[int64]bool{maxForwarderBytes: true, 2 * maxForwarderBytes: false} {
		for _, f := range log.followers {
			log.peers.get(f.member.Name).uncommittedBytes = followerBytes
		}
		forwarder, _ := log.chooseForwarder()
		require.Equal(t, isForwardingExpected, forwarder != nil, "followers with %d uncommitted bytes", followerBytes)
	}
}

func TestWriteThatTheForwarderLosesIsRepeatedToBothFollowers(t *testing.T) {
	t.Parallel()
	c, owner := startBacklog(t, backlogEntriesPerSecond)
	forwarder, _ := c.waitForForwardedWrite()
	lostIndex := uint64(0)
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		if lostIndex > 0 || packet.To != forwarder || message.GetWrite().GetForwardTo() == nil {
			return true
		}
		lostIndex = message.GetWrite().GetEntries().GetFirstIndex()
		return false
	})
	c.waitUntil(maxTransferAllowance/2, "the lost entry is committed", func() bool { return lostIndex > 0 && owner.commitIndex >= lostIndex })
}

func TestForwardedWriteThatOvertakesAPollShowsNoLoss(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 5, 1)
	log := owner.log
	forwarder, target := log.followers[0], log.followers[1]
	owner.commitEntries(1, backlogEntryBytes)
	owner.appendEntries(4, backlogEntryBytes)
	c.RunFor(testRoundTrip / 4)
	require.NotEmpty(t, target.tail.writes)
	log.sendPoll(target)
	owner.appendEntries(1, backlogEntryBytes)
	log.sendChainedTail(forwarder, target)
	require.NotZero(t, target.lastForwardedIndex)

	// The reply to the forwarded write, which has arrived first.
	holdings := manifest.Holdings{FirstIndex: 1, Extents: slices.Clone(target.held)}
	holdings.Extents.Add(manifest.Extent{Epoch: log.epoch, First: log.lastIndex, Last: log.lastIndex})
	log.handleWriteReply(target.member, &replogpb.WriteReply{Counter: log.counter, Holdings: holdings.Encode()})
	require.True(t, log.allowsForwarding(target))
	owner.waitUntilCommitted(5 * time.Second)
}
