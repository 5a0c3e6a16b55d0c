package view

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"

	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/epaxos"
	"furrow.example/furrow/internal/platform"
)

// MaxSnapshotBytes bounds the size of a snapshot, compressed or not.
const MaxSnapshotBytes = 1 << 30

// encodeSnapshot uses gzip because pipeline specs and node attributes repeat, and for its checksum.
func encodeSnapshot(state *controlstate.State, position Position) []byte {
	var compressed bytes.Buffer
	// The level is valid and a bytes.Buffer accepts every write, so none of these calls can fail.
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestSpeed)
	_, _ = writer.Write(platform.Encode(&controlpb.Snapshot{Position: position.Encode(), State: state.Encode()}))
	_ = writer.Close()
	return compressed.Bytes()
}

func decodeSnapshot(compressed []byte) (*controlstate.State, Position, error) {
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
	var snapshot controlpb.Snapshot
	if err := snapshot.UnmarshalVT(encoded); err != nil {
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
