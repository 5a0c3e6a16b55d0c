package wal

import (
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLocationListMatchesAMap(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		random, segments := rand.New(rand.NewPCG(seed, 0)), []*segment{{}, {}, {}}
		list, expected := &locationList{}, map[uint64]location{}
		const indexCount = 12 * blockLocationCount
		firstIndex := []uint64{0, math.MaxUint64 - indexCount + 1}[seed%2]
		for range 150 {
			first := firstIndex + random.Uint64N(indexCount)
			last := first + min(random.Uint64N(1<<random.IntN(12)), firstIndex+indexCount-1-first)
			if random.IntN(4) == 0 {
				list.deleteRange(first, last, func(deleted location) {
					require.Equal(t, expected[deleted.index], deleted)
					delete(expected, deleted.index)
				})
				require.Empty(t, slices.Collect(list.listRange(first, last)))
			}
			next := location{index: first, segment: segments[random.IntN(len(segments))], offset: random.Uint32N(maxSegmentBytes)}
			for remainingCount := (last - first + 1) * random.Uint64N(2); remainingCount > 0; remainingCount-- {
				if random.IntN(20) > 0 {
					if replaced, _ := list.put(next); replaced != expected[next.index] {
						t.Fatalf("seed %d: put replaced %v, expected %v", seed, replaced, expected[next.index])
					}
					expected[next.index] = next
				}
				next = next.getSuccessor(random.Uint32N(1 << random.IntN(19)))
			}
			for range 20 {
				index := firstIndex + random.Uint64N(indexCount)
				if stored, isStored := expected[index]; isStored {
					found, _ := list.findFrom(index)
					require.True(t, stored == found, "seed %d, index %d", seed, index)
				}
			}
			unpacked := slices.DeleteFunc(slices.Clone(list.blocks), func(block *locationBlock) bool { return block.locations == nil })
			require.LessOrEqual(t, len(unpacked), 2)
		}
		require.True(t, slices.EqualFunc(slices.Sorted(maps.Keys(expected)), slices.Collect(list.listAll()),
			func(index uint64, listed location) bool { return expected[index] == listed }), "seed %d", seed)
	}
}

func measureLiveHeapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// It measures the heap of the process, so it is not parallel.
func TestIndexOfABacklogTakesUnderTwoBytesForEachRecord(t *testing.T) {
	const recordCount = 1 << 18
	random, index, startBytes := rand.New(rand.NewPCG(1, 0)), newRecordIndex(), measureLiveHeapBytes()
	next := location{segment: &segment{}}
	for range recordCount {
		if next = next.getSuccessor(100 + random.Uint32N(20)); next.offset > minSegmentBytes {
			next.segment, next.offset = &segment{}, segmentHeaderBytes
		}
		index.put(entryStream, next)
	}
	require.Less(t, measureLiveHeapBytes()-startBytes, int64(2*recordCount))
	runtime.KeepAlive(index)
}

// BenchmarkIndex appends, finds and trims the records of a log with a constant backlog.
func BenchmarkIndex(b *testing.B) {
	for name, backlogCount := range map[string]uint64{"short": 100, "long": 100_000} {
		b.Run(name, func(b *testing.B) {
			index := newRecordIndex()
			for next := (location{index: backlogCount, segment: &segment{}}); b.Loop(); next = next.getSuccessor(100) {
				index.put(entryStream, next)
				index.find(entryStream, next.index-backlogCount)
				if next.index%64 == 0 {
					index.deleteRange(entryStream, 0, next.index-backlogCount)
				}
			}
		})
	}
}
