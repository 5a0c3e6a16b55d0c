package replog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

func TestOnlyFrequentEntriesWaitForAnFsync(t *testing.T) {
	t.Parallel()
	const interval, entryCount = 5 * time.Millisecond, 400
	c, owner := startLog(t, 3, 0)
	for _, name := range []string{"n0", "n1", "n2"} {
		c.Host(name).SyncDelay = time.Millisecond
	}
	measureCommitTime := func() (elapsed time.Duration) {
		owner.appendEntries(1, 100)
		for ; owner.commitIndex < owner.log.lastIndex; elapsed += time.Millisecond {
			c.RunFor(time.Millisecond)
		}
		return elapsed
	}
	appendSteadily := func() {
		for range entryCount {
			owner.appendEntries(1, 100)
			c.RunFor(interval)
		}
	}
	owner.commitEntries(10, 4096) // These end the recovery.
	c.RunFor(5 * time.Second)
	sparseTime := measureCommitTime()
	require.LessOrEqual(t, sparseTime, testRoundTrip+3*time.Millisecond)

	appendSteadily()
	ownerCount, followerCount := c.Host("n0").SyncCount, c.Host("n1").SyncCount
	appendSteadily()
	require.Less(t, c.Host("n0").SyncCount-ownerCount, entryCount/4)
	require.Less(t, c.Host("n1").SyncCount-followerCount, entryCount*2/3)
	require.LessOrEqual(t, measureCommitTime(), sparseTime+maxFollowerSyncDelay)
}

func TestRecoveriesAndRepairsDoNotWaitForAnFsync(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 3, 0)
	owner.commitEntries(10, 4096)
	pacer := &c.nodes["n0"].service.server.pacer
	pacer.recentPercent.Add(1e6, pacer.env.Clock.Now())
	ordinary := uint32(platform.ClassData)
	require.Positive(t, pacer.chooseFollowerDelay("n1", ident.PriorityNormal, &replogpb.Write{Class: ordinary}))
	for _, write := range []*replogpb.Write{
		{Class: uint32(platform.ClassUrgent)},
		{Class: uint32(platform.ClassBulk)},
		{Class: ordinary, IsPreparation: true},
		{Class: ordinary, Manifest: &replogpb.Manifest{}},
	} {
		require.Zero(t, pacer.chooseFollowerDelay("n1", ident.PriorityNormal, write))
	}

	owner.log.followers[0].urgentBytes, owner.log.followers[1].urgentBytes = 0, 0
	require.Positive(t, owner.log.chooseSyncDelay())
	owner.log.followers[1].urgentBytes = recoveryUrgentBytes
	require.Zero(t, owner.log.chooseSyncDelay())
}

func TestNeitherAHighRateNorAShortRoundTripWaitsForAnFsync(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 3, 0)
	for _, name := range []string{"n0", "n1"} {
		pacer := &c.nodes[name].service.server.pacer
		admitDelay := func(delay time.Duration) time.Duration {
			pacer.recentPercent.Add(1e6, pacer.env.Clock.Now())
			return pacer.admitDelay(delay)
		}
		c.RunFor(2 * time.Second)
		owner.commitEntries(10, 4096)
		require.Equal(t, minSyncDelay, admitDelay(minSyncDelay), name)
		require.Zero(t, admitDelay(minSyncDelay/2), name)
		owner.commitEntries(4*maxPacedBytesPerSecond/(64<<10), 64<<10)
		require.Zero(t, admitDelay(minSyncDelay), name)
	}
}
