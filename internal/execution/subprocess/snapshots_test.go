package subprocess

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTaskOfVersion1SendsAndReceivesItsStateInOneFrame(t *testing.T) {
	b := createBackend(t, "python3", "-c", `
import socket, struct
stream = socket.socket(fileno=3).makefile("rwb")
state = b""
while header := stream.read(5):
    frame_type, size = struct.unpack("<cI", header)
    body = stream.read(size)
    state = body if frame_type == b"R" else state
    reply = {b"S": b"\1\0\0\0\0\0", b"R": b"", b"C": state}[frame_type]
    stream.write(struct.pack("<cI", frame_type.lower(), len(reply)) + reply)
    stream.flush()`)
	_, err := b.Start()
	require.NoError(t, err)
	state := bytes.Repeat([]byte("0123456"), 100_000)
	require.NoError(t, b.Restore(bytes.NewReader(state), len(state)))
	require.True(t, bytes.Equal(state, takeSnapshot(t, b)))
}

func TestErrorEarlyInALargeRestoreIsReported(t *testing.T) {
	runInEachLanguage(t, func(t *testing.T, startBackend func() *backend) {
		invalid := bytes.Repeat([]byte{1}, 4<<20)
		err := startBackend().Restore(bytes.NewReader(invalid), len(invalid))
		require.Error(t, err)
		require.NotContains(t, err.Error(), "task process ended")
	})
}
