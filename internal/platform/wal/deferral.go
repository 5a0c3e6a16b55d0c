package wal

import (
	"maps"
	"slices"

	"furrow.example/furrow/internal/platform"
)

// compactionSegments is the room that only compaction may use. It must copy a segment before it can release one.
const compactionSegments = 2

// deferredWrites holds the calls that wait in memory until compaction has freed files for them. They are visible to
// readers but not to the index, so that compaction keeps the durable records that they replace.
type deferredWrites struct {
	queue     []*deferredCall
	streams   map[platform.Stream]*streamChanges
	byteCount int64
	// lastSequence is the newest segment at the time of the last append. Compaction can gain nothing after its release.
	lastSequence uint64
}

// deferredCall is a Sync if done is set, and otherwise a Put or a Delete.
type deferredCall struct {
	record record
	done   func()
}

// streamChanges is the effect of the deferred calls on one stream. puts overrides deletions.
type streamChanges struct {
	puts      map[uint64]*deferredCall
	deletions []record
}

func isDeletedBy(deletion record, index uint64) bool {
	return deletion.index <= index && index < byteOrder.Uint64(deletion.value)
}

func (c *streamChanges) replacesRecord(index uint64) bool {
	return c.puts[index] != nil || slices.ContainsFunc(c.deletions, func(deletion record) bool { return isDeletedBy(deletion, index) })
}

// applyToIndexes returns the sorted indexes of the stream, given those in the index.
func (c *streamChanges) applyToIndexes(indexes []uint64) []uint64 {
	indexes = slices.AppendSeq(slices.DeleteFunc(indexes, c.replacesRecord), maps.Keys(c.puts))
	slices.Sort(indexes)
	return indexes
}

func (d *deferredWrites) addRecord(added record) {
	call, changes := &deferredCall{record: added}, d.streams[added.stream]
	if changes == nil {
		changes = &streamChanges{puts: map[uint64]*deferredCall{}}
		d.streams[added.stream] = changes
	}
	if added.kind == kindPut {
		changes.puts[added.index] = call
	} else {
		maps.DeleteFunc(changes.puts, func(index uint64, _ *deferredCall) bool { return isDeletedBy(added, index) })
		changes.deletions = append(changes.deletions, added)
	}
	d.queue, d.byteCount = append(d.queue, call), d.byteCount+int64(added.size())
}

func (d *deferredWrites) removeOldest() {
	call := d.queue[0]
	d.queue[0], d.queue = nil, d.queue[1:]
	if call.done != nil {
		return
	}
	d.byteCount -= int64(call.record.size())
	changes := d.streams[call.record.stream]
	if call.record.kind == kindDelete {
		changes.deletions = changes.deletions[1:]
	} else if changes.puts[call.record.index] == call {
		delete(changes.puts, call.record.index)
	}
	if len(changes.puts)+len(changes.deletions) == 0 {
		delete(d.streams, call.record.stream)
	}
}

// writeRecord applies or defers a Put or a Delete.
func (s *Store) writeRecord(written record) {
	if len(s.deferred.queue) == 0 && !s.mustWaitForFiles(written) {
		s.applyRecord(written)
		return
	}
	s.deferred.addRecord(written)
	s.commitAlarm.FireWithin(0) // Compaction follows a commit.
}

func (s *Store) applyRecord(applied record) {
	if applied.kind == kindPut {
		s.countPayload(applied)
		stored := s.appendRecord(applied)
		s.index.put(applied.stream, stored)
		s.cache.addRecord(applied, stored, s.options.CacheBytes)
	} else if s.index.deleteRange(applied.stream, applied.index, byteOrder.Uint64(applied.value)) {
		s.appendRecord(applied)
	}
	s.deferred.lastSequence = s.segments[len(s.segments)-1].header.Sequence
}

func (s *Store) mustWaitForFiles(next record) bool {
	return next.kind == kindPut && s.countRoomBytes()-s.releasingBytes-int64(next.size()) < compactionSegments*s.pool.segmentBytes &&
		(s.releasingBytes > 0 || s.isWorthCompacting())
}

func (s *Store) resumeDeferredWrites() {
	if len(s.deferred.queue) > 0 && s.segments[0].header.Sequence > s.deferred.lastSequence {
		s.paddingBytes = s.countGarbageBytes()
	}
	for ; len(s.deferred.queue) > 0; s.deferred.removeOldest() {
		switch call := s.deferred.queue[0]; {
		case call.done != nil:
			s.syncAppended(0, call.done)
		case s.mustWaitForFiles(call.record):
			return
		default:
			s.applyRecord(call.record)
		}
	}
}
