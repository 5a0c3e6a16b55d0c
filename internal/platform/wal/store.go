// Package wal implements platform.Store as one checksummed write-ahead log per node.
//
// The log is the only copy of the data: a value is written once and found through an index in memory. All writes
// that arrive during one fsync share the next. The log is a sequence of segments in prewritten, recycled files;
// compaction copies the live records of the oldest segment to the end of the log and recycles its file.
// A scrub rereads the segments periodically, and a damaged record is reported to the owner of its space.
package wal

import (
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"furrow.example/furrow/internal/base/decay"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/vfs"
)

const (
	// unsyncedDelay and unsyncedBytes bound the writes that stay in memory when nobody calls Sync.
	unsyncedDelay = time.Second
	unsyncedBytes = 256 << 10
	// busyBytesPerSecond is the write rate from which a store favors throughput. It is several times that of a radio.
	busyBytesPerSecond = 16 << 20
)

// Store is an open WAL. Except for Run, its methods must be called on the event loop.
type Store struct {
	options Options
	disk    uint64
	index   *recordIndex
	// segments is the unreleased part of the log, oldest first. Records are appended to the last.
	segments []*segment
	pool     *filePool
	// fileBytes is the size of the files of segments, and releasingBytes that of the files whose release has yet to commit.
	fileBytes, releasingBytes int64
	// paddingBytes is the garbage that remained after a compaction of all segments, while files are short.
	paddingBytes int64
	deferred     deferredWrites
	cache        valueCache

	// open collects writes, while writing is being committed or is empty.
	open, writing *batch
	toWriter      chan *batch
	// onAsyncCommit is finishAsyncCommit, allocated once.
	onAsyncCommit func(vfs.FileStatus, error)
	commitAlarm   *platform.Alarm
	stats         Stats
	recentBytes   decay.Sum
	// summary describes the batch that was appended to last.
	summary batchSummary

	scrubber        *scrubber
	damageListeners map[platform.Space]func(platform.Stream, uint64)
	// stateDamaged makes Run return ErrStateDamaged.
	stateDamaged chan struct{}
}

// Stats counts the work of a store since it was opened.
type Stats struct {
	// AsyncCommitCount is the part of CommitCount that Options.Committer has completed.
	CommitCount, AsyncCommitCount int64
	// WrittenBytes includes CompactedBytes and padding, but not the prewriting of files.
	WrittenBytes   int64
	CompactedBytes int64
	ScrubbedBytes  int64
	// DamagedCount is the number of live records that were found damaged. UnrepairedCount of them still are.
	DamagedCount, UnrepairedCount int64
}

// Stats returns the store's counters.
func (s *Store) Stats() Stats {
	stats := s.stats
	stats.UnrepairedCount = s.index.damagedCount
	return stats
}

// Disk returns the id for ident.Member.Disk. It is new if the directory was empty or corrupt.
func (s *Store) Disk() uint64 { return s.disk }

// Put implements platform.Store.
func (s *Store) Put(stream platform.Stream, index uint64, value []byte) {
	if len(value) > platform.MaxValueBytes {
		panic(fmt.Sprintf("put record: value of %d bytes exceeds MaxValueBytes", len(value)))
	}
	s.writeRecord(record{kind: kindPut, stream: stream, index: index, value: value})
}

// Delete implements platform.Store.
func (s *Store) Delete(stream platform.Stream, from, to uint64) {
	s.writeRecord(record{kind: kindDelete, stream: stream, index: from, value: byteOrder.AppendUint64(nil, to)})
}

// Get implements platform.Store.
func (s *Store) Get(stream platform.Stream, index uint64) (value []byte, found bool) {
	if changes := s.deferred.streams[stream]; changes != nil && changes.replacesRecord(index) {
		if put := changes.puts[index]; put != nil {
			return put.record.value, true
		}
		return nil, false
	}
	source, found := s.index.find(stream, index)
	if !found {
		return nil, false
	}
	if value, found = s.cache.findValue(source); found {
		return value, true
	}
	stored := s.readRecord(stream, source)
	if stored.kind == kindDamaged && !stream.Space.IsRepairable() {
		panic(abortedRead{})
	}
	return stored.value, stored.kind == kindPut
}

// ListStreams implements platform.Store.
func (s *Store) ListStreams(space platform.Space) []platform.Stream {
	streams := slices.DeleteFunc(platform.SelectStreams(maps.Keys(s.index.streams), space),
		func(stream platform.Stream) bool { return s.deferred.streams[stream] != nil })
	for stream := range s.deferred.streams {
		if stream.Space == space && len(s.ListIndexes(stream)) > 0 {
			streams = append(streams, stream)
		}
	}
	return platform.SelectStreams(slices.Values(streams), space)
}

// ListIndexes implements platform.Store.
func (s *Store) ListIndexes(stream platform.Stream) (indexes []uint64) {
	for stored := range s.index.streams[stream].listAll() {
		indexes = append(indexes, stored.index)
	}
	if changes := s.deferred.streams[stream]; changes != nil {
		return changes.applyToIndexes(indexes)
	}
	return indexes
}

// IterateIndexes implements platform.Store.
func (s *Store) IterateIndexes(stream platform.Stream) iter.Seq[uint64] {
	if s.deferred.streams[stream] != nil {
		return slices.Values(s.ListIndexes(stream))
	}
	return func(yield func(uint64) bool) {
		for stored := range s.index.streams[stream].listAll() {
			if !yield(stored.index) {
				return
			}
		}
	}
}

// Sync implements platform.Store.
func (s *Store) Sync(done func()) { s.SyncWithin(0, done) }

// SyncWithin implements platform.Store.
func (s *Store) SyncWithin(maxDelay time.Duration, done func()) {
	if len(s.deferred.queue) > 0 {
		s.deferred.queue = append(s.deferred.queue, &deferredCall{done: done})
	} else {
		s.syncAppended(maxDelay, done)
	}
}

// syncAppended is SyncWithin without the deferred writes.
func (s *Store) syncAppended(maxDelay time.Duration, done func()) {
	if len(s.open.data) == 0 && len(s.open.callbacks) == 0 && len(s.writing.data) > 0 {
		s.writing.callbacks = append(s.writing.callbacks, done)
		return
	}
	if len(s.open.data) == 0 {
		maxDelay = 0
	}
	if deadline := s.options.Clock.Now() + maxDelay; len(s.open.callbacks) == 0 || deadline < s.open.deadline {
		s.open.deadline = deadline
	}
	if s.open.callbacks = append(s.open.callbacks, done); len(s.writing.data) == 0 { // Otherwise finishCommit sets the alarm.
		s.commitAlarm.FireWithin(maxDelay)
	}
}

func (s *Store) appendRecord(appended record) location {
	last := s.segments[len(s.segments)-1]
	offset := last.usedBytes
	if len(s.open.data) == 0 {
		offset = alignToPage(offset) + s.summary.measureMarker()
	}
	if offset+int64(appended.size()) > last.header.FileBytes {
		last = s.startSegment(last)
	} else if len(s.open.data) == 0 {
		s.startExtent(last)
	}
	if len(s.open.data) >= unsyncedBytes {
		s.commitAlarm.FireWithin(0)
	}
	return s.encodeRecord(last, appended)
}

func (s *Store) encodeRecord(target *segment, encoded record) location {
	located := locatedRecord{record: encoded, offset: target.usedBytes, byteCount: int64(encoded.size())}
	s.open.data = encoded.appendTo(s.open.data, target.header.Salt)
	s.summary.addRecord(located)
	return target.addRecord(located)
}

// startExtent starts the open batch's writes to target on a new page.
func (s *Store) startExtent(target *segment) {
	s.open.padToPage()
	target.usedBytes = alignToPage(target.usedBytes)
	s.open.extents = append(s.open.extents, extent{segment: target, fileOffset: target.usedBytes, start: len(s.open.data)})
	if target.usedBytes == 0 {
		target.encodedHeader = target.header.appendTo(nil)
		s.open.data = append(s.open.data, target.encodedHeader...)
		target.usedBytes = segmentHeaderBytes
	}
	s.encodeRecord(target, s.summary.encodeMarker(target))
	s.commitAlarm.FireWithin(unsyncedDelay)
}

func (s *Store) startSegment(previous *segment) *segment {
	started := &segment{header: segmentHeader{
		Version:       formatVersion,
		Sequence:      previous.header.Sequence + 1,
		Salt:          rand.Uint64(),
		Disk:          s.disk,
		Owner:         s.options.Owner,
		FileBytes:     s.pool.segmentBytes,
		PreviousBytes: previous.usedBytes,
	}}
	s.segments, s.fileBytes = append(s.segments, started), s.fileBytes+started.header.FileBytes
	s.startExtent(started)
	return started
}

// startCommit starts to write the open batch, unless another is being written.
func (s *Store) startCommit() {
	if len(s.writing.data) > 0 {
		return
	}
	s.open, s.writing = s.writing, s.open
	if len(s.writing.data) == 0 {
		s.finishCommit()
		return
	}
	s.writing.padToPage()
	s.writing.requiredSpareCount = s.countRequiredSpares(s.writing)
	s.stats.CommitCount++
	s.stats.WrittenBytes += int64(len(s.writing.data))
	s.recentBytes.Add(int64(len(s.writing.data)), s.options.Clock.Now())
	s.pool.isStoreBusy.Store(s.isBusy())
	s.dispatchCommit()
}

func (s *Store) isBusy() bool { return s.recentBytes.Value() >= busyBytesPerSecond }

func (s *Store) finishCommit() {
	callbacks := s.writing.callbacks
	s.writing.reset(s.isBusy())
	for _, done := range callbacks {
		done()
	}
	s.pool.recordUsage(s.index.liveBytes, s.fileBytes+s.releasingBytes)
	s.resumeDeferredWrites()
	s.compactSegments()
	switch {
	case len(s.open.data) >= unsyncedBytes:
		s.commitAlarm.FireWithin(0)
	case len(s.open.callbacks) > 0:
		s.commitAlarm.FireWithin(max(0, s.open.deadline-s.options.Clock.Now()))
	case len(s.open.data) > 0:
		s.commitAlarm.FireWithin(unsyncedDelay)
	}
}
