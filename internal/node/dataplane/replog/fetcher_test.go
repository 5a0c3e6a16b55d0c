package replog

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform/sim"
)

const fetchedEntryCount, fetchedEntryBytes = 200, 4 << 10

// openWithoutReplica returns an owner that stores none of the committed entries, which n1 and one other node have.
func openWithoutReplica(t *testing.T) (*cluster, *testOwner) {
	c, previous := startLog(t, 20, 0)
	previous.commitEntries(fetchedEntryCount, fetchedEntryBytes)
	c.RunFor(2 * time.Second)
	others := c.listOtherNodes(previous.listReplicas()...)
	c.failNodes("n0")
	return c, previous.history.openOn(others[0], others[1])
}

// readAll reads the log in calls of 1 MiB, and returns the time that this took.
func (o *testOwner) readAll() time.Duration {
	startTime := o.history.Now()
	for index := uint64(1); index <= o.log.LastIndex(); {
		from := index
		o.startRead(from, 1<<20, func(nextIndex uint64) { index = nextIndex })
		o.history.waitUntil(5*time.Second, "a read completes", func() bool { return index > from })
	}
	return o.history.Now() - startTime
}

// countFetchedBytes returns a map that sums, by source, the entries that are fetched from now on.
func (c *cluster) countFetchedBytes() map[string]int {
	fetchedBytes := map[string]int{}
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		if _, byteCount, _ := measureEntries(message.GetReadReply().GetEntries()); byteCount > 0 {
			fetchedBytes[packet.From.Name] += byteCount
		}
		return true
	})
	return fetchedBytes
}

func TestLargeReadUsesBothReplicasAndOneRoundTrip(t *testing.T) {
	t.Parallel()
	c, owner := openWithoutReplica(t)
	fetchedBytes := c.countFetchedBytes()
	require.Equal(t, testRoundTrip, owner.readAll())
	require.Len(t, fetchedBytes, 2)
}

func TestSlowLinksCarryEachFetchedEntryOnce(t *testing.T) {
	t.Parallel()
	c, owner := openWithoutReplica(t)
	c.Link.BytesPerSecond = 256 << 10
	fetchedBytes := c.countFetchedBytes()
	owner.readAll()
	require.Equal(t, fetchedEntryCount*fetchedEntryBytes, sumValues(fetchedBytes))
}

func TestReadLeavesASilentSourceAfterOneTimeout(t *testing.T) {
	t.Parallel()
	c, owner := openWithoutReplica(t)
	c.Host("n1").Crash()
	c.RunFor(testRound) // Its last replies arrive.
	require.LessOrEqual(t, owner.readAll(), 2*computeReplyTimeout(owner.log.env, "")+testRoundTrip)
}

// The verdict moves the first source behind the live one, and the failed owner is behind that too.
func TestReadAsksTheLiveReplicaAsSoonAsItsSourceFails(t *testing.T) {
	t.Parallel()
	c, owner := openWithoutReplica(t)
	sources := owner.log.listSources(1)
	var askedSources []string
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		if read := message.GetRead(); read != nil && !read.IsBulk {
			askedSources = append(askedSources, packet.To)
		}
		return true
	})
	c.Host(sources[0]).Crash()
	isComplete := false
	owner.startRead(1, fetchedEntryBytes, func(uint64) { isComplete = true })
	c.RunFor(time.Millisecond)
	c.markDown(sources[0])
	c.waitUntil(5*time.Second, "the owner learns of the failure", func() bool { return owner.log.detector.Health(sources[0]) == detector.Failed })
	c.waitUntil(testRoundTrip+time.Millisecond, "the read completes", func() bool { return isComplete })
	require.Equal(t, sources[:2], askedSources)
}

func TestReadIsRepeatedToASourceThatAnswersProbes(t *testing.T) {
	t.Parallel()
	c, owner := openWithoutReplica(t)
	requestCounts := map[string]int{}
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		if read := message.GetRead(); read != nil && !read.IsBulk {
			requestCounts[packet.To]++
		}
		return message.GetReadReply() == nil
	})
	owner.startRead(1, maxFetchBytes, func(uint64) {})
	c.RunFor(maxTransferTime - time.Second)
	require.Equal(t, []int{4}, slices.Collect(maps.Values(requestCounts)))
	c.RunFor(2 * time.Second)
	require.Len(t, requestCounts, 2)
}

func TestSourcesThatShareAFullDownlinkSendEachEntryOnce(t *testing.T) {
	t.Parallel()
	for _, bytesPerSecond := range []int64{128 << 10, 256 << 10, 1 << 20} {
		c, owner := openWithoutReplica(t)
		c.Link.BytesPerSecond, c.Link.HasTransport = bytesPerSecond, true
		fetchedBytes := c.countFetchedBytes()
		owner.readAll()
		require.Equal(t, fetchedEntryCount*fetchedEntryBytes, sumValues(fetchedBytes), "%d bytes per second", bytesPerSecond)
	}
}

func sumValues(counts map[string]int) (total int) {
	for _, count := range counts {
		total += count
	}
	return total
}
