package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

const testTask = ident.TaskID(9)

func startHost(world *sim.World) *sim.Host {
	host := world.AddHost("n0", func(platform.Env) {})
	host.Start()
	return host
}

func loadReplica(host *sim.Host) *Replica { return Load(host.Env().Store).GetOrCreate(testTask) }

func TestReleaseNeedsNewerEvidenceAndKeepsFenceEpoch(t *testing.T) {
	host := startHost(sim.NewWorld(1))
	stored := loadReplica(host)
	require.True(t, stored.Fence(2))
	stored.Accept(manifest.Version{Epoch: 2, Counter: 5})
	stored.Put(2, 1, []byte("entry"))

	stored = loadReplica(host)
	stored.Release(manifest.Version{Epoch: 2, Counter: 5})
	require.NotEmpty(t, stored.Holdings().Extents)
	stored.Release(manifest.Version{Epoch: 2, Counter: 6})

	stored = loadReplica(host)
	require.Empty(t, stored.Holdings().Extents)
	require.True(t, stored.IsFenced(1))
	require.False(t, stored.Fence(1))
}

func TestCrashDuringTrimNeverShortensTheLog(t *testing.T) {
	for seed := range uint64(20) {
		world := sim.NewWorld(seed)
		host := startHost(world)
		stored := loadReplica(host)
		stored.Put(1, 1, []byte("entry"))
		host.Env().Store.Sync(func() {})
		world.RunFor(time.Second)
		stored.Trim(2)
		host.Crash()
		host.Start()
		holdings := loadReplica(host).Holdings()
		require.NotEqual(t, holdings.Extents.Contains(1, 1), holdings.CommitIndex == 1)
	}
}

func TestCommitIndexOfLaterEpochDoesNotExtendKnownManifest(t *testing.T) {
	stored := loadReplica(startHost(sim.NewWorld(1)))
	stored.NoteManifest(&manifest.Manifest{Version: manifest.Version{Epoch: 1}, CommitIndex: 3, Runs: []manifest.Run{{FirstIndex: 1, Epoch: 1}}})
	stored.NoteCommit(2, 8)
	_, commitIndex := stored.KnownManifest()
	require.EqualValues(t, 3, commitIndex)
}

func TestByteCountIsExactForEntriesOfEqualSize(t *testing.T) {
	data := make([]byte, blockBytes/4)
	rapid.Check(t, func(t *rapid.T) {
		stored := loadReplica(startHost(sim.NewWorld(1)))
		for range rapid.IntRange(1, 100).Draw(t, "stepCount") {
			firstIndex := stored.Holdings().FirstIndex
			stored.Put(rapid.Uint64Range(1, 2).Draw(t, "epoch"), firstIndex+rapid.Uint64Range(0, 12).Draw(t, "offset"), data)
			stored.Trim(firstIndex + rapid.SampledFrom([]uint64{0, 0, 0, 0, 1, 3}).Draw(t, "trimCount"))
			var entryCount uint64
			for _, extent := range stored.Holdings().Extents {
				entryCount += extent.Last - extent.First + 1
			}
			require.EqualValues(t, entryCount*uint64(len(data)), stored.ByteCount())
		}
	})
}

func TestFailoverGetsNoCommitIndexOfAHigherBallot(t *testing.T) {
	stored := loadReplica(startHost(sim.NewWorld(1)))
	stored.Accept(manifest.Version{Epoch: 103, Counter: 1})
	stored.NoteCommit(101, 7)
	require.Zero(t, stored.ReportToFailover(102).CommitIndex)
	require.EqualValues(t, 7, stored.ReportToFailover(104).CommitIndex)
}
