package keyedstate

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

// countingStore counts the bytes that are written.
type countingStore struct {
	platform.Store
	writtenBytes int
}

func (s *countingStore) Put(stream platform.Stream, index uint64, value []byte) {
	s.writtenBytes += len(value)
	s.Store.Put(stream, index, value)
}

type testDisk struct {
	*PageCache
	world *sim.World
	host  *sim.Host
	store *countingStore
}

func newTestDisk() *testDisk {
	d := &testDisk{world: sim.NewWorld(1)}
	d.host = d.world.AddHost("node", func(env platform.Env) {
		d.store = &countingStore{Store: env.Store}
		d.PageCache = NewPageCache(d.store)
	})
	d.host.Start()
	return d
}

func (d *testDisk) syncWrites() {
	d.store.Sync(func() {})
	d.world.RunFor(time.Second)
}

func formatTestID(number int) []byte {
	return encodeID("key-"+strconv.Itoa(number/500), strconv.Itoa(number%500))
}

func fillIndex(filled *index, entryCount int) {
	for number := range entryCount {
		filled.swapLocation(formatTestID(number), location{uint64(1 + number/32), 270})
	}
}

func TestIndexMatchesAMap(t *testing.T) {
	for _, recentBytes := range []int{0, 3 * maxPageBytes, 1 << 30} {
		disk, random := newTestDisk(), rand.New(rand.NewPCG(1, 1))
		disk.maxRecentBytes = recentBytes
		keys := []string{"", "1", "11", strings.Repeat("1", maxStoredPageBytes)}
		expected, actual := []map[string]location{{}, {}, {}, {}}, &disk.NewDirectory().index
		for _, deletionShare := range []float64{0.2, 1, 0.5} {
			for range 12_000 {
				keyIndex, name := random.IntN(len(keys)), strconv.Itoa(random.IntN(400))
				previous, value := expected[keyIndex][name], location{1 + random.Uint64N(1<<15), 1 + random.Uint64N(300)}
				if expected[keyIndex][name] = value; random.Float64() < deletionShare {
					value = location{}
					delete(expected[keyIndex], name)
				}
				require.Equal(t, previous, actual.swapLocation(encodeID(keys[keyIndex], name), value))
			}
			for keyIndex, key := range keys {
				require.Equal(t, slices.Sorted(maps.Keys(expected[keyIndex])), (&Directory{index: *actual}).ListNames(key))
			}
			disk.syncWrites()
		}
	}
}

func TestOnlyLargeDirectoriesUseTheDiskUntilTheyAreClosed(t *testing.T) {
	disk := newTestDisk()
	directory := disk.NewDirectory()
	fillIndex(&directory.index, 10_000)
	require.Zero(t, disk.store.writtenBytes)

	fillIndex(&directory.index, 100_000)
	require.LessOrEqual(t, directory.index.recent.byteCount, maxRecentBytes)
	require.Positive(t, disk.store.Usage().LiveBytes)
	directory.Close()
	require.Zero(t, disk.store.Usage().LiveBytes)

	fillIndex(&directory.index, 100_000)
	NewPageCache(disk.store)
	require.Zero(t, disk.store.Usage().LiveBytes, "after a restart")
}

func TestDirectoryLeavesAFullDiskToTheLogs(t *testing.T) {
	disk := newTestDisk()
	disk.maxRecentBytes, disk.host.DiskCapacity = 0, 200_000
	filled := &disk.NewDirectory().index
	fillIndex(filled, 20_000)
	require.Less(t, disk.store.Usage().LiveBytes, disk.host.DiskCapacity)
	require.Len(t, (&Directory{index: *filled}).ListNames("key-39"), 500)
}

func TestLostPageIsReportedByAReadOrByTheScrub(t *testing.T) {
	for _, scrubDelay := range []time.Duration{0, time.Hour} {
		disk, reportCount := newTestDisk(), 0
		disk.maxRecentBytes = 0
		directory := disk.NewDirectory()
		directory.OnDamage = func() { reportCount++ }
		fillIndex(&directory.index, 2000)
		disk.syncWrites()
		disk.host.DamageRecord(directory.index.stream, directory.index.stored[0].number, scrubDelay)
		disk.world.RunFor(time.Second)
		require.Equal(t, scrubDelay == 0, directory.IsDamaged())
		directory.ReadValue(nil, "key-0", "0", func([]byte, error) { t.Error("the lost entry was reported as absent") })
		require.Equal(t, 1, reportCount)
	}
}

// BenchmarkDirectory rewrites uniformly drawn entries. Its memory excludes the pages, which the simulated disk also holds.
func BenchmarkDirectory(b *testing.B) {
	for _, entryCount := range []int{52_429, 524_288, 5_242_880} {
		for name, recentBytes := range map[string]int{"disk": maxRecentBytes, "memory": math.MaxInt} {
			b.Run(fmt.Sprintf("%d/%s", entryCount, name), func(b *testing.B) {
				disk, random := newTestDisk(), rand.New(rand.NewPCG(1, 1))
				disk.maxRecentBytes, disk.host.DiskCapacity = recentBytes, 1<<40
				measured := &disk.NewDirectory().index
				fillIndex(measured, entryCount)
				disk.store.writtenBytes = 0
				for b.Loop() {
					measured.swapLocation(formatTestID(random.IntN(entryCount)), location{1 + random.Uint64N(1<<20), 270})
				}
				b.ReportMetric(float64(disk.store.writtenBytes)/float64(b.N), "flash-B/op")
				withIndex := measureHeap()
				measured.recent, measured.stored = table{}, nil
				b.ReportMetric(float64(withIndex-measureHeap())/(1<<20), "heap-MiB")
				runtime.KeepAlive(disk)
			})
		}
	}
}

func measureHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
