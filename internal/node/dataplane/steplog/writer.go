package steplog

import (
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

// fragmentBytes is the size above which a record is fragmented. It leaves room for the fields of Entry and Fragment.
const fragmentBytes = replog.MaxEntryBytes - 64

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

	// waiters is sorted by index. It is empty exactly when every entry is known to be committed.
	waiters []waiter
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
		checkpointIndex:      history.CheckpointIndex,
		bytesSinceCheckpoint: history.bytesSinceCheckpoint,
		waiters:              []waiter{{index: log.LastIndex(), callback: func() {}}}, // The adopted entries.
	}
}

// State returns the effect of all records, including those that have not committed yet.
func (w *Writer) State() *State { return w.state }

// BytesSinceCheckpoint returns the size of the records after the start of the last checkpoint, without its snapshot.
func (w *Writer) BytesSinceCheckpoint() int64 { return w.bytesSinceCheckpoint }

// Append adds a record to the log and applies it to the State. It fills in the sequence numbers of a step's routes,
// and the state of a checkpoint.
func (w *Writer) Append(content *steplogpb.Record) Record {
	if content.Checkpoint != nil {
		content.Checkpoint.State = w.state.encode()
	}
	w.assignSequences(content.Step)
	record := Record{Record: content, Index: w.log.LastIndex() + 1, Epoch: w.epoch, EncodedBytes: content.SizeVT()}

	last := &steplogpb.Entry{Content: &steplogpb.Entry_Record{Record: content}}
	if record.EncodedBytes > fragmentBytes {
		last = w.appendLeadingFragments(platform.Encode(content))
	}
	w.trackCheckpoint(record) // Only the record's last entry may name a checkpoint that the record completes.
	record.LastIndex = w.appendEntry(last)

	w.state.apply(record)
	w.waiters = append(w.waiters, waiter{index: record.LastIndex, record: record})
	return record
}

// AfterCommit runs callback when all records that are in the log now have committed, which may be at once.
func (w *Writer) AfterCommit(callback func()) {
	if len(w.waiters) == 0 {
		callback()
		return
	}
	w.waiters = append(w.waiters, waiter{index: w.log.LastIndex(), callback: callback})
}

// ConfirmOwnership runs callback after a commit that began after this call. An owner that has been replaced without
// noticing commits nothing, so an answer that callback gives from the State is not stale.
func (w *Writer) ConfirmOwnership(callback func()) {
	w.Append(&steplogpb.Record{})
	w.AfterCommit(callback)
}

// Commit reports that the log has completed its failover, and has committed all entries up to commitIndex.
func (w *Writer) Commit(commitIndex uint64) {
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
		w.bytesSinceCheckpoint = 0
	case record.SnapshotChunk != nil:
		w.missingSnapshotBytes -= uint64(len(record.SnapshotChunk.Data))
	default:
		w.bytesSinceCheckpoint += int64(record.EncodedBytes)
		return
	}
	if w.missingSnapshotBytes == 0 {
		w.checkpointIndex = w.openCheckpointIndex
	}
}

// appendLeadingFragments appends all fragments of data but the last, which it returns.
func (w *Writer) appendLeadingFragments(data []byte) *steplogpb.Entry {
	for ordinal := uint32(0); ; ordinal++ {
		size := min(len(data), fragmentBytes)
		fragment := &steplogpb.Fragment{Ordinal: ordinal, IsLast: size == len(data), Data: data[:size]}
		entry := &steplogpb.Entry{Content: &steplogpb.Entry_Fragment{Fragment: fragment}}
		if fragment.IsLast {
			return entry
		}
		w.appendEntry(entry)
		data = data[size:]
	}
}

func (w *Writer) appendEntry(entry *steplogpb.Entry) uint64 {
	if w.checkpointIndex != 0 {
		index := w.log.LastIndex() + 1
		entry.CheckpointSpan = index - w.checkpointIndex + 1
	}
	return w.log.Append(platform.Encode(entry))
}
