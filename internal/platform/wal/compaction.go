package wal

import (
	"math"

	"furrow.example/furrow/internal/platform"
)

// capacityPercent is the share of the files that live records may fill. Logs usually stop below 88% of the capacity, where
// compaction copies about two bytes for each byte that it frees.
const capacityPercent = 75

const (
	// A segment is cheap to copy if at most 1/cheapCopyDivisor of it is live.
	cheapCopyDivisor = 16
	// To wait for that, the log keeps more garbage: at most maxExcessBytes, which a start must read, and 1/maxExcessDivisor
	// of the limit.
	maxExcessBytes   = 64 << 20
	maxExcessDivisor = 8
	// A new file must be prewritten, which pays only under a lasting load. So that garbage takes only spare files, and
	// 1/growthDivisor of what compaction has copied.
	growthDivisor = 4
)

// Usage implements platform.Store.
func (s *Store) Usage() platform.DiskUsage {
	segmentBytes, garbageBytes := s.pool.segmentBytes, s.countCollectableBytes()
	unreservedBytes := (s.countFreeSegments() - compactionSegments) * segmentBytes
	if s.countFreeSegments() > reserveSegments { // Compaction keeps up, so garbage is as good as free space.
		unreservedBytes += garbageBytes
	}
	// Large records leave the end of each segment unused.
	unreservedBytes = max(0, unreservedBytes) * max(capacityPercent, 100*(segmentBytes-maxRecordBytes)/segmentBytes) / 100
	usage := platform.DiskUsage{
		LiveBytes:        s.index.liveBytes + s.deferred.byteCount,
		CapacityBytes:    min(computeCapacity(s.pool.targetBytes.Load()), s.index.liveBytes+unreservedBytes),
		MaxCapacityBytes: computeCapacity(s.pool.maxTargetBytes.Load()),
	}
	maxLiveBytes := s.index.liveBytes + s.countRoomBytes() + garbageBytes - compactionSegments*segmentBytes
	reserveBytes, last := maxLiveBytes-max(usage.LiveBytes, usage.CapacityBytes), s.segments[len(s.segments)-1]
	// A record that exceeds the end of the last segment leaves it unused, and must not take what remains for cursors.
	endBytes := min(last.header.FileBytes-last.usedBytes, maxRecordBytes)
	usage.ReserveBytes = min(segmentBytes, max(0, reserveBytes-endBytes, min(reserveBytes, endBytes)))
	return usage
}

func computeCapacity(fileBytes int64) int64 { return fileBytes * capacityPercent / 100 }

func (s *Store) countFreeSegments() int64 {
	return (s.pool.usableBytes.Load() - s.fileBytes) / s.pool.segmentBytes
}

// countRoomBytes returns how much can be appended without compaction, once the releases so far have committed.
func (s *Store) countRoomBytes() int64 {
	last := s.segments[len(s.segments)-1]
	return s.countFreeSegments()*s.pool.segmentBytes + last.header.FileBytes - last.usedBytes
}

// canReleaseSegment is false while the copies could need a file that is free only after their own commit.
func (s *Store) canReleaseSegment() bool {
	return s.releasingBytes == 0 || s.countRoomBytes()-s.releasingBytes >= compactionSegments*s.pool.segmentBytes
}

// compactSegments releases the oldest segments while that is worthwhile, copying at most about one segment per commit.
// Releasing strictly in order means that a deletion record never outlives its need: whatever it deleted is older.
func (s *Store) compactSegments() {
	if !s.isShortOfFiles() {
		s.paddingBytes = 0
	}
	for limit := s.stats.CompactedBytes + s.pool.segmentBytes/2; s.stats.CompactedBytes < limit && s.canReleaseSegment() && s.isWorthCompacting(); {
		// Copies stay in memory until they commit, and a segment of old keyed state is almost all live.
		if !s.isShortOfFiles() && !s.copyOldestSegment(minSegmentBytes) {
			return
		}
		s.releaseOldestSegment()
	}
}

func (s *Store) isShortOfFiles() bool { return s.countFreeSegments() < 2*reserveSegments }

func (s *Store) countGarbageBytes() int64 {
	closed := s.segments[:len(s.segments)-1]
	garbageBytes := s.segments[len(closed)].usedBytes - s.index.liveBytes - s.index.damagedCount*recordHeaderBytes
	for _, current := range closed {
		// The space that a segment wastes because the next record did not fit would be wasted again, and
		// copies need summaries too.
		garbageBytes += max(current.usedBytes, current.header.FileBytes-maxRecordBytes) - current.summaryBytes
	}
	return garbageBytes
}

func (s *Store) countCollectableBytes() int64 { return max(0, s.countGarbageBytes()-s.paddingBytes) }

// isWorthCompacting holds when files are running out and one can be gained, or when the log is mostly garbage and waiting
// would save little.
func (s *Store) isWorthCompacting() bool {
	garbageBytes, segmentBytes := s.countCollectableBytes(), s.pool.segmentBytes
	excessBytes := garbageBytes - s.index.liveBytes - 2*segmentBytes
	return len(s.segments) > 1 && garbageBytes > segmentBytes && (s.isShortOfFiles() || excessBytes > 0 && !s.shouldAwaitDeletions(excessBytes))
}

// shouldAwaitDeletions holds while the oldest segment is expensive to copy, and a longer log is cheap. Most entries are
// trimmed within a minute, and then need no copy. See journal/decisions/flash-writes.md.
func (s *Store) shouldAwaitDeletions(excessBytes int64) bool {
	oldest := s.segments[0]
	return oldest.liveBytes > oldest.header.FileBytes/cheapCopyDivisor &&
		excessBytes < min(maxExcessBytes, s.pool.targetBytes.Load()/maxExcessDivisor) &&
		(excessBytes < s.stats.CompactedBytes/growthDivisor || s.pool.countSpares() > reserveSegments)
}

// copyOldestSegment appends its live records again, until it has copied maxBytes.
func (s *Store) copyOldestSegment(maxBytes int64) (isComplete bool) {
	for stream, source := range s.index.listLocations(s.segments[0]) {
		if maxBytes <= 0 {
			return false
		}
		s.index.put(stream, s.appendRecord(s.readRecord(stream, source)))
		s.stats.CompactedBytes, maxBytes = s.stats.CompactedBytes+int64(source.size), maxBytes-int64(source.size)
	}
	return true
}

func (s *Store) releaseOldestSegment() {
	s.copyOldestSegment(math.MaxInt64)
	oldest := s.segments[0]
	oldest.streams = nil
	s.segments = s.segments[1:]
	s.fileBytes, s.releasingBytes = s.fileBytes-oldest.header.FileBytes, s.releasingBytes+oldest.header.FileBytes
	s.appendRecord(record{kind: kindRelease, index: s.segments[0].header.Sequence})
	s.syncAppended(0, func() {
		s.releasingBytes -= oldest.header.FileBytes
		s.pool.returnFile(oldest.file, !oldest.isDamaged)
	})
}

func (s *Store) isReleased(candidate *segment) bool {
	return candidate.header.Sequence < s.segments[0].header.Sequence
}
