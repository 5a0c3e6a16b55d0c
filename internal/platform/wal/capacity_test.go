package wal

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/vfs"
)

const backlogRecordBytes = 64 << 10

var trafficStream = platform.Stream{Space: platform.SpaceEntries, ID: [3]uint64{4}}

func openWithoutCommit(t *testing.T, fs vfs.FS, limitBytes int64) *harness {
	options, world := newOptions(fs)
	options.LimitBytes, options.Post = limitBytes, func(func()) {}
	store, err := Open(options)
	require.NoError(t, err)
	return &harness{Store: store, t: t, world: world}
}

func openWithLimit(t *testing.T, fs vfs.FS, limitBytes int64) *harness {
	opened := openWithoutCommit(t, fs, limitBytes)
	opened.commitAll()
	return opened
}

// commitAll is syncAll for batches that need more files than the pool keeps prewritten.
func (h *harness) commitAll() {
	isSynced := false
	h.Sync(func() { isSynced = true })
	h.commitBatches(math.MaxInt)
	require.True(h.t, isSynced)
}

func (h *harness) commitBatches(maxCount int) {
	canceled, cancel := context.WithCancel(h.t.Context())
	cancel()
	for h.world.RunFor(0); len(h.toWriter) > 0 && maxCount > 0; h.world.RunFor(0) {
		maxCount--
		next := <-h.toWriter
		for index, current := range next.extents {
			for range reserveSegments + 1 {
				require.NoError(h.t, h.pool.adjustFiles())
			}
			part := batch{data: next.getExtentData(index), extents: []extent{{segment: current.segment, fileOffset: current.fileOffset}}}
			require.NoError(h.t, part.write(canceled, h.pool), "the writer would wait for a file")
		}
		h.finishCommit()
	}
	require.NoError(h.t, h.pool.adjustFiles())
}

func (h *harness) writeBacklog(byteCount int) {
	for index := range uint64(byteCount / backlogRecordBytes) {
		if h.Put(entryStream, index, make([]byte, backlogRecordBytes)); index%8 == 7 {
			h.commitAll()
		}
	}
}

func (h *harness) writeGarbage(byteCount int) {
	for range byteCount / (3 * backlogRecordBytes) {
		h.Put(voteStream, 0, make([]byte, 3*backlogRecordBytes))
		h.commitAll()
	}
}

func (h *harness) countFreeCapacity() int64 { return h.Usage().CapacityBytes - h.Usage().LiveBytes }

func TestRaisedLimitCountsOldFilesByTheirSize(t *testing.T) {
	const limitBytes = 2 * minSegmentBytes * targetFileCount
	disk := vfs.NewMemory(1 << 40)
	openWithLimit(t, disk, 64<<20).writeBacklog(24 << 20)
	store := openWithLimit(t, disk, limitBytes)
	require.EqualValues(t, 2*minSegmentBytes, store.pool.segmentBytes)
	require.GreaterOrEqual(t, store.countFreeSegments()*store.pool.segmentBytes, int64(limitBytes-34<<20))
}

func TestLimitBeyondTheFileSystemKeepsItsCapacity(t *testing.T) {
	disk := vfs.NewMemory(48 << 20)
	openWithLimit(t, disk, MinLimitBytes).writeBacklog(8 << 20)
	require.Greater(t, openWithLimit(t, disk, 32<<30).countFreeCapacity(), int64(24<<20))
}

func TestLoweredLimitLeavesSpaceUntilTheBacklogHasDrained(t *testing.T) {
	const backlogBytes = 24 << 20
	disk := vfs.NewMemory(1 << 30)
	openWithLimit(t, disk, 64<<20).writeBacklog(backlogBytes)
	store := openWithLimit(t, disk, MinLimitBytes)
	for index := uint64(0); index <= backlogBytes/backlogRecordBytes; index += 8 {
		require.Greater(t, store.countFreeCapacity(), store.Usage().CapacityBytes/16)
		require.Less(t, store.Usage().CapacityBytes, max(MinLimitBytes, store.Usage().LiveBytes+8<<20))
		store.Delete(entryStream, 0, index)
		store.commitAll()
	}
	store.writeGarbage(MinLimitBytes)
	require.LessOrEqual(t, disk.UsedBytes(), int64(MinLimitBytes))
}

// The oldest segments are all live, so compaction gains no file before it has copied them.
func TestLargeWritesWaitForCompactionOnAFullFileSystem(t *testing.T) {
	const limitBytes, fragmentBytes = 40 << 20, 256 << 10
	random, disk := rand.New(rand.NewPCG(1, 0)), vfs.NewMemory(limitBytes)
	store := openWithLimit(t, disk, limitBytes)
	store.writeBacklog(14 << 20)
	for round := range 6 {
		store.writeGarbage(20 << 20)
		expected := store.readContent()
		fragmentCount, syncCount := uint64(store.countFreeCapacity()/fragmentBytes), uint64(0)
		require.Greater(t, fragmentCount, uint64(40))
		for index := range fragmentCount {
			value := drawValue(random, fragmentBytes)
			if store.Put(trafficStream, index, value); index >= 1 && index < fragmentCount-2 {
				expected.put(trafficStream, index, value)
			}
			store.Sync(func() {
				require.Equal(t, index, syncCount)
				syncCount++
			})
		}
		store.Delete(trafficStream, 0, 1)
		store.Delete(trafficStream, fragmentCount-2, fragmentCount)
		store.Put(trafficStream, fragmentCount-1, []byte("replaced"))
		expected.put(trafficStream, fragmentCount-1, []byte("replaced"))
		require.Equal(t, expected, store.readContent(), "writes are visible at once")

		store.commitAll()
		require.Equal(t, fragmentCount, syncCount)
		if round%2 == 1 {
			store = openWithLimit(t, disk, limitBytes)
		}
		require.Equal(t, expected, store.readContent())
		store.Delete(trafficStream, 0, fragmentCount)
	}
}

func TestReservationLeavesHeadroomAboveTheLiveBytes(t *testing.T) {
	store := openWithLimit(t, vfs.NewMemory(1<<30), 64<<20)
	store.writeBacklog(24 << 20)
	_, err := store.ReserveBytes(30 << 20)
	require.Equal(t, errcode.Backpressure, errcode.Of(err))
}

func TestReservationWaitsForTheCompactionOfGarbage(t *testing.T) {
	const limitBytes, reservedBytes = 48 << 20, 6 << 20
	disk := vfs.NewMemory(1 << 30)
	store := openWithLimit(t, disk, limitBytes)
	store.writeBacklog(23 << 20)
	store.writeGarbage(16 << 20)
	result := make(chan error, 1)
	go func() {
		_, err := store.ReserveBytes(reservedBytes)
		result <- err
	}()
	for ; len(result) == 0; time.Sleep(time.Millisecond) {
		store.commitAll()
	}
	require.NoError(t, <-result)
	require.NoError(t, store.pool.adjustFiles())
	require.LessOrEqual(t, disk.UsedBytes(), int64(limitBytes-reservedBytes))
}

func TestSmallReservationFitsOnAFullDisk(t *testing.T) {
	store := openWithLimit(t, vfs.NewMemory(1<<30), MinLimitBytes)
	store.writeBacklog(11 << 20)
	_, err := store.ReserveBytes(16 << 10)
	require.NoError(t, err)
}

type sizedMemory struct {
	*vfs.Memory
	totalBytes int64
}

func (m sizedMemory) MeasureTotalBytes(string) (int64, error) { return m.totalBytes, nil }

func TestMaxCapacityIgnoresOtherPrograms(t *testing.T) {
	for totalBytes, expectedBytes := range map[int64]int64{32 << 20: 24 << 20, 1 << 30: 48 << 20} {
		usage := openWithLimit(t, sizedMemory{vfs.NewMemory(8 << 20), totalBytes}, 65<<20).Usage()
		require.Less(t, usage.CapacityBytes, int64(8<<20))
		require.Equal(t, expectedBytes, usage.MaxCapacityBytes)
	}
}

func TestRepeatedCrashesDuringCompactionExhaustNoFiles(t *testing.T) {
	const limitBytes = 32 << 20
	disk := vfs.NewMemory(limitBytes - minSegmentBytes)
	store := openWithLimit(t, disk, limitBytes)
	store.writeBacklog(16 << 20)
	store.writeGarbage(8 << 20)
	expected := store.readContent()
	for round := range 16 {
		store = openWithoutCommit(t, disk, limitBytes)
		store.Sync(func() {})
		store.commitBatches(2 - round/8)
		last := store.segments[slices.IndexFunc(append(slices.Clone(store.segments), &segment{}), func(s *segment) bool { return s.file == nil })-1]
		scan := scanSegment([]*segment{last}, func(locatedRecord) {})
		_, err := last.file.WriteAt([]byte("torn"), scan.end-8) // The last record is a marker or a release.
		require.NoError(t, err)
	}
	reopened := openWithLimit(t, disk, limitBytes)
	require.Equal(t, store.Disk(), reopened.Disk())
	require.Equal(t, expected, reopened.readContent())
	require.Zero(t, reopened.Stats().DamagedCount)
}

// The second record of the torn batch starts on a new page, where the batch of the next run ends.
func TestStartWithoutSpareFilesRevivesNoTornWrite(t *testing.T) {
	for seed := range uint64(40) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewMemory(3*minSegmentBytes)
		var afterPowerLoss *vfs.Memory
		store := openWithLimit(t, disk, MinLimitBytes)
		diskID := store.Disk()
		store = openWithoutCommit(t, syncHookFS{disk, func() { afterPowerLoss = disk.CloneAfterPowerLoss(random) }}, MinLimitBytes)
		firstValueBytes := pageBytes - len(store.open.data) - recordHeaderBytes
		for index := range uint64(2) {
			store.Put(entryStream, index, drawValue(random, []int{firstValueBytes, 10}[index]))
		}
		store.commitAll()

		store = openWithoutCommit(t, afterPowerLoss, MinLimitBytes)
		store.Put(voteStream, 0, drawValue(random, firstValueBytes))
		store.commitAll()
		reopened := openWithLimit(t, afterPowerLoss, MinLimitBytes)
		require.Len(t, reopened.segments, 1)
		require.Equal(t, diskID, reopened.Disk())
		require.Equal(t, store.readContent(), reopened.readContent(), "seed %d", seed)
	}
}
