package replog

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/platform"
)

const smallDiskBytes = 32 << 20

func limitDisks(c *cluster, capacityBytes int64) {
	for _, host := range c.Hosts() {
		host.DiskCapacity = capacityBytes
	}
}

func runWithinCapacity(c *cluster, duration time.Duration) {
	isExceeded := c.RunUntil(duration, func() bool {
		for _, node := range c.nodes {
			if usage := node.env.Store.Usage(); usage.LiveBytes > usage.CapacityBytes {
				return true
			}
		}
		return false
	})
	require.False(c.t, isExceeded)
}

func TestFullDisksBlockLargeLogsAndKeepRoomForCheckpoints(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3, 25)
	limitDisks(c, smallDiskBytes)
	var owners []*testOwner
	for position, h := range c.histories {
		owners = append(owners, h.openOn(c.Hosts()[position%3].Name, ""))
	}
	small, stalled := owners[0], owners[1:]
	for _, owner := range stalled {
		owner.appendWhileWritable(math.MaxUint64, 4096)
	}
	runWithinCapacity(c, 5*time.Second)

	for range 50 {
		require.True(t, small.log.HasCapacity())
		small.commitEntries(10, 4096)
		small.trim(small.commitIndex + 1)
	}
	require.Zero(t, small.pressureCount)

	for _, owner := range stalled {
		require.False(t, owner.log.HasCapacity())
		require.Positive(t, owner.pressureCount)
		require.Equal(t, errcode.Backpressure, owner.log.Status().Code)
	}
	for _, owner := range stalled {
		require.True(t, owner.log.HasCheckpointCapacity())
		owner.commitEntries(1, MaxEntryBytes)
		checkpointIndex := owner.commitIndex
		owner.trim(checkpointIndex)
		runWithinCapacity(c, time.Second)
		require.Greater(t, owner.commitIndex, checkpointIndex)
	}
}

func TestFullFollowerIsReplacedByNodeWithRoom(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 5, 0)
	c.Host("n1").DiskCapacity = 4 << 20
	owner.appendWhileWritable(500, 16<<10)
	c.waitUntil(time.Minute, "the log blocks", func() bool { return owner.log.Status().Code == errcode.Backpressure })
	runWithinCapacity(c, 3*time.Second)
	require.EqualValues(t, 500, owner.commitIndex)

	segment := owner.log.segmentVersion
	c.RunFor(2 * observationLifetime)
	require.Equal(t, segment, owner.log.segmentVersion)
	require.Zero(t, c.countEntries("n1"))
}

func TestLogResumesWhenFileSystemHasSpaceAgain(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"n0", "n1"} {
		t.Run(name, func(t *testing.T) {
			c, owner := startLog(t, 3, 5)
			c.Host(name).DiskCapacity = 0
			owner.appendWhileWritable(1000, 4096)
			c.RunFor(10 * time.Second)
			require.Equal(t, errcode.Backpressure, owner.log.Status().Code)
			require.Equal(t, 5, c.countEntries(name))

			c.Host(name).DiskCapacity = smallDiskBytes
			c.RunFor(2 * time.Second)
			require.EqualValues(t, 1000, owner.commitIndex)
		})
	}
}

func TestIdleOwnerLearnsOfPressureOnFollower(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 3, 0)
	owner.commitEntries(10, 100<<10)
	c.RunFor(10 * time.Second)
	require.Zero(t, owner.pressureCount)
	c.Host("n1").DiskCapacity = 1500 << 10
	c.RunFor(2 * sweepInterval)
	require.Equal(t, 1, owner.pressureCount)
}

func TestLogsOfOneNodeShareASendWindow(t *testing.T) {
	t.Parallel()
	const logCount, entryBytes = 16, 4096
	c := newCluster(t, 1, 3, logCount)
	var owners []*testOwner
	for _, h := range c.histories {
		owners = append(owners, h.openOn("n0", ""))
	}
	var totalBytes int64
	for _, owner := range owners {
		for owner.log.HasCapacity() {
			owner.log.Append(make([]byte, entryBytes))
		}
		require.GreaterOrEqual(t, owner.log.UncommittedBytes(), int64(flowcontrol.GuaranteedWindowBytes))
		totalBytes += owner.log.UncommittedBytes()
	}
	require.Less(t, totalBytes, int64(flowcontrol.NodeWindowBytes+logCount*(flowcontrol.GuaranteedWindowBytes+entryBytes)))
}

func TestRepairLeavesAFullFollowerForAnyDiskOnWhichItFits(t *testing.T) {
	t.Parallel()
	const ballastBytes = 6 << 20
	const fullPercent, targetPercent = 93, 70 // A repair of this size stops at 92.3%, and planned copies at 50%.
	for targetIndex := range 5 {
		c, owner := startLog(t, 8, 0)
		owner.commitEntries(50, 4096)
		replicas := owner.listReplicas()
		others := c.listOtherNodes(replicas...)
		for _, name := range others {
			for index := range uint64(ballastBytes / MaxEntryBytes) {
				c.nodes[name].env.Store.Put(platform.Stream{Space: platform.SpaceCache}, index, make([]byte, MaxEntryBytes))
			}
			c.Host(name).DiskCapacity = ballastBytes * 100 / fullPercent
		}
		c.Host(others[targetIndex]).DiskCapacity = ballastBytes * 100 / targetPercent

		c.failNodes(replicas[1])
		c.RunFor(testRoundTrip)
		owner.waitUntilRepaired(3 * time.Second)
		require.Contains(t, owner.listReplicas(), others[targetIndex])
	}
}

func TestStepLeavesTheReservationOfACheckpointUnlessItsSpareBytesAreFree(t *testing.T) {
	t.Parallel()
	const checkpointBytes = smallDiskBytes / 4
	c, owner := startLog(t, 3, 1)
	limitDisks(c, smallDiskBytes)
	owner.commitEntries(1, 100)
	c.waitUntil(time.Second, "the reservation is granted", func() bool { return owner.log.ReserveSpace(checkpointBytes, 0) })
	for _, stepBytes := range []int64{checkpointBytes / 2, 2 * checkpointBytes} {
		require.False(t, owner.log.ReserveSpace(stepBytes, smallDiskBytes))
		require.GreaterOrEqual(t, owner.log.CountReservedBytes(), int64(checkpointBytes))
	}
	require.Zero(t, owner.log.CountReservedStepBytes())
	require.True(t, owner.log.ReserveSpace(checkpointBytes/2, checkpointBytes))
}
