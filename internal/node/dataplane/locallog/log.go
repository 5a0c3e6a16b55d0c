// Package locallog stores the log of a per-node task on its node's disk alone. An entry has committed when it is fsynced.
// A Log offers the parts of a task what they use of a replog.Log.
package locallog

import (
	"encoding/binary"

	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/platform"
)

// windowBytes bounds the entries that wait for their fsync.
const windowBytes = 4 << 20

// Log is one epoch of a log. Its callbacks never run after Close.
type Log struct {
	env      platform.Env
	stream   platform.Stream
	epoch    uint64
	onCommit func(commitIndex uint64)

	firstIndex, lastIndex, commitIndex uint64
	// An offset is the size of all entries before an index, including the trimmed ones.
	firstOffset, commitOffset, endOffset int64
	size                                 flowcontrol.LogSize

	syncAlarm                   *platform.Alarm
	isOpen, isSyncing, isClosed bool
}

// Open continues the log in stream, in the epoch that nextEpoch returns for that of its last entry, or for 0. The first
// call of onCommit follows the fsync of the stored entries.
func Open(env platform.Env, stream platform.Stream, nextEpoch func(lastEpoch uint64) uint64, onCommit func(commitIndex uint64)) *Log {
	l := &Log{env: env, stream: stream, onCommit: onCommit}
	for index := range env.Store.IterateIndexes(stream) {
		if l.lastIndex = index; l.firstIndex == 0 {
			l.firstIndex = index
		}
	}
	l.firstIndex = max(1, l.firstIndex)
	_, l.firstOffset, _ = l.readEntry(l.firstIndex)
	last, lastOffset, _ := l.readEntry(l.lastIndex)
	l.endOffset = lastOffset + int64(len(last.Data))
	l.epoch, l.commitOffset = nextEpoch(last.Epoch), l.endOffset
	l.syncAlarm = platform.NewAlarm(env.Clock, l.syncEntries)
	l.syncAlarm.Reset(0)
	return l
}

// readEntry decodes a stored value, which is the entry's epoch and offset as varints, and then its data.
func (l *Log) readEntry(index uint64) (entry replog.Entry, offset int64, found bool) {
	value, found := l.env.Store.Get(l.stream, index)
	epoch, epochBytes := binary.Uvarint(value)
	storedOffset, offsetBytes := binary.Uvarint(value[max(0, epochBytes):])
	if !found || epochBytes <= 0 || offsetBytes <= 0 {
		return replog.Entry{}, 0, false
	}
	return replog.Entry{Index: index, Epoch: epoch, Data: value[epochBytes+offsetBytes:]}, int64(storedOffset), true
}

// Append adds an entry, and returns its index.
func (l *Log) Append(data []byte) uint64 {
	value := binary.AppendUvarint(binary.AppendUvarint(make([]byte, 0, len(data)+2*binary.MaxVarintLen64), l.epoch), uint64(l.endOffset))
	l.lastIndex, l.endOffset = l.lastIndex+1, l.endOffset+int64(len(data))
	l.env.Store.Put(l.stream, l.lastIndex, append(value, data...))
	if !l.isSyncing && !l.syncAlarm.IsPending() {
		l.syncAlarm.Reset(0)
	}
	return l.lastIndex
}

func (l *Log) syncEntries() {
	index, offset := l.lastIndex, l.endOffset
	l.isSyncing = true
	l.env.Store.Sync(func() {
		if l.isClosed {
			return
		}
		l.isOpen, l.isSyncing, l.commitIndex, l.commitOffset = true, false, index, offset
		if l.lastIndex > index {
			l.syncAlarm.Reset(0)
		}
		l.onCommit(index)
	})
}

// Read passes done, within this call, the entries from from on, up to about maxBytes. They end before a damaged one.
func (l *Log) Read(from uint64, maxBytes int, done func([]replog.Entry)) {
	if l.isClosed {
		return
	}
	var entries []replog.Entry
	for index := max(from, l.firstIndex); index <= l.lastIndex && maxBytes > 0; index++ {
		entry, _, found := l.readEntry(index)
		if !found {
			break
		}
		entries, maxBytes = append(entries, entry), maxBytes-len(entry.Data)
	}
	done(entries)
}

// Trim deletes the entries before firstIndex, which is at most the last index.
func (l *Log) Trim(firstIndex uint64) {
	if firstIndex > l.firstIndex {
		l.env.Store.Delete(l.stream, 0, firstIndex)
		_, offset, _ := l.readEntry(firstIndex)
		l.firstIndex, l.firstOffset = firstIndex, max(l.firstOffset, offset)
	}
}

// ConfirmOwnership calls done as an event of its own. The log has no other owner.
func (l *Log) ConfirmOwnership(done func()) {
	l.env.Clock.AfterFunc(0, func() {
		if !l.isClosed {
			done()
		}
	})
}

// Close leaves the entries in the store.
func (l *Log) Close() {
	l.isClosed = true
	l.syncAlarm.Stop()
}

// Epoch returns the epoch of new entries.
func (l *Log) Epoch() uint64 { return l.epoch }

// Ballot equals Epoch.
func (l *Log) Ballot() uint64 { return l.epoch }

// FirstIndex returns the first entry that is not trimmed.
func (l *Log) FirstIndex() uint64 { return l.firstIndex }

// LastIndex returns the last entry, or 0.
func (l *Log) LastIndex() uint64 { return l.lastIndex }

// CommitIndex returns the last entry that is known to be fsynced.
func (l *Log) CommitIndex() uint64 { return l.commitIndex }

// RetainedBytes returns the size of all entries.
func (l *Log) RetainedBytes() int64 { return max(0, l.endOffset-l.firstOffset) }

// UncommittedBytes returns the size of the entries after CommitIndex.
func (l *Log) UncommittedBytes() int64 { return l.endOffset - l.commitOffset }
