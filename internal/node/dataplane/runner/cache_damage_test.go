package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
)

func TestDamagedCachedInputIsFetchedAgain(t *testing.T) {
	f := startChain(t, 1, "handler: number, standby: true, config: {state_bytes: 2000000}")
	f.publish(40, 4000)
	f.publish(100, 33_000)
	f.requireResults()
	f.World.RunFor(10 * time.Second)
	standby := f.World.Host(f.GetTask(f.middle).Standby)
	standby.Env().Store.Sync(func() {})
	f.World.RunFor(time.Second)
	stream := standby.SyncedDisk().ListStreams(platform.SpaceCache)[0]
	indexes := standby.SyncedDisk().ListIndexes(stream)
	standby.DamageRecord(stream, indexes[len(indexes)/2], time.Hour)

	f.failOver(f.middle)
	f.publish(1, 0)
	f.requireResults()
	require.GreaterOrEqual(t, f.replayCount, len(indexes))
}
