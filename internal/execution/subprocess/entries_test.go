package subprocess

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/task"
)

func flushEntries(ctx task.Context, entries task.Entries, _ task.Message) error {
	for name, value := range entries.All() {
		ctx.Emit(name, value)
		entries.Delete(name)
	}
	entries.Put("empty", nil)
	return nil
}

func TestGoSubprocessReadsAndWritesEntries(t *testing.T) {
	b := createBackend(t, os.Args[0], "keyed")
	traits, err := b.Start()
	require.NoError(t, err)
	require.True(t, traits.IsKeyed)
	var entries executor.EntryOverlay
	entries.ApplyWrites("north", executor.EntryWrite{Name: "b", Value: []byte("1")}, executor.EntryWrite{Name: "a", Value: []byte{}})
	entries.ApplyWrites("south", executor.EntryWrite{Name: "c", Value: []byte("2")})

	results, err := processSteps(b, executor.Step{Message: task.Message{Key: "north"}, Entries: &entries})
	require.NoError(t, err)
	require.Equal(t, []executor.Output{{Key: "a", Payload: []byte{}}, {Key: "b", Payload: []byte("1")}}, results[0].Outputs)
	require.Equal(t, []executor.EntryWrite{{Name: "a"}, {Name: "b"}, {Name: "empty", Value: []byte{}}}, results[0].Writes)
}
