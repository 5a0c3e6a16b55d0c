// Package keyedstate uses a task's replicated log as the store of its keyed state.
//
// A value stays in the record that wrote it, so the log's replication, fencing and repair apply to it unchanged. A
// Directory, mostly on disk, maps each entry to that record. Compaction appends the oldest live values again, so that the
// log can be trimmed. Every write names its key, so that the state can be divided by key without running task code.
package keyedstate

import (
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// Writes share a record up to RecordBytes and maxRecordWrites. Reading one value reads its whole record.
const (
	RecordBytes     = 16 << 10
	maxRecordWrites = 32
)

// Directory locates the entries of one task. PageCache.NewDirectory creates one.
type Directory struct {
	// OnDamage runs when a page on disk proves to be lost, possibly within a method. Only Load may be used afterwards.
	OnDamage func()

	index     index
	liveBytes int64
	// maxEntryBytes is the size of the largest entry so far, which may have been deleted since.
	entryCount, maxEntryBytes int64
	// staged holds the writes, appended in stagedEpoch, whose step has yet to follow.
	staged      []stagedWrite
	stagedEpoch uint64

	// nextIndex is the first log entry that Load has not passed to decoder.
	nextIndex uint64
	decoder   writeDecoder
}

type stagedWrite struct {
	id       []byte
	location location
}

// Close makes d empty, and deletes its pages.
func (d *Directory) Close() {
	d.index.clear()
	*d = Directory{OnDamage: d.OnDamage, index: d.index}
}

// IsDamaged reports whether d has lost a page, so that the results of its methods are invalid.
func (d *Directory) IsDamaged() bool { return d.index.isDamaged }

// CountLiveBytes returns the encoded size of all entries.
func (d *Directory) CountLiveBytes() int64 { return d.liveBytes }

// CountStoredBytes bounds the size of the log entries that hold the state after a compaction.
func (d *Directory) CountStoredBytes() int64 {
	const framingBytes = 5
	return d.liveBytes + d.liveBytes/maxRecordWrites + framingBytes*d.entryCount
}

// CountMaxRecordBytes bounds the size of the live writes of one record, which compaction can only copy together.
func (d *Directory) CountMaxRecordBytes() int64 { return min(d.liveBytes, d.maxEntryBytes+RecordBytes) }

// ApplyRecord must receive, in log order, every record that has writes or a step.
func (d *Directory) ApplyRecord(record steplog.Record) {
	if record.Epoch != d.stagedEpoch { // A failover has separated the staged writes from their step.
		d.staged, d.stagedEpoch = nil, record.Epoch
	}
	for _, write := range record.KeyedWrites {
		staged := stagedWrite{id: encodeID(write.Key, write.Name)}
		if !write.IsDeleted {
			staged.location = location{recordIndex: record.Index, byteCount: uint64(max(1, write.SizeVT()))}
		}
		d.staged = append(d.staged, staged)
	}
	if record.IsStaged {
		return
	}
	for _, write := range d.staged {
		previous := d.index.swapLocation(write.id, write.location)
		d.liveBytes += int64(write.location.byteCount) - int64(previous.byteCount)
		d.entryCount += int64(min(1, write.location.byteCount)) - int64(min(1, previous.byteCount))
		d.maxEntryBytes = max(d.maxEntryBytes, int64(write.location.byteCount))
	}
	d.staged = nil
}

// ListLiveWrites returns the writes of records that hold the current value of their entry.
func (d *Directory) ListLiveWrites(records []steplog.Record) (live []*steplogpb.KeyedWrite) {
	for _, record := range records {
		for _, write := range record.KeyedWrites {
			if d.index.getLocation(encodeID(write.Key, write.Name)).recordIndex == record.Index {
				live = append(live, write)
			}
		}
	}
	return live
}

// AttachWrites returns the records that commit writes, which are for distinct entries, atomically with last. They must
// be appended consecutively.
func AttachWrites(last *steplogpb.Record, writes []*steplogpb.KeyedWrite) (records []*steplogpb.Record) {
	if len(writes) == 0 {
		return []*steplogpb.Record{last}
	}
	current, byteCount := last, last.SizeVT()
	for _, write := range writes {
		if byteCount += write.SizeVT(); byteCount > RecordBytes || len(current.KeyedWrites) == maxRecordWrites {
			current, byteCount = &steplogpb.Record{IsStaged: true}, write.SizeVT()
			records = append(records, current)
		}
		current.KeyedWrites = append(current.KeyedWrites, write)
	}
	return append(records, last)
}
