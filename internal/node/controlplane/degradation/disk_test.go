package degradation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

type fixedUsageStore struct {
	platform.Store
	usage platform.DiskUsage
}

func (s fixedUsageStore) Usage() platform.DiskUsage { return s.usage }

func TestDiskThatOtherProgramsFilledBeforeTheStartLags(t *testing.T) {
	usage := platform.DiskUsage{LiveBytes: 3 << 20, CapacityBytes: 4 << 20, MaxCapacityBytes: 192 << 20}
	require.Equal(t, maxLag, (&TimedStore{Store: fixedUsageStore{usage: usage}}).measureLag())
	usage.MaxCapacityBytes = usage.CapacityBytes
	require.Zero(t, (&TimedStore{Store: fixedUsageStore{usage: usage}}).measureLag(), "only logs have filled the disk")
}

func TestRequestedSyncDelayIsNoLag(t *testing.T) {
	world := sim.NewWorld(1)
	host := world.AddHost("node", func(platform.Env) {})
	host.Start()
	store := NewTimedStore(host.Env())
	syncLate := func() {
		store.Put(platform.Stream{Space: platform.SpaceEntries}, 0, []byte{0})
		store.SyncWithin(time.Second, func() {})
	}
	syncLate()
	for range 20 {
		world.RunFor(100 * time.Millisecond)
		require.Zero(t, store.measureLag())
	}
	require.Equal(t, host.SyncDelay, store.measureSyncDuration())

	host.SyncDelay = 2 * time.Second
	syncLate()
	store.Sync(func() {})
	world.RunFor(time.Second)
	require.Equal(t, time.Second-toleratedSyncTime, store.measureLag(), "the second call ends the delay")
}
