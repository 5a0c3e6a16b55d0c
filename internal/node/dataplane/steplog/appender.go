package steplog

import (
	"time"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

// maxUncommittedBytes is the size of the uncommitted entries at which further ones wait in an Appender's queue. It bounds
// what one callback encodes, stores and sends.
const maxUncommittedBytes = 4 << 20

// Log is the part of replog.Log that an Appender uses.
type Log interface {
	Epoch() uint64
	Append(data []byte) (index uint64)
	LastIndex() uint64
	HasCheckpointCapacity() bool
	ConfirmOwnership(done func())
}

// Appender is the only way to write the log of a task that this node owns. It checks each record against the State,
// and adds the sequence numbers of outputs and the time that has elapsed for timers.
type Appender struct {
	// HasProtocol4, if not nil, reports whether all nodes can use the small fragments of a large payload.
	HasProtocol4 func() bool
	// GetMaxTTL, if not nil, returns the longest ttl of the pipeline, or 0.
	GetMaxTTL func() time.Duration

	log        Log
	epoch      uint64
	timerClock timerClock
	ageClock   ageClock
	// isOpen means that the log has completed its failover.
	isOpen bool
	state  *State
	// onCommit receives each appended record when it has committed, in log order.
	onCommit func(Record)

	// checkpointIndex is the last complete checkpoint. The one at openCheckpointIndex lacks missingSnapshotBytes.
	checkpointIndex      uint64
	openCheckpointIndex  uint64
	missingSnapshotBytes uint64
	bytesSinceCheckpoint int64
	emptyRecordCount     int64

	prefix               InputPrefix
	isLargeInputRepeated bool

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

// NewAppender continues a log whose entries are those of history, and takes over the history's State.
func NewAppender(clock platform.Clock, log Log, history *History, onCommit func(Record)) *Appender {
	a := &Appender{
		log:                  log,
		epoch:                log.Epoch(),
		state:                history.State,
		onCommit:             onCommit,
		lastIndex:            log.LastIndex(),
		checkpointIndex:      history.CheckpointIndex,
		bytesSinceCheckpoint: history.bytesSinceCheckpoint + int64(history.decoder.partial.EncodedBytes),
		emptyRecordCount:     history.emptyRecordCount,
		waiters:              []waiter{{index: log.LastIndex(), callback: func() {}}}, // The adopted entries.
	}
	a.prefix, history.prefix = history.prefix, InputPrefix{}
	a.startTimerClock(clock)
	a.startAgeClock(clock)
	return a
}

// State returns the effect of all records, including those that have not committed yet.
func (a *Appender) State() *State { return a.state }

// BytesSinceCheckpoint returns the size of the records after the start of the last checkpoint, without its snapshot.
func (a *Appender) BytesSinceCheckpoint() int64 { return a.bytesSinceCheckpoint }

// CountEmptyRecordBytes returns about how much disk space the empty records after the start of the last checkpoint take.
func (a *Appender) CountEmptyRecordBytes() int64 {
	const storedBytes = 48
	return a.emptyRecordCount * storedBytes
}

// GetNextIndex returns the index of the next record.
func (a *Appender) GetNextIndex() uint64 { return a.lastIndex + 1 }

// HasQueuedEntries reports whether the log lacks entries of appended records. They follow as earlier entries commit.
func (a *Appender) HasQueuedEntries() bool { return len(a.queue) > 0 }

// Append adds a record to the log and applies it to the State. It fills in the sequence numbers of a step's routes,
// and the state of a checkpoint. content must not be modified afterwards.
func (a *Appender) Append(content *steplogpb.Record) Record {
	return a.AppendBatch(content, func(Record) {})
}

// AppendBatch is like Append, and calls onApply with each step of a batch when the State has reached it.
func (a *Appender) AppendBatch(content *steplogpb.Record, onApply func(Record)) Record {
	a.assertRecord(content)
	if content.Step != nil || content.Checkpoint != nil {
		a.addElapsedTime(content)
		a.addAgeClock(content)
	}
	if content.Checkpoint != nil {
		content.Checkpoint.State = a.state.encode()
	}
	a.assignSequences(content.Step)
	a.removeInputPrefix(content)
	record := Record{Record: content, Index: a.lastIndex + 1, LastIndex: a.lastIndex + 1, Epoch: a.epoch, EncodedBytes: content.SizeVT()}
	queued := queuedRecord{checkpointIndexBefore: a.checkpointIndex}
	maxBytes := record.selectFragmentBytes()
	if a.HasProtocol4 != nil && (record.HasLargePayload() || len(content.Step.GetPublished().GetPayload()) > LargePayloadBytes) && a.HasProtocol4() {
		maxBytes = largeFragmentBytes
	}
	if content.InputRange == nil {
		a.prefix.interleavedBytes += record.EncodedBytes
	}
	if record.EncodedBytes > maxBytes {
		queued.fragments = newFragmenter(content, maxBytes)
		record.EncodedBytes = queued.fragments.remainingBytes
		record.LastIndex += uint64((record.EncodedBytes - 1) / maxBytes)
	}
	a.trackCheckpoint(record)
	queued.Record, queued.checkpointIndexAfter = record, a.checkpointIndex
	a.lastIndex = record.LastIndex

	a.waiters = append(a.waiters, waiter{index: record.LastIndex, record: record})
	for _, part := range record.splitBatch() {
		a.state.assertStep(part)
		a.state.apply(part)
		onApply(part)
	}
	record.removeBatchedOutputs()
	if a.HasQueuedEntries() || !a.appendEntries(queued) {
		a.queue = append(a.queue, queued)
	}
	return record
}

// AfterCommit runs callback when all records appended so far have committed, which may be at once.
func (a *Appender) AfterCommit(callback func()) {
	if len(a.waiters) == 0 {
		callback()
		return
	}
	a.waiters = append(a.waiters, waiter{index: a.lastIndex, callback: callback})
}

// ConfirmOwnership runs callback once the log has committed, and its followers have confirmed after this call that the
// owner was not replaced. It appends no record, so that reading takes no disk space.
func (a *Appender) ConfirmOwnership(callback func()) {
	pendingCount := 2
	finishPart := func() {
		if pendingCount--; pendingCount == 0 {
			callback()
		}
	}
	a.log.ConfirmOwnership(finishPart)
	a.AfterCommit(finishPart)
}

// Commit reports that the log has completed its failover, and has committed all entries up to commitIndex.
func (a *Appender) Commit(commitIndex uint64) {
	a.isOpen = true
	for uint64(len(a.uncommittedSizes)) > a.log.LastIndex()-commitIndex {
		a.uncommittedBytes -= a.uncommittedSizes[0]
		a.uncommittedSizes = a.uncommittedSizes[1:]
	}
	for a.HasQueuedEntries() && a.appendEntries(a.queue[0]) {
		a.queue[0] = queuedRecord{}
		a.queue = a.queue[1:]
	}
	for len(a.waiters) > 0 && a.waiters[0].index <= commitIndex {
		next := a.waiters[0]
		a.waiters[0] = waiter{}
		a.waiters = a.waiters[1:]
		if next.callback != nil {
			next.callback()
		} else {
			a.onCommit(next.record)
		}
	}
}

func (a *Appender) assignSequences(step *steplogpb.Step) {
	for _, output := range step.GetOutputs() {
		for _, route := range output.Routes {
			route.Sequence = a.state.outputs[Edge(route.Edge)].Sequence + 1
			a.state.outputs[Edge(route.Edge)] = Position{Sequence: route.Sequence} // State.apply completes it.
		}
	}
}

func (a *Appender) trackCheckpoint(record Record) {
	switch {
	case record.Checkpoint != nil:
		a.openCheckpointIndex = record.Index
		a.missingSnapshotBytes = record.Checkpoint.SnapshotBytes - uint64(len(record.Checkpoint.Data))
		a.bytesSinceCheckpoint, a.emptyRecordCount = int64(record.EncodedBytes)-record.CountCheckpointBytes(), 0
	case record.SnapshotChunk != nil:
		a.missingSnapshotBytes -= uint64(len(record.SnapshotChunk.Data))
	default:
		a.bytesSinceCheckpoint += int64(record.EncodedBytes)
		if record.EncodedBytes == 0 {
			a.emptyRecordCount++
		}
		return
	}
	if a.missingSnapshotBytes == 0 {
		a.checkpointIndex = a.openCheckpointIndex
	}
}

// appendEntries continues to append the entries of a record, and reports whether it has reached the last.
func (a *Appender) appendEntries(queued queuedRecord) bool {
	for index := a.log.LastIndex() + 1; index <= queued.LastIndex; index++ {
		if a.uncommittedBytes >= maxUncommittedBytes {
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
		a.log.Append(data)
		a.uncommittedSizes = append(a.uncommittedSizes, len(data))
		a.uncommittedBytes += len(data)
	}
	return true
}
