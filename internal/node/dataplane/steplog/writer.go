package steplog

import (
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

// maxUncommittedBytes is the size of the uncommitted entries at which further ones wait in a Writer's queue. It bounds
// what one callback encodes, stores and sends.
const maxUncommittedBytes = 4 << 20

// Appender is the part of replog.Log that a Writer uses.
type Appender interface {
	Append(data []byte) (index uint64)
	LastIndex() uint64
}

// Writer appends records to the log of a task that this node owns.
type Writer struct {
	log   Appender
	epoch uint64
	state *State
	// onCommit receives each appended record when it has committed, in log order.
	onCommit func(Record)

	// checkpointIndex is the last complete checkpoint. The one at openCheckpointIndex lacks missingSnapshotBytes.
	checkpointIndex      uint64
	openCheckpointIndex  uint64
	missingSnapshotBytes uint64
	bytesSinceCheckpoint int64
	emptyRecordCount     int64

	// lastIndex is the last entry of the last record, which may still be in queue.
	lastIndex uint64
	queue     []queuedRecord
	// uncommittedSizes has the sizes of the log's last entries. uncommittedBytes is their sum.
	uncommittedSizes []int
	uncommittedBytes int

	// waiters is sorted by index. It is empty exactly when every entry is known to be committed.
	waiters []waiter
}

// queuedRecord is a record with entries that are not in the log yet.
type queuedRecord struct {
	Record
	// fragments is nil for a record of one entry.
	fragments *fragmenter
	// Only the record's last entry may name a checkpoint that the record completes.
	checkpointIndexBefore, checkpointIndexAfter uint64
}

// waiter is a record or a callback that waits for the commit of index.
type waiter struct {
	index    uint64
	record   Record
	callback func()
}

// NewWriter continues a log whose entries are those of history, and takes over the history's State.
func NewWriter(log Appender, epoch uint64, history *History, onCommit func(Record)) *Writer {
	return &Writer{
		log:                  log,
		epoch:                epoch,
		state:                history.State,
		onCommit:             onCommit,
		lastIndex:            log.LastIndex(),
		checkpointIndex:      history.CheckpointIndex,
		bytesSinceCheckpoint: history.bytesSinceCheckpoint + int64(history.decoder.partial.EncodedBytes),
		emptyRecordCount:     history.emptyRecordCount,
		waiters:              []waiter{{index: log.LastIndex(), callback: func() {}}}, // The adopted entries.
	}
}

// State returns the effect of all records, including those that have not committed yet.
func (w *Writer) State() *State { return w.state }

// BytesSinceCheckpoint returns the size of the records after the start of the last checkpoint, without its snapshot.
func (w *Writer) BytesSinceCheckpoint() int64 { return w.bytesSinceCheckpoint }

// CountEmptyRecordBytes returns about how much disk space the empty records after the start of the last checkpoint take.
func (w *Writer) CountEmptyRecordBytes() int64 {
	const storedBytes = 48
	return w.emptyRecordCount * storedBytes
}

// GetNextIndex returns the index of the next record.
func (w *Writer) GetNextIndex() uint64 { return w.lastIndex + 1 }

// HasQueuedEntries reports whether the log lacks entries of appended records. They follow as earlier entries commit.
func (w *Writer) HasQueuedEntries() bool { return len(w.queue) > 0 }

// Append adds a record to the log and applies it to the State. It fills in the sequence numbers of a step's routes,
// and the state of a checkpoint. content must not be modified afterwards.
func (w *Writer) Append(content *steplogpb.Record) Record {
	return w.AppendBatch(content, func(Record) {})
}

// AppendBatch is like Append, and calls onApply with each step of a batch when the State has reached it.
func (w *Writer) AppendBatch(content *steplogpb.Record, onApply func(Record)) Record {
	if content.Checkpoint != nil {
		content.Checkpoint.State = w.state.encode()
	}
	w.assignSequences(content.Step)
	record := Record{Record: content, Index: w.lastIndex + 1, LastIndex: w.lastIndex + 1, Epoch: w.epoch, EncodedBytes: content.SizeVT()}
	queued := queuedRecord{checkpointIndexBefore: w.checkpointIndex}
	if maxBytes := record.selectFragmentBytes(); record.EncodedBytes > maxBytes {
		queued.fragments = newFragmenter(content, maxBytes)
		record.EncodedBytes = queued.fragments.remainingBytes
		record.LastIndex += uint64((record.EncodedBytes - 1) / maxBytes)
	}
	w.trackCheckpoint(record)
	queued.Record, queued.checkpointIndexAfter = record, w.checkpointIndex
	w.lastIndex = record.LastIndex
	if w.HasQueuedEntries() || !w.appendEntries(queued) {
		w.queue = append(w.queue, queued)
	}

	w.waiters = append(w.waiters, waiter{index: record.LastIndex, record: record})
	for _, part := range record.splitBatch() {
		w.state.apply(part)
		onApply(part)
	}
	record.removeBatchedOutputs()
	return record
}

// AfterCommit runs callback when all records appended so far have committed, which may be at once.
func (w *Writer) AfterCommit(callback func()) {
	if len(w.waiters) == 0 {
		callback()
		return
	}
	w.waiters = append(w.waiters, waiter{index: w.lastIndex, callback: callback})
}

// Commit reports that the log has completed its failover, and has committed all entries up to commitIndex.
func (w *Writer) Commit(commitIndex uint64) {
	for uint64(len(w.uncommittedSizes)) > w.log.LastIndex()-commitIndex {
		w.uncommittedBytes -= w.uncommittedSizes[0]
		w.uncommittedSizes = w.uncommittedSizes[1:]
	}
	for w.HasQueuedEntries() && w.appendEntries(w.queue[0]) {
		w.queue[0] = queuedRecord{}
		w.queue = w.queue[1:]
	}
	for len(w.waiters) > 0 && w.waiters[0].index <= commitIndex {
		next := w.waiters[0]
		w.waiters[0] = waiter{}
		w.waiters = w.waiters[1:]
		if next.callback != nil {
			next.callback()
		} else {
			w.onCommit(next.record)
		}
	}
}

func (w *Writer) assignSequences(step *steplogpb.Step) {
	for _, output := range step.GetOutputs() {
		for _, route := range output.Routes {
			route.Sequence = w.state.outputs[Edge(route.Edge)].Sequence + 1
			w.state.outputs[Edge(route.Edge)] = Position{Sequence: route.Sequence} // State.apply completes it.
		}
	}
}

func (w *Writer) trackCheckpoint(record Record) {
	switch {
	case record.Checkpoint != nil:
		w.openCheckpointIndex = record.Index
		w.missingSnapshotBytes = record.Checkpoint.SnapshotBytes - uint64(len(record.Checkpoint.Data))
		w.bytesSinceCheckpoint, w.emptyRecordCount = 0, 0
	case record.SnapshotChunk != nil:
		w.missingSnapshotBytes -= uint64(len(record.SnapshotChunk.Data))
	default:
		w.bytesSinceCheckpoint += int64(record.EncodedBytes)
		if record.EncodedBytes == 0 {
			w.emptyRecordCount++
		}
		return
	}
	if w.missingSnapshotBytes == 0 {
		w.checkpointIndex = w.openCheckpointIndex
	}
}

// appendEntries continues to append the entries of a record, and reports whether it has reached the last.
func (w *Writer) appendEntries(queued queuedRecord) bool {
	for index := w.log.LastIndex() + 1; index <= queued.LastIndex; index++ {
		if w.uncommittedBytes >= maxUncommittedBytes {
			return false
		}
		entry := &steplogpb.Entry{Content: &steplogpb.Entry_Record{Record: queued.Record.Record}}
		if queued.fragments != nil {
			entry.Content = &steplogpb.Entry_Fragment{Fragment: queued.fragments.takeFragment()}
		}
		checkpointIndex := queued.checkpointIndexBefore
		if index == queued.LastIndex {
			checkpointIndex = queued.checkpointIndexAfter
		}
		if checkpointIndex != 0 {
			entry.CheckpointSpan = index - checkpointIndex + 1
		}
		data := platform.Encode(entry)
		w.log.Append(data)
		w.uncommittedSizes = append(w.uncommittedSizes, len(data))
		w.uncommittedBytes += len(data)
	}
	return true
}
