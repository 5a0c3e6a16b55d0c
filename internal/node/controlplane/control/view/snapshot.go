package view

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/epaxos"
	"furrow.example/furrow/internal/platform"
)

// MaxSnapshotBytes bounds the size of a snapshot, compressed or not.
const MaxSnapshotBytes = 1 << 30

// A part of a snapshot takes about a millisecond of CPU time, and partInterval separates two.
const (
	recordsPerPart = 256
	partInterval   = 3 * time.Millisecond
)

// snapshotWriter uses gzip because pipeline specs and node attributes repeat, and for its checksum. Its level is valid and a
// bytes.Buffer accepts every write, so no call of gzip can fail.
type snapshotWriter struct {
	// position is nil after the first part.
	position   *controlpb.Position
	encoder    *controlstate.SnapshotEncoder
	compressor *gzip.Writer
	compressed bytes.Buffer
}

func newSnapshotWriter(state *controlstate.State, position Position) *snapshotWriter {
	w := &snapshotWriter{position: position.Encode(), encoder: state.NewSnapshotEncoder()}
	w.compressor, _ = gzip.NewWriterLevel(&w.compressed, gzip.BestSpeed)
	return w
}

// writePart returns the snapshot after its last part, and nil until then.
func (w *snapshotWriter) writePart() (snapshot []byte) {
	part, isLast := w.encoder.EncodePart(recordsPerPart)
	_, _ = w.compressor.Write(platform.Encode(&controlpb.Snapshot{Position: w.position, State: part}))
	if w.position = nil; !isLast {
		return nil
	}
	_ = w.compressor.Close()
	return w.compressed.Bytes()
}

// encodeSnapshot blocks the event loop, for a time that grows with the cluster.
func encodeSnapshot(state *controlstate.State, position Position) (snapshot []byte) {
	for writer := newSnapshotWriter(state, position); snapshot == nil; {
		snapshot = writer.writePart()
	}
	return snapshot
}

// EncodeSnapshot calls done with the compressed encoding of the view at its present position. It works in short events.
func (v *View) EncodeSnapshot(done func(snapshot []byte)) {
	writer := newSnapshotWriter(v.state, v.position)
	var writePart func()
	writePart = func() {
		if snapshot := writer.writePart(); snapshot != nil {
			done(snapshot)
		} else {
			v.clock.AfterFunc(partInterval, writePart)
		}
	}
	v.clock.AfterFunc(0, writePart)
}

// mergeParts decodes the concatenated parts one by one, and keeps only the definitions that known lacks.
func mergeParts(encoded []byte, known *controlstate.State) (*controlpb.Snapshot, error) {
	snapshot := &controlpb.Snapshot{}
	for len(encoded) > 0 {
		_, _, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return nil, protowire.ParseError(size)
		}
		sharedCount := len(snapshot.GetState().GetPipelines())
		if err := snapshot.UnmarshalVT(encoded[:size]); err != nil {
			return nil, err
		}
		known.ShareSpecs(snapshot.GetState().GetPipelines()[sharedCount:])
		encoded = encoded[size:]
	}
	return snapshot, nil
}

// decodeSnapshot returns a state that may share immutable records with known.
func decodeSnapshot(compressed []byte, known *controlstate.State) (*controlstate.State, Position, error) {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, Position{}, err
	}
	encoded, err := io.ReadAll(io.LimitReader(reader, MaxSnapshotBytes+1))
	if err != nil {
		return nil, Position{}, err
	}
	if len(encoded) > MaxSnapshotBytes {
		return nil, Position{}, fmt.Errorf("size exceeds %d bytes", MaxSnapshotBytes)
	}
	snapshot, err := mergeParts(encoded, known)
	if err != nil {
		return nil, Position{}, err
	}
	state, err := controlstate.DecodeState(snapshot.GetState())
	if err != nil {
		return nil, Position{}, err
	}
	position, voterCount := DecodePosition(snapshot.GetPosition()), len(state.Voters())
	if position.epoch != state.ConfigEpoch() || voterCount == 0 || voterCount > epaxos.MaxVoters {
		return nil, Position{}, fmt.Errorf("configuration epoch %d with %d voters is invalid at position %s",
			state.ConfigEpoch(), voterCount, position)
	}
	return state, position, nil
}
