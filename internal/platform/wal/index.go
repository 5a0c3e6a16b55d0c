package wal

import (
	"cmp"
	"slices"

	"furrow.example/furrow/internal/platform"
)

// segment is one file's share of the log.
type segment struct {
	header segmentHeader
	// usedBytes includes the bytes that are still buffered.
	usedBytes int64
	// file is set by the writer goroutine, before it completes the segment's first batch.
	file *segmentFile
	// streams bounds the indexes that were written to the segment, so that compaction need not search all records.
	streams map[platform.Stream]indexRange
}

type indexRange struct{ first, last uint64 }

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
	size    uint32
}

// recordIndex maps each stream to the locations of its live records, sorted by index.
type recordIndex struct {
	streams   map[platform.Stream][]location
	liveBytes int64
}

func newRecordIndex() *recordIndex { return &recordIndex{streams: map[platform.Stream][]location{}} }

func searchLocations(locations []location, index uint64) (position int, found bool) {
	return slices.BinarySearchFunc(locations, index, func(l location, index uint64) int { return cmp.Compare(l.index, index) })
}

func (x *recordIndex) find(stream platform.Stream, index uint64) (location, bool) {
	locations := x.streams[stream]
	if position, found := searchLocations(locations, index); found {
		return locations[position], true
	}
	return location{}, false
}

func (x *recordIndex) put(stream platform.Stream, added location) {
	locations := x.streams[stream]
	x.liveBytes += int64(added.size)
	added.segment.noteRecord(stream, added.index)
	if position, found := searchLocations(locations, added.index); found {
		x.liveBytes -= int64(locations[position].size)
		locations[position] = added
	} else {
		x.streams[stream] = slices.Insert(locations, position, added)
	}
}

// deleteRange reports whether the range held any record.
func (x *recordIndex) deleteRange(stream platform.Stream, from, to uint64) bool {
	locations := x.streams[stream]
	start, _ := searchLocations(locations, from)
	end, _ := searchLocations(locations, to)
	if start >= end {
		return false
	}
	for _, deleted := range locations[start:end] {
		x.liveBytes -= int64(deleted.size)
	}
	if start == 0 {
		x.setLocations(stream, locations[end:]) // Trimming a log must not move its remainder.
	} else {
		x.setLocations(stream, slices.Delete(locations, start, end))
	}
	return true
}

func (x *recordIndex) deleteWhere(isDeleted func(platform.Stream, location) bool) {
	for stream, locations := range x.streams {
		x.setLocations(stream, slices.DeleteFunc(locations, func(candidate location) bool {
			if !isDeleted(stream, candidate) {
				return false
			}
			x.liveBytes -= int64(candidate.size)
			return true
		}))
	}
}

func (x *recordIndex) setLocations(stream platform.Stream, locations []location) {
	if len(locations) == 0 {
		delete(x.streams, stream)
	} else {
		x.streams[stream] = locations
	}
}
