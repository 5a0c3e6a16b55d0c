package wal

import (
	"iter"

	"furrow.example/furrow/internal/platform"
)

// segment is one file's share of the log.
type segment struct {
	header segmentHeader
	// encodedHeader is set in the segments that this run writes.
	encodedHeader []byte
	// usedBytes includes the bytes that are still buffered, but not the padding of the last batch.
	usedBytes int64
	// liveBytes is the part of usedBytes that live records take.
	liveBytes int64
	// summaryBytes is the part of usedBytes that batch summaries take.
	summaryBytes int64
	// isDamaged makes the scrub release the segment, and keeps its file from being reused.
	isDamaged bool
	// file is set by the writer goroutine, before it completes the segment's first batch.
	file *segmentFile
	// streams bounds the indexes that were written to the segment, so that compaction need not search all records.
	streams map[platform.Stream]indexRange
}

type indexRange struct{ first, last uint64 }

// addRecord extends the used bytes to the end of added, and returns its location.
func (s *segment) addRecord(added locatedRecord) location {
	s.usedBytes = added.offset + added.byteCount
	if added.kind == kindBatch {
		s.summaryBytes += added.byteCount - recordHeaderBytes
	}
	if added.kind == kindDamaged {
		return location{index: added.index, segment: s}
	}
	return location{index: added.index, segment: s, offset: uint32(added.offset), size: uint32(added.byteCount)}
}

func (s *segment) noteRecord(stream platform.Stream, index uint64) {
	if s.streams == nil {
		s.streams = map[platform.Stream]indexRange{}
	}
	bounds, found := s.streams[stream]
	if !found {
		bounds = indexRange{index, index}
	}
	s.streams[stream] = indexRange{min(bounds.first, index), max(bounds.last, index)}
}

// location is where a live record is stored.
type location struct {
	index   uint64
	segment *segment
	offset  uint32
	// size is 0 for a damaged record.
	size uint32
}

func (l location) isDamaged() bool { return l.size == 0 }

// recordIndex maps each stream to the locations of its live records.
type recordIndex struct {
	// streams has no empty list.
	streams      map[platform.Stream]*locationList
	liveBytes    int64
	damagedCount int64
}

func newRecordIndex() *recordIndex { return &recordIndex{streams: map[platform.Stream]*locationList{}} }

func (x *recordIndex) find(stream platform.Stream, index uint64) (location, bool) {
	if stored, found := x.streams[stream].findFrom(index); found && stored.index == index {
		return stored, true
	}
	return location{}, false
}

// listLocations returns the live records of source. The caller may replace them meanwhile.
func (x *recordIndex) listLocations(source *segment) iter.Seq2[platform.Stream, location] {
	return func(yield func(platform.Stream, location) bool) {
		for stream, bounds := range source.streams {
			for stored := range x.streams[stream].listRange(bounds.first, bounds.last) {
				if stored.segment == source && !yield(stream, stored) {
					return
				}
			}
		}
	}
}

// listDamaged returns the stream and index of each damaged record.
func (x *recordIndex) listDamaged() iter.Seq2[platform.Stream, uint64] {
	return func(yield func(platform.Stream, uint64) bool) {
		if x.damagedCount == 0 {
			return
		}
		for stream, locations := range x.streams {
			for stored := range locations.listAll() {
				if stored.isDamaged() && !yield(stream, stored.index) {
					return
				}
			}
		}
	}
}

// countLocation adds counted to the totals if sign is 1, and removes it if sign is -1.
func (x *recordIndex) countLocation(counted location, sign int64) {
	x.liveBytes += sign * int64(counted.size)
	counted.segment.liveBytes += sign * int64(counted.size)
	if counted.isDamaged() {
		x.damagedCount += sign
	}
}

func (x *recordIndex) put(stream platform.Stream, added location) {
	locations := x.streams[stream]
	if locations == nil {
		locations = &locationList{}
		x.streams[stream] = locations
	}
	x.countLocation(added, 1)
	added.segment.noteRecord(stream, added.index)
	if replaced, isReplaced := locations.put(added); isReplaced {
		x.countLocation(replaced, -1)
	}
}

// deleteRange removes the records with from <= index < to, and reports whether there was any.
func (x *recordIndex) deleteRange(stream platform.Stream, from, to uint64) bool {
	if first, found := x.streams[stream].findFrom(from); !found || first.index >= to {
		return false
	}
	x.deleteLocations(stream, from, to-1)
	return true
}

func (x *recordIndex) deleteLocations(stream platform.Stream, first, last uint64) {
	locations := x.streams[stream]
	if locations.deleteRange(first, last, func(deleted location) { x.countLocation(deleted, -1) }); len(locations.blocks) == 0 {
		delete(x.streams, stream)
	}
}

func (x *recordIndex) deleteWhere(isDeleted func(platform.Stream, location) bool) {
	for stream, locations := range x.streams {
		for candidate := range locations.listAll() {
			if isDeleted(stream, candidate) {
				x.deleteLocations(stream, candidate.index, candidate.index)
			}
		}
	}
}
