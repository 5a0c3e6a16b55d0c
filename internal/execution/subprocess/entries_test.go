package subprocess

import (
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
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

// readRanges is the Go form of rangeProgram. Each message counts itself, and moves the entries of a range to the name "moved".
func readRanges(ctx task.Context, entries task.Entries, message task.Message) error {
	count, _ := entries.Get("")
	entries.Put("", append(count, 'x'))
	entries.Put("b2", nil)
	entries.Delete("b1")
	for name := range entries.Range("b", string(message.Payload)) {
		ctx.Emit(name, count)
		entries.Delete("c")
	}
	entries.SetExpiry("b2", time.Second)
	return nil
}

const rangeProgram = `
import furrow
@furrow.keyed(bytes)
def read_ranges(context, state, message):
    count = state.value
    state.value += b"x"
    state["b2"] = None
    state.pop("b1", None)
    for name, _ in state.range("b", message.payload.decode()):
        context.emit(name, count)
        state.pop("c", None)
    state.set_expiry(1, "b2")
read_ranges.run()`

// pagedEntries returns one name of a range at a time.
type pagedEntries struct{ countingEntries }

func (p *pagedEntries) ListRange(key string, names executor.NameRange) (page []string, nextStart string, err error) {
	if page, _, err = p.EntryOverlay.ListRange(key, names); len(page) > 1 {
		return page[:1], page[1], err
	}
	return page, "", err
}

func TestRangesAndExpiriesCrossTheProtocol(t *testing.T) {
	for _, command := range [][]string{{os.Args[0], "ranges"}, {"python3", "-c", rangeProgram}} {
		b, entries := createBackend(t, command...), &pagedEntries{}
		_, err := b.Start()
		require.NoError(t, err)
		const pickledNone = "N."
		for _, name := range []string{"a", "b", "b1", "b3", "c", "d"} {
			entries.ApplyWrites("north", executor.EntryWrite{Name: name, Value: []byte(pickledNone)})
		}
		var texts []string
		steps := []executor.Step{{Message: task.Message{Key: "north"}, Entries: entries}, {Message: task.Message{Key: "north", Payload: []byte("b3")}, Entries: entries}}
		require.NoError(t, b.Process(steps, func(result executor.Result) error {
			for _, output := range result.Outputs {
				texts = append(texts, output.Key+string(output.Payload))
			}
			entries.ApplyWrites("north", result.Writes...)
			require.Equal(t, []executor.TimerChange{{Name: ident.ExpiryTimerPrefix + "b2", Delay: time.Second}}, result.Timers)
			return nil
		}))
		require.Equal(t, []string{"b", "b2", "b3", "d", "bx", "b2x"}, texts, command[0])
	}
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
