package steplog

import (
	"fmt"
	"maps"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// History is what recovery needs from a log: its last complete checkpoint and the steps that followed.
type History struct {
	// CheckpointIndex is the first entry of the checkpoint, or 0 if the task starts from its initial state.
	CheckpointIndex uint64
	// CheckpointBytes is the size of the checkpoint's records.
	CheckpointBytes int64
	// HasSnapshot is false without a checkpoint, and for that of a stateless task.
	HasSnapshot bool
	// FirstChunk is the start of the snapshot, which has SnapshotBytes. NewSnapshotReader reads the rest from the log.
	FirstChunk    []byte
	SnapshotBytes uint64
	// SnapshotRevision is the pipeline revision whose code took the snapshot.
	SnapshotRevision uint64
	// CheckpointTimers holds the timers that were pending at the snapshot.
	CheckpointTimers []*steplogpb.Timer
	// Steps holds the steps that need replay after the snapshot, without the payloads of their outputs.
	Steps []Record
	// StepRevisions holds the distinct pipeline revisions of Steps, in log order.
	StepRevisions []uint64
	// CodeChecksums holds the Step.code_checksum of those revisions, or 0.
	CodeChecksums []uint32
	// MaxRevision is the highest revision whose code took the snapshot or ran one of Steps, or whose layout the task has used.
	// It is at least the revision before which the task has released its code.
	MaxRevision uint64
	// TrailingSnapshotCount is the number of complete checkpoints of a continuous history that follow its last step.
	TrailingSnapshotCount uint32
	// StepCountSinceCheckpoint counts the steps after CheckpointIndex that need replay, including those removed from Steps.
	StepCountSinceCheckpoint int64
	// State is the effect of all records up to LastIndex.
	State *State
	// LastIndex is the last entry that was read.
	LastIndex uint64

	// replayStart holds the position before the first input of Steps, for each upstream task that has one.
	replayStart   InputPositions
	hasCheckpoint bool
	// log is the reader of the last load. snapshotRecord holds FirstChunk, and foundSnapshotBytes counts it and the later chunks.
	log                  Reader
	snapshotRecord       struct{ index, lastIndex uint64 }
	foundSnapshotBytes   uint64
	bytesSinceCheckpoint int64
	emptyRecordCount     int64
	decoder              Decoder
	prefix               InputPrefix
	// laterCheckpointCount is the number of incomplete checkpoints that have started after CheckpointIndex.
	laterCheckpointCount uint32
	later                laterCheckpoint
	isContinuous         bool
}

func newHistory(checkpointIndex uint64) *History {
	return &History{
		CheckpointIndex: checkpointIndex,
		State:           decodeState(nil),
		LastIndex:       max(checkpointIndex, 1) - 1,
		replayStart:     InputPositions{},
		decoder:         Decoder{MaxPayloadBytes: maxDeadLetterCopyBytes},
	}
}

// FindReplayStart returns the positions after which a recovery from this history needs its inputs.
func (h *History) FindReplayStart() InputPositions {
	positions := h.State.CopyInputs()
	maps.Copy(positions, h.replayStart)
	return positions
}

// HasTaskState reports whether stateful code has left a snapshot to restore or steps to replay.
func (h *History) HasTaskState() bool { return h.HasSnapshot || len(h.Steps) > 0 }

// addEntry extends the history by the entry after LastIndex. It lowers LastIndex if a record must be read again.
func (h *History) addEntry(entry replog.Entry) error {
	if entry.Index != h.LastIndex+1 {
		return newFormatError(h.LastIndex+1, "it was trimmed, and recovery needs it")
	}
	h.LastIndex++
	previous := h.decoder.partial
	record, isComplete, err := h.decoder.Decode(entry)
	if previous.Index != record.Index && previous.Index != h.decoder.partial.Index { // Only a checkpoint frees the fragments of an incomplete record.
		h.bytesSinceCheckpoint += int64(previous.EncodedBytes)
	}
	if !isComplete {
		return err
	}
	if err := record.checkBatch(); err != nil {
		return err
	}
	if h.decoder.MaxPayloadBytes = maxDeadLetterCopyBytes; record.hasSkippedInput() {
		h.LastIndex, h.decoder.MaxPayloadBytes = record.Index-1, 0
		return nil
	}

	switch {
	case record.Index == h.CheckpointIndex && record.Checkpoint != nil:
		// The steps in this record precede the snapshot, so they are applied below and never replayed.
		h.hasCheckpoint, h.SnapshotRevision = true, record.Checkpoint.Revision
		h.State = decodeState(record.Checkpoint.State)
		h.HasSnapshot, h.FirstChunk = record.Checkpoint.HasSnapshot, record.Checkpoint.Data
		h.MaxRevision, h.CheckpointTimers = record.Checkpoint.Revision, record.Checkpoint.State.GetTimers()
		if record.Step != nil {
			defer func() { h.CheckpointTimers = h.State.ListTimers() }()
		}
		h.SnapshotBytes, h.foundSnapshotBytes = record.Checkpoint.SnapshotBytes, uint64(len(h.FirstChunk))
		h.snapshotRecord.index, h.snapshotRecord.lastIndex = record.Index, record.LastIndex
		h.CheckpointBytes = record.CountCheckpointBytes()
		h.bytesSinceCheckpoint += int64(record.EncodedBytes) - h.CheckpointBytes
	case h.hasCheckpoint && record.SnapshotChunk.GetCheckpointIndex() == h.CheckpointIndex:
		h.foundSnapshotBytes += uint64(len(record.SnapshotChunk.Data))
		h.CheckpointBytes += int64(record.EncodedBytes)
	default:
		h.bytesSinceCheckpoint += int64(record.EncodedBytes)
		if record.EncodedBytes == 0 {
			h.emptyRecordCount++
		}
		if err := h.trackLaterCheckpoint(record); err != nil {
			h.LastIndex = record.Index - 1 // Another loader may extend h, and must not skip the record.
			return err
		}
		if record.InputRange != nil {
			if err := h.prefix.addRange(record.Index, record.InputRange); err != nil {
				return err
			}
		}
		if record.Checkpoint != nil {
			defer func() { h.prefix = InputPrefix{} }()
		}
		if record.Step.GetNeedsReplay() || len(record.BatchedSteps) > 0 {
			for _, part := range record.splitBatch() {
				if err := h.addStep(part); err != nil {
					return err
				}
			}
			return nil
		}
	}
	if h.prefix.isInputOf(record.Step) {
		h.prefix = InputPrefix{}
	}
	h.State.applyBatch(record)
	h.MaxRevision = max(h.MaxRevision, h.State.minRevision, layout.GetRevision(h.State.layoutVersion))
	return nil
}

func (h *History) addStep(record Record) error {
	step := record.Step
	// A replay restores the snapshot at CheckpointIndex, and takes only the later ones again.
	step.SnapshotCount = min(step.SnapshotCount, h.laterCheckpointCount) + h.TrailingSnapshotCount
	h.TrailingSnapshotCount = 0
	h.StepCountSinceCheckpoint++
	h.later.stepCount++
	if step.Input == nil {
		return newFormatError(record.Index, "its step has no input")
	}
	if input := step.GetUpstream(); input != nil {
		upstream := ident.TaskID(input.Task)
		for _, replayStart := range []InputPositions{h.replayStart, h.later.replayStart} {
			if _, found := replayStart[upstream]; !found && replayStart != nil {
				replayStart[upstream] = h.State.inputs[upstream]
			}
		}
	}
	if err := h.prefix.completeInput(record); err != nil {
		return err
	}
	if published := step.GetPublished(); published.GetPayloadOutput() != 0 {
		if uint64(published.PayloadOutput) > uint64(len(step.Outputs)) {
			cause := fmt.Sprintf("payload_output %d exceeds the output count %d", published.PayloadOutput, len(step.Outputs))
			return newFormatError(record.Index, cause)
		}
		published.Payload = step.Outputs[published.PayloadOutput-1].Payload
	}
	h.State.apply(record)
	for _, output := range step.Outputs {
		output.Payload = nil
	}
	h.Steps = append(h.Steps, record)
	if !slices.Contains(h.StepRevisions, step.Revision) {
		h.StepRevisions, h.MaxRevision = append(h.StepRevisions, step.Revision), max(h.MaxRevision, step.Revision)
		h.CodeChecksums = append(h.CodeChecksums, step.CodeChecksum)
	}
	return nil
}

// checkComplete verifies that the checkpoint which the last entry names was read in full.
func (h *History) checkComplete() error {
	if h.isContinuous {
		return nil
	}
	if h.CheckpointIndex != 0 && !h.hasCheckpoint {
		return newFormatError(h.CheckpointIndex, "it does not start a checkpoint")
	}
	if h.foundSnapshotBytes != h.SnapshotBytes {
		return newFormatError(h.CheckpointIndex, fmt.Sprintf("its snapshot has %d bytes, expected %d", h.foundSnapshotBytes, h.SnapshotBytes))
	}
	return nil
}
