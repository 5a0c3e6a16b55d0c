package steplog

// laterCheckpoint describes an incomplete checkpoint after that of a History.
type laterCheckpoint struct {
	revision                 uint64
	index, missingBytes      uint64
	encodedBytes, stepOffset int64
	replayStart              InputPositions
	stepCount                int64
}

// MakeContinuous binds h to one instance that replays it while the log grows. LoadHistory then extends h across later
// checkpoints without their snapshots, so Steps may precede CheckpointIndex, and no other instance can start from h.
func (h *History) MakeContinuous() { h.isContinuous = true }

// IsContinuous reports whether MakeContinuous was called. h may be nil.
func (h *History) IsContinuous() bool { return h != nil && h.isContinuous }

// trackLaterCheckpoint follows a record that is no part of the checkpoint at CheckpointIndex.
func (h *History) trackLaterCheckpoint(record Record) error {
	switch checkpoint, chunk := record.Checkpoint, record.SnapshotChunk; {
	case checkpoint != nil && record.Step != nil && h.isContinuous:
		return newFormatError(record.Index, "its step has a snapshot, and cannot be replayed")
	case record.ImportPhase != 0 && h.isContinuous:
		return newFormatError(record.Index, "an import replaces the state that the instance has")
	case checkpoint != nil:
		h.laterCheckpointCount++
		h.later = laterCheckpoint{
			revision: checkpoint.Revision, index: record.Index, missingBytes: checkpoint.SnapshotBytes - uint64(len(checkpoint.Data)),
			stepOffset: h.bytesSinceCheckpoint - int64(record.EncodedBytes), replayStart: InputPositions{},
		}
	case chunk != nil && chunk.CheckpointIndex == h.later.index:
		h.later.missingBytes -= uint64(len(chunk.Data))
	default:
		return nil
	}
	h.later.encodedBytes += int64(record.EncodedBytes)
	if h.later.missingBytes == 0 && h.isContinuous {
		h.adoptLaterCheckpoint()
	}
	return nil
}

func (h *History) adoptLaterCheckpoint() {
	h.CheckpointIndex, h.CheckpointBytes, h.replayStart = h.later.index, h.later.encodedBytes, h.later.replayStart
	h.SnapshotRevision = h.later.revision
	h.bytesSinceCheckpoint -= h.later.stepOffset + h.later.encodedBytes
	if h.StepCountSinceCheckpoint = h.later.stepCount; h.later.stepCount == 0 {
		h.TrailingSnapshotCount++
	}
	h.later, h.laterCheckpointCount = laterCheckpoint{}, 0
}
