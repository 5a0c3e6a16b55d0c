package runner_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

// largeStateTask is a numberingTask whose snapshot exceeds the memory of an executor.SnapshotBuffer.
type largeStateTask struct {
	numberingTask
	*snapshotHooks
}

type snapshotHooks struct {
	afterSnapshot func(*executor.SnapshotBuffer)
	restoreCount  int
}

func encodeLargeState(count uint64) []byte {
	state := make([]byte, 1200<<10)
	_, _ = rand.NewChaCha8([32]byte{byte(count)}).Read(state)
	binary.BigEndian.PutUint64(state, count)
	return state
}

func (l *largeStateTask) Snapshot(w io.Writer) error {
	_, err := w.Write(encodeLargeState(l.count))
	l.afterSnapshot(w.(*executor.SnapshotBuffer))
	return err
}

func (l *largeStateTask) Restore(r io.Reader) error {
	state, err := io.ReadAll(r)
	if err == nil {
		l.count = binary.BigEndian.Uint64(state)
		require.True(l.fixture.t, bytes.Equal(encodeLargeState(l.count), state), "the restored snapshot differs")
		l.restoreCount++
	}
	return err
}

func TestCheckpointWhoseFileIsUnreadableIsRepeated(t *testing.T) {
	t.Parallel()
	hooks, snapshotCount := &snapshotHooks{}, 0
	hooks.afterSnapshot = func(buffer *executor.SnapshotBuffer) {
		if snapshotCount++; snapshotCount == 1 {
			_, err := buffer.ReadRange(0, 1) // The first block stays readable, so the checkpoint starts.
			require.NoError(t, err)
			buffer.Close()
		}
	}
	f := &fixture{t: t}
	var err error
	f.Cluster, err = simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 9, Handlers: task.Registry{
		"large": func(task.Config) (task.Task, error) { return &largeStateTask{numberingTask{fixture: f}, hooks}, nil },
	}})
	require.NoError(t, err)
	f.submitChain("handler: large")
	f.startConsumer()
	events := f.countEvents()

	f.publish(100, 4000)
	f.requireResults()
	require.Equal(t, 1, events["task instance failed"])
	f.waitUntil("the standby has restored a checkpoint", func() bool { return hooks.restoreCount > 0 })
	f.failOver(f.middle)
	f.publish(1, 0)
	f.requireResults()
}
