package steplog

import "furrow.example/furrow/internal/node/dataplane/replog"

// snapshotBatchBytes is how much of a log one call of ReadChunks decodes.
const snapshotBatchBytes = 256 << 10

// SnapshotReader reads the part of a History's snapshot that follows FirstChunk. The log may be trimmed meanwhile.
type SnapshotReader struct {
	history                    *History
	checkpointIndex, nextIndex uint64
	decoder                    Decoder
	err                        error
}

// NewSnapshotReader returns a reader of the snapshot from which h started.
func (h *History) NewSnapshotReader() *SnapshotReader {
	return &SnapshotReader{history: h, checkpointIndex: h.snapshotRecord.index, nextIndex: h.snapshotRecord.lastIndex + 1}
}

// Err returns the error that ReadChunks has passed on, or nil.
func (r *SnapshotReader) Err() error { return r.err }

// ReadChunks passes done the chunks among the next entries, possibly none. done may run within this call.
func (r *SnapshotReader) ReadChunks(done func(chunks [][]byte, err error)) {
	r.history.log.Read(r.nextIndex, snapshotBatchBytes, func(entries []replog.Entry) {
		var chunks [][]byte
		chunks, r.err = r.decodeChunks(entries)
		done(chunks, r.err)
	})
}

func (r *SnapshotReader) decodeChunks(entries []replog.Entry) (chunks [][]byte, err error) {
	if len(entries) == 0 || entries[0].Index != r.nextIndex {
		return nil, newFormatError(r.nextIndex, "this node no longer holds it")
	}
	for _, entry := range entries {
		record, isComplete, err := r.decoder.Decode(entry)
		if err != nil {
			return nil, err
		}
		if r.nextIndex++; isComplete && record.SnapshotChunk.GetCheckpointIndex() == r.checkpointIndex {
			chunks = append(chunks, record.SnapshotChunk.Data)
		}
	}
	return chunks, nil
}
