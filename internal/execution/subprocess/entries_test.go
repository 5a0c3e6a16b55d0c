package subprocess

import (
	"os"
	"strconv"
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

// countingEntries counts the requests of a task.
type countingEntries struct {
	executor.EntryOverlay
	requestCount int
}

func (c *countingEntries) ReadValues(ids []executor.EntryID) ([][]byte, error) {
	c.requestCount++
	return c.EntryOverlay.ReadValues(ids)
}

// startKeyedCounter returns a function that runs a batch of distinct keys through a Python counter.
func startKeyedCounter(t testing.TB, stepCount int) (entries *countingEntries, runBatch func()) {
	entries = &countingEntries{}
	b := createBackend(t, "python3", "-c", `
import furrow
@furrow.keyed(int)
def count(context, state, message):
    state.value += 1
    context.emit(message.key, str(state.value))
count.run()`)
	_, err := b.Start()
	require.NoError(t, err)
	var steps []executor.Step
	for index := range stepCount {
		steps = append(steps, executor.Step{Message: task.Message{Key: strconv.Itoa(index)}, Entries: entries})
	}
	return entries, func() {
		results, err := processSteps(b, steps...)
		require.NoError(t, err)
		for index, result := range results {
			entries.ApplyWrites(steps[index].Message.Key, result.Writes...)
		}
	}
}

func TestPythonReadsTheValuesOfABatchWithOneRequest(t *testing.T) {
	entries, runBatch := startKeyedCounter(t, 100)
	runBatch()
	runBatch()
	require.Equal(t, 2, entries.requestCount)
}

// BenchmarkKeyedProcess measures the protocol and the Python package alone, in full batches.
func BenchmarkKeyedProcess(b *testing.B) {
	const stepCount = 1024
	entries, runBatch := startKeyedCounter(b, stepCount)
	for b.Loop() {
		runBatch()
	}
	b.ReportMetric(float64(b.N*stepCount)/b.Elapsed().Seconds(), "steps/s")
	b.ReportMetric(float64(entries.requestCount)/float64(b.N), "requests/batch")
}
