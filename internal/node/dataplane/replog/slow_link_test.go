package replog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/sim"
)

const slowEntryCount = 4

// runOnSlowLinks runs test at rates at which one entry of MaxEntryBytes takes 4 s and 8 s. test slows the link with its last
// argument, and returns how many copies of slowEntryCount such entries must then cross it.
func runOnSlowLinks(t *testing.T, test func(c *cluster, owner *testOwner, slowLink func()) (copyCount int64)) {
	for _, bytesPerSecond := range []int64{64 << 10, 32 << 10} {
		c, owner := startLog(t, 7, 1)
		c.RunFor(5 * time.Second)
		var initialBytes int64
		copyCount := test(c, owner, func() {
			c.Link, initialBytes = sim.Link{Delay: testRoundTrip / 2, BytesPerSecond: bytesPerSecond, HasTransport: true}, c.Traffic().ByteCount
		})
		require.Less(t, c.Traffic().ByteCount-initialBytes, copyCount*slowEntryCount*MaxEntryBytes*3/2, "bytesPerSecond=%d", bytesPerSecond)
	}
}

func TestSlowWritesKeepTheirFollowers(t *testing.T) {
	t.Parallel()
	runOnSlowLinks(t, func(_ *cluster, owner *testOwner, slowLink func()) int64 {
		version := owner.log.segmentVersion
		slowLink()
		owner.appendEntries(slowEntryCount, MaxEntryBytes)
		owner.waitUntilCommitted(10 * time.Minute)
		require.Equal(t, version, owner.log.segmentVersion)
		return followerCount
	})
}

func TestSlowRepairIsNotRepeated(t *testing.T) {
	t.Parallel()
	runOnSlowLinks(t, func(c *cluster, owner *testOwner, slowLink func()) int64 {
		owner.commitEntries(slowEntryCount, MaxEntryBytes)
		slowLink()
		c.failNodes(owner.listReplicas()[2])
		c.RunFor(time.Second)
		owner.waitUntilRepaired(10 * time.Minute)
		return 1
	})
}

func TestSlowFetchKeepsItsSource(t *testing.T) {
	t.Parallel()
	runOnSlowLinks(t, func(c *cluster, first *testOwner, slowLink func()) int64 {
		first.commitEntries(slowEntryCount, MaxEntryBytes)
		c.RunFor(time.Second)
		replicas := first.listReplicas()
		slowLink()
		c.failNodes(replicas[0])
		first.history.startOn(c.listOtherNodes(replicas...)[0], replicas[1]).waitUntilRepaired(10 * time.Minute)
		return 1
	})
}
