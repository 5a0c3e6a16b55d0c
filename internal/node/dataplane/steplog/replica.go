package steplog

import (
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/replog"
)

// maxReadFragments bounds the time of ReadRecord. It suffices for a step that has one message of 16 MiB.
const maxReadFragments = (16<<20)/fragmentBytes + 2

// Replicas is the part of replog.Service that reads this node's copies of logs.
type Replicas interface {
	ReadLocal(task ident.TaskID, index, epoch uint64) (data []byte, found bool)
	LocalCommitted(task ident.TaskID) (first, last uint64)
	ReadLocalCommitted(task ident.TaskID, index uint64) (replog.Entry, bool)
}

// LocalReplica reads this node's copy of one log, which may be incomplete, outdated or absent.
type LocalReplica struct {
	Replicas Replicas
	Task     ident.TaskID
}

// CommitIndex returns the last entry that this node holds and knows to be committed, or 0.
func (r LocalReplica) CommitIndex() uint64 {
	first, last := r.Replicas.LocalCommitted(r.Task)
	if first > last {
		return 0
	}
	return last
}

// Read implements Reader for committed entries. It passes no entry if this node lacks the one at from.
func (r LocalReplica) Read(from uint64, maxBytes int, done func([]replog.Entry)) {
	var entries []replog.Entry
	for index := from; maxBytes > 0; index++ {
		entry, found := r.Replicas.ReadLocalCommitted(r.Task, index)
		if !found {
			break
		}
		entries = append(entries, entry)
		maxBytes -= len(entry.Data)
	}
	done(entries)
}

// ReadRecord returns the record whose first entry has the given index and creating epoch, unless it has more than
// maxReadFragments entries.
func (r LocalReplica) ReadRecord(index, epoch uint64) (Record, bool) {
	var decoder Decoder
	for next := index; ; next++ {
		data, found := r.Replicas.ReadLocal(r.Task, next, epoch)
		if !found {
			return Record{}, false
		}
		record, isComplete, err := decoder.Decode(replog.Entry{Index: next, Epoch: epoch, Data: data})
		if isComplete || err != nil {
			return record, isComplete && record.Index == index
		}
		if next == index && r.hasFragment(index, epoch, maxReadFragments) {
			return Record{}, false
		}
	}
}

// hasFragment reports whether the record that starts at index has a fragment with the given ordinal.
func (r LocalReplica) hasFragment(index, epoch uint64, ordinal uint32) bool {
	data, _ := r.Replicas.ReadLocal(r.Task, index+uint64(ordinal), epoch)
	entry, err := decodeEntry(replog.Entry{Data: data})
	return err == nil && entry.GetFragment().GetOrdinal() == ordinal
}

// EndsWithinMessage reports whether the last committed entry has only a part of a large output or input.
func (r LocalReplica) EndsWithinMessage() bool {
	last, found := r.Replicas.ReadLocalCommitted(r.Task, r.CommitIndex())
	if !found {
		return false
	}
	entry, err := decodeEntry(last)
	return err == nil && (entry.GetFragment() != nil && !entry.GetFragment().IsLast || entry.GetRecord().GetInputRange() != nil)
}

// CheckpointSummary describes a checkpoint without its snapshot.
type CheckpointSummary struct {
	// HasStep means that the checkpoint commits with a step, which is never replayed.
	HasStep       bool
	SnapshotBytes uint64
	Inputs        InputPositions
	HasKeyedState bool
}

// FindCheckpointIndex returns the last checkpoint that this node knows to be committed, or 0.
func (r LocalReplica) FindCheckpointIndex() uint64 {
	last, found := r.Replicas.ReadLocalCommitted(r.Task, r.CommitIndex())
	if !found {
		return 0
	}
	index, _ := findCheckpointIndex(last) // The owner reports an entry that cannot be decoded.
	return index
}

// ReadCheckpoint returns the committed checkpoint that starts at index.
func (r LocalReplica) ReadCheckpoint(index uint64) (CheckpointSummary, bool) {
	entry, found := r.Replicas.ReadLocalCommitted(r.Task, index)
	if !found {
		return CheckpointSummary{}, false
	}
	record, found := r.ReadRecord(index, entry.Epoch)
	if !found || record.Checkpoint == nil || record.checkBatch() != nil {
		return CheckpointSummary{}, false
	}
	return summarizeCheckpoint(record), true
}

func summarizeCheckpoint(record Record) CheckpointSummary {
	state := decodeState(record.Checkpoint.State)
	state.applyBatch(record)
	hasKeyedState := state.keyedStartIndex != 0 && !record.Checkpoint.HasSnapshot
	return CheckpointSummary{HasStep: record.Step != nil, SnapshotBytes: record.Checkpoint.SnapshotBytes, Inputs: state.inputs, HasKeyedState: hasKeyedState}
}

// IsCheckpointCurrent reports whether this copy's committed entries reach into epoch, and the entries that follow
// them complete no newer checkpoint.
func (r LocalReplica) IsCheckpointCurrent(epoch uint64) bool {
	last, found := r.Replicas.ReadLocalCommitted(r.Task, r.CommitIndex())
	if !found || last.Epoch != epoch {
		return false
	}
	for {
		data, found := r.Replicas.ReadLocal(r.Task, last.Index+1, epoch)
		if !found {
			index, err := findCheckpointIndex(last)
			return err == nil && index == r.FindCheckpointIndex()
		}
		last = replog.Entry{Index: last.Index + 1, Epoch: epoch, Data: data}
	}
}
