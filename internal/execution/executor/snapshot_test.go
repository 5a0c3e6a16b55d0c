package executor

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

func fillBuffer(t *testing.T, buffer *SnapshotBuffer, writeBytes int) []byte {
	t.Cleanup(buffer.Close)
	content := make([]byte, 2*maxMemoryBytes+7)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for part := range slices.Chunk(content, writeBytes) {
		_, err := buffer.Write(part)
		require.NoError(t, err)
	}
	return content
}

func requireContent(t *testing.T, expected []byte, buffer *SnapshotBuffer) {
	require.Equal(t, len(expected), buffer.Size())
	offset := 0
	for part := range slices.Chunk(expected, 100_000) {
		actual, err := buffer.ReadRange(offset, len(part))
		require.NoError(t, err)
		require.True(t, bytes.Equal(part, actual), "offset %d", offset)
		offset += len(part)
	}
}

func TestLargeSnapshotIsInAnUnnamedFile(t *testing.T) {
	for _, writeBytes := range []int{1000, 8 << 20} {
		directory := t.TempDir()
		buffer := &SnapshotBuffer{directory: directory}
		requireContent(t, fillBuffer(t, buffer, writeBytes), buffer)
		require.Len(t, buffer.tail, 7)
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, entries)
	}
}

func TestSnapshotStaysInMemoryAfterAFailedWrite(t *testing.T) {
	buffer := &SnapshotBuffer{directory: t.TempDir()}
	content := fillBuffer(t, buffer, 1000)
	// A descriptor without write access stands in for a full disk.
	stored, path := content[:buffer.countFileBytes()], t.TempDir()+"/read-only"
	require.NoError(t, os.WriteFile(path, stored, 0o600))
	buffer.Close()
	var err error
	buffer.file, err = os.Open(path)
	require.NoError(t, err)

	requireContent(t, append(content, fillBuffer(t, buffer, 1000)...), buffer)
	require.Equal(t, len(stored), buffer.countFileBytes())
}

func TestDamagedSnapshotFileIsDetected(t *testing.T) {
	buffer := &SnapshotBuffer{directory: t.TempDir()}
	content := fillBuffer(t, buffer, 1000)
	_, err := buffer.file.WriteAt([]byte{^content[blockBytes+5]}, blockBytes+5)
	require.NoError(t, err)
	_, err = buffer.ReadRange(0, buffer.Size())
	require.ErrorContains(t, err, "damaged at offset 262144")
}

// errorIgnoringTask ignores the errors of its snapshot's reader.
type errorIgnoringTask struct{ task.Func }

func (errorIgnoringTask) Restore(r io.Reader) error {
	_, _ = io.Copy(io.Discard, r)
	return nil
}

func TestRestoreFailsAfterAReadErrorThatTheTaskIgnores(t *testing.T) {
	callbacks := make(chan func(), 1)
	launcher := NewLauncher(func(callback func()) { callbacks <- callback }, NewInProcessFactory(task.Registry{
		"tested": func(task.Config) (task.Task, error) { return errorIgnoringTask{}, nil },
	}), "")
	pipeline := &furrowv1.PipelineSpec{Stages: []*furrowv1.StageSpec{{Handler: "tested"}}}
	instance := launcher.Launch(ident.NewTaskID(1, 0, 0), pipeline, func(Traits, error) {})
	defer instance.Close()
	errTrimmed, isDone := errors.New("trimmed"), false
	snapshot := StoredSnapshot{Size: 2, FirstChunk: []byte{1}, ReadChunks: func(done func([][]byte, error)) { done(nil, errTrimmed) }}
	instance.Restore(snapshot, func(err error) {
		require.ErrorIs(t, err, errTrimmed)
		isDone = true
	})
	for !isDone {
		(<-callbacks)()
	}
}
