package wal

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/vfs"
	"furrow.example/furrow/internal/testing/virtualtime"
)

// syncHookFS calls beforeSync when a file has been written but not yet synced.
type syncHookFS struct {
	vfs.FS
	beforeSync func()
}

type syncHookFile struct {
	vfs.File
	beforeSync func()
}

func (fs syncHookFS) Open(path string) (vfs.File, error) {
	file, err := fs.FS.Open(path)
	return syncHookFile{file, fs.beforeSync}, err
}

func (f syncHookFile) Sync() error {
	f.beforeSync()
	return f.File.Sync()
}

func TestPowerLossWithTornWritesKeepsAPrefixThatIncludesSyncedWrites(t *testing.T) {
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		disk := vfs.NewMemory(1 << 30)
		first := openHarness(t, disk)
		first.syncAll()
		allowed := []content{{}} // The content after the last sync, and after each write since.
		var compactedBytes int64
		for range 25 {
			var afterPowerLoss *vfs.Memory
			store := openHarness(t, syncHookFS{disk, func() {
				if afterPowerLoss == nil && random.IntN(15) == 0 {
					afterPowerLoss = disk.CloneAfterPowerLoss(random)
				}
			}})
			expected := store.readContent()
			require.Contains(t, allowed, expected)
			require.Equal(t, first.Disk(), store.Disk(), "a torn write is not corruption")

			for afterPowerLoss == nil {
				allowed = []content{maps.Clone(expected)}
				for range random.IntN(8) {
					writeRandomly(random, store, expected)
					allowed = append(allowed, maps.Clone(expected))
				}
				require.Equal(t, expected, store.readContent())
				store.syncAll()
				require.LessOrEqual(t, disk.UsedBytes(), int64(MinLimitBytes))
			}
			compactedBytes += store.Stats().CompactedBytes
			disk = afterPowerLoss
		}
		require.Positive(t, compactedBytes)
	}
}

func writeRandomly(random *rand.Rand, store *harness, expected content) {
	stream, index := []platform.Stream{entryStream, voteStream}[random.IntN(2)], random.Uint64N(20)
	if random.IntN(5) > 0 {
		value := drawValue(random, random.IntN(1<<random.IntN(19)))
		store.Put(stream, index, value)
		expected.put(stream, index, value)
		return
	}
	store.Delete(stream, index, index+3)
	for offset := range uint64(3) {
		delete(expected, fmt.Sprint(stream, index+offset))
	}
}

// writeThreeSegments returns a store with one vote and 250 entries, each synced alone.
func writeThreeSegments(t testing.TB, disk vfs.FS) *harness {
	random := rand.New(rand.NewPCG(1, 0))
	store := openHarness(t, disk)
	for index := range uint64(250) {
		store.Put(entryStream, index, drawValue(random, 10_000))
		store.Put(voteStream, 0, drawValue(random, 10))
		store.syncAll()
	}
	require.Len(t, store.segments, 3)
	return store
}

func TestCorruptionGivesANewDiskIDAndSalvagesEntries(t *testing.T) {
	overwrite := func(segmentIndex int, offset int64, length int) func(vfs.FS, []*segment) {
		return func(_ vfs.FS, segments []*segment) {
			_, err := segments[segmentIndex].file.WriteAt(make([]byte, length), offset)
			require.NoError(t, err)
		}
	}
	truncate := func(segmentIndex int, size int64) func(vfs.FS, []*segment) {
		return func(disk vfs.FS, segments []*segment) {
			file := segments[segmentIndex].file
			prefix := make([]byte, size)
			_, err := file.ReadAt(prefix, 0)
			require.NoError(t, err)
			require.NoError(t, disk.Remove(file.path))
			writeFile(t, disk, file.path, prefix)
		}
	}
	for name, corrupt := range map[string]func(vfs.FS, []*segment){
		"batches in a closed segment": overwrite(1, 500_000, 30_000),
		"batches in the last segment": overwrite(2, 100_000, 30_000),
		"start of the first segment":  overwrite(0, 20, 30_000),
		"start of the last segment":   overwrite(2, 20, 30_000),
		"start of the middle segment": overwrite(1, 20, 30_000),
		"truncated closed segment":    truncate(0, 300_000),
		"truncated last segment":      truncate(2, 100_000),
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMemory(1 << 30)
			intact := writeThreeSegments(t, disk)
			written := intact.readContent()
			corrupt(disk, intact.segments)

			salvaged := openHarness(t, disk)
			require.NotEqual(t, intact.Disk(), salvaged.Disk())
			require.Empty(t, salvaged.ListIndexes(voteStream))
			require.Subset(t, written, salvaged.readContent())
			require.Greater(t, len(salvaged.ListIndexes(entryStream)), 140)
			salvaged.Put(voteStream, 1, []byte("new vote"))
			salvaged.syncAll()

			reopened := openHarness(t, disk)
			require.Equal(t, salvaged.Disk(), reopened.Disk(), "known corruption is not reported again")
			require.Equal(t, salvaged.readContent(), reopened.readContent())
		})
	}
}

func TestFaultCase17IdleRecordsInEveryFileOfAFullDisk(t *testing.T) {
	random := rand.New(rand.NewPCG(17, 0))
	disk := vfs.NewMemory(1 << 30)
	store := openHarness(t, disk)
	var nextIndex uint64
	fillToCapacity := func() (count int) {
		for ; store.Usage().LiveBytes < store.Usage().CapacityBytes; count++ {
			store.Put(entryStream, nextIndex, drawValue(random, 200_000))
			store.Put(voteStream, nextIndex, []byte("idle"))
			nextIndex++
			store.syncAll()
			require.LessOrEqual(t, disk.UsedBytes(), int64(MinLimitBytes))
		}
		return count
	}
	for round := range 6 {
		require.Greater(t, fillToCapacity(), 40, "round %d", round)
		disk.SetCapacity(disk.UsedBytes()) // Another program takes all free space.
		store = openHarness(t, disk)
		store.Delete(entryStream, 0, nextIndex)
		store.syncAll()
	}
	require.Len(t, store.ListIndexes(voteStream), int(nextIndex))
}

func TestFullFileSystemLowersCapacity(t *testing.T) {
	disk := vfs.NewMemory(1 << 30)
	store := writeThreeSegments(t, disk)
	before := store.Usage().CapacityBytes
	disk.SetCapacity(disk.UsedBytes())
	require.NoError(t, store.pool.adjustFiles())
	require.Less(t, store.Usage().CapacityBytes, before/2)
}

func TestSyncCallbacksRunInOrderAndShareACommit(t *testing.T) {
	store := openHarness(t, vfs.NewMemory(1<<30))
	var order []uint64
	for index := range uint64(100) {
		store.Put(entryStream, index, []byte("x"))
		store.Sync(func() { order = append(order, index) })
	}
	store.world.RunFor(0)
	require.Empty(t, order, "nothing is durable before the writer has run")
	store.syncAll()
	require.Len(t, order, 100)
	require.True(t, slices.IsSorted(order))
	require.EqualValues(t, 1, store.Stats().CommitCount)
}

func writeFile(t testing.TB, disk vfs.FS, path string, data []byte) {
	file, err := disk.Open(path)
	require.NoError(t, err)
	_, err = file.WriteAt(data, 0)
	require.NoError(t, err)
}

func TestOpenRefusesForeignDirectories(t *testing.T) {
	for expected, header := range map[string]segmentHeader{
		"disk format version 5 is unknown": {Version: formatVersion + 1, Sequence: 1, Owner: 7},
		"another node or cluster":          {Version: formatVersion, Sequence: 1, Owner: 8},
	} {
		disk := vfs.NewMemory(1 << 30)
		writeFile(t, disk, filepath.Join(testDirectory, filePrefix+"1"), header.appendTo(nil))
		options, _ := newOptions(disk)
		_, err := Open(options)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzOpen(f *testing.F) {
	header := segmentHeader{Version: formatVersion, Sequence: 1, Owner: 7}.appendTo(nil)
	records := record{kind: kindPut, stream: entryStream, index: 1, value: []byte("value")}.appendTo(nil, 0)
	records = record{kind: kindBatch}.appendTo(records, 0)
	f.Add(record{kind: kindDelete, stream: entryStream, value: make([]byte, 8)}.appendTo(records, 0))
	f.Fuzz(func(t *testing.T, records []byte) {
		disk := vfs.NewMemory(1 << 30)
		writeFile(t, disk, filepath.Join(testDirectory, filePrefix+"1"), slices.Concat(header, records))
		if value, found := openHarness(t, disk).Get(entryStream, 1); found {
			require.Equal(t, "value", string(value))
		}
	})
}

const maxIdleBytes = int64(reserveSegments+3) * minSegmentBytes

func (h *harness) writeAndDeleteBacklog() {
	for index := range uint64(40) {
		h.Put(entryStream, index, make([]byte, 200_000))
		h.syncAll()
	}
	h.Delete(entryStream, 0, 40)
	h.syncAll()
}

func TestOnlyIdleSparesAreRemoved(t *testing.T) {
	disk := vfs.NewMemory(1 << 30)
	store := openHarness(t, disk)
	finishLifetime := func() int64 {
		store.pool.discardIdleSpares()
		require.NoError(t, store.pool.adjustFiles())
		return disk.UsedBytes()
	}
	for range 3 {
		store.writeAndDeleteBacklog()
		require.Greater(t, finishLifetime(), int64(10<<20))
	}
	require.LessOrEqual(t, finishLifetime(), maxIdleBytes)
}

func TestFilePoolRemovesIdleSparesWithoutAWrite(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		disk := vfs.NewMemory(1 << 30)
		store := openHarness(t, disk)
		store.writeAndDeleteBacklog()
		require.Greater(t, disk.UsedBytes(), maxIdleBytes)
		ctx, cancel := context.WithTimeout(t.Context(), 3*spareLifetime)
		defer cancel()
		require.NoError(t, store.pool.run(ctx))
		require.LessOrEqual(t, disk.UsedBytes(), maxIdleBytes)
	})
}
