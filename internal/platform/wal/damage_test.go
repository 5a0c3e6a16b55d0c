package wal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/vfs"
)

// scrubFor takes the steps of the scrub's goroutine for duration.
func (h *harness) scrubFor(duration time.Duration) {
	for end := h.world.Now() + duration; h.world.Now() < end; h.world.RunFor(10 * time.Millisecond) {
		if h.syncAll(); len(h.scrubber.toReader) > 0 {
			request := <-h.scrubber.toReader
			isIntact, err := request.verifySegment()
			h.scrubber.finishRequest(request, isIntact, err)
		}
	}
}

func (h *harness) watchEntries() *[]uint64 {
	var reported []uint64
	h.WatchDamage(platform.SpaceEntries, func(_ platform.Stream, index uint64) { reported = append(reported, index) })
	return &reported
}

func (fs *faultyFS) damageRecord(store *harness, stream platform.Stream, index uint64) (path string) {
	source, _ := store.index.find(stream, index)
	fs.files[source.segment.file.path].damageMedium(int64(source.offset)+recordHeaderBytes, []byte("damage"))
	return source.segment.file.path
}

func TestScrubFindsDamageBehindTheCacheAndRemovesItsFile(t *testing.T) {
	disk := newFaultyFS()
	store := writeThreeSegments(t, disk)
	expected, reported := store.readContent(), store.watchEntries()
	original, _ := store.Get(entryStream, 240)
	path := disk.damageRecord(store, entryStream, 240)

	store.scrubFor(minScrubPause + 1500*time.Millisecond)
	require.LessOrEqual(t, store.Stats().ScrubbedBytes, int64(2*scrubBytesPerSecond))
	require.Empty(t, *reported)
	store.scrubFor(1500 * time.Millisecond)
	require.Equal(t, []uint64{240}, *reported)

	store.scrubFor(4 * time.Second)
	require.NoError(t, store.pool.adjustFiles())
	names, _ := disk.List(testDirectory)
	require.NotContains(t, names, filepath.Base(path))

	reopened := openHarness(t, disk)
	reported = reopened.watchEntries()
	reopened.syncAll()
	require.Equal(t, store.Disk(), reopened.Disk())
	require.Equal(t, []uint64{240}, *reported, "the damage must stay known without its file")
	require.EqualValues(t, 1, reopened.Stats().UnrepairedCount)

	reopened.Put(entryStream, 240, original)
	require.Zero(t, reopened.Stats().UnrepairedCount)
	require.Equal(t, expected, reopened.readContent())
}

func TestScrubOfAnIntactStoreWritesNothing(t *testing.T) {
	disk := vfs.NewMemory(1 << 30)
	writeThreeSegments(t, disk)
	store := openHarness(t, disk)
	store.scrubFor(4 * minScrubPause)
	require.Greater(t, store.Stats().ScrubbedBytes, int64(5<<20))
	require.EqualValues(t, 1, store.Stats().CommitCount)
}

func TestScrubBacksOffUntilItFindsDamage(t *testing.T) {
	disk := newFaultyFS()
	store := writeThreeSegments(t, disk)
	reported := store.watchEntries()
	store.scrubFor(2 * minScrubPause)
	passBytes := store.Stats().ScrubbedBytes
	passTime := time.Duration(passBytes) * time.Second / scrubBytesPerSecond
	store.scrubFor(4 * maxScrubPause)
	require.Equal(t, 7*passBytes, store.Stats().ScrubbedBytes)

	disk.damageRecord(store, entryStream, 240)
	for deadline := store.world.Now() + maxScrubPause + passTime; len(*reported) == 0; store.scrubFor(time.Second) {
		require.Less(t, store.world.Now(), deadline)
	}
	store.scrubFor(2 * passTime)
	disk.damageRecord(store, entryStream, 100)
	store.scrubFor(minScrubPause + 2*passTime)
	require.Equal(t, []uint64{240, 100}, *reported)
}

func TestScrubContainsDamageThatAStartCouldNotAttribute(t *testing.T) {
	disk := newFaultyFS()
	store := writeThreeSegments(t, disk)
	expected, reported := store.readContent(), store.watchEntries()
	disk.files[store.segments[1].file.path].damageMedium(0, make([]byte, 30*pageBytes))
	store.scrubFor(2 * minScrubPause)

	reopened := openHarness(t, disk)
	require.Equal(t, store.Disk(), reopened.Disk())
	require.Len(t, *reported, 10)
	for _, index := range *reported {
		delete(expected, fmt.Sprint(entryStream, index))
	}
	require.Equal(t, expected, reopened.readContent())
}

func TestDamagedVoteEndsTheStoreAndItsDiskID(t *testing.T) {
	disk := newFaultyFS()
	store := writeThreeSegments(t, disk)
	disk.damageRecord(store, voteStream, 0)
	store.scrubFor(2 * minScrubPause)

	require.ErrorIs(t, store.Run(t.Context()), ErrStateDamaged)
	require.ErrorIs(t, RunUntilDamaged(func() error {
		store.Get(voteStream, 0)
		return nil
	}), ErrStateDamaged)
	reopened := openHarness(t, disk)
	require.NotEqual(t, store.Disk(), reopened.Disk())
	require.Empty(t, reopened.ListIndexes(voteStream))
	require.Len(t, reopened.readContent(), 250)
}

func TestSpoolOutlivesTheDiskID(t *testing.T) {
	disk, spoolStream := newFaultyFS(), platform.Stream{Space: platform.SpaceSpool}
	store := writeThreeSegments(t, disk)
	store.Put(spoolStream, 0, []byte("frame"))
	store.syncAll()
	disk.damageRecord(store, voteStream, 0)
	for range 2 { // The second start replays the change of the disk id.
		reopened := openHarness(t, disk)
		reopened.syncAll()
		require.NotEqual(t, store.Disk(), reopened.Disk())
		value, _ := reopened.Get(spoolStream, 0)
		require.Equal(t, "frame", string(value))
	}
}

// Only the last batch is exempt: its damage looks like a torn write.
func TestStartNamesTheRecordsOfADamagedPageOrTakesANewDiskID(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 0))
	disk := vfs.NewMemory(1 << 30)
	store := openHarness(t, disk)
	for index := uint64(100); len(store.segments) < 2 || store.segments[1].usedBytes < 20*pageBytes; index++ {
		for _, stream := range []platform.Stream{entryStream, entryStream, voteStream} {
			store.Put(stream, index-random.Uint64N(5), drawValue(random, random.IntN(1<<random.IntN(15))))
		}
		store.Delete(entryStream, index-random.Uint64N(20), index-15)
		store.Delete(voteStream, 0, index-10)
		store.syncAll()
	}
	expected := store.readContent()

	var newDiskCount, namedCount int
	for position, damaged := range store.segments {
		for offset := int64(0); offset < []int64{damaged.usedBytes, store.summary.start}[position]; offset += pageBytes {
			clone := disk.CloneAfterPowerLoss(random)
			file, _ := clone.Open(damaged.file.path)
			_, err := file.WriteAt(bytes.Repeat([]byte{0xff}, pageBytes), offset)
			require.NoError(t, err)
			isOnPage := func(stored location) bool {
				return stored.segment == damaged && int64(stored.offset) < offset+pageBytes && offset < int64(stored.offset+stored.size)
			}

			reopened := openHarness(t, clone)
			if slices.ContainsFunc(slices.Collect(store.index.streams[voteStream].listAll()), isOnPage) {
				newDiskCount++
				require.NotEqual(t, store.Disk(), reopened.Disk(), "offset %d", offset)
				continue
			}
			require.Equal(t, store.Disk(), reopened.Disk(), "offset %d", offset)
			require.Equal(t, store.ListIndexes(entryStream), reopened.ListIndexes(entryStream))
			actual := reopened.readContent()
			for stored := range store.index.streams[entryStream].listAll() {
				if key := fmt.Sprint(entryStream, stored.index); isOnPage(stored) {
					namedCount++
					require.NotContains(t, actual, key)
					actual[key] = expected[key]
				}
			}
			require.Equal(t, expected, actual)
		}
	}
	require.Positive(t, newDiskCount)
	require.Positive(t, namedCount)
}
