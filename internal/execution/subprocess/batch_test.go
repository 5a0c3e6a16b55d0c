package subprocess

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/task"
)

func newBatchedTask(config task.Config) (task.Task, error) {
	inner, err := task.Stateful(func(ctx task.Context, _ *int, message task.Message) error {
		ctx.Emit("", []byte(cmp.Or(string(ctx.BatchResult()), message.Timer)))
		return nil
	})(config)
	return task.Batched{Task: inner, MaxSize: 3, MaxWait: 250 * time.Millisecond, Compute: describeBatch}, err
}

func describeBatch(messages []task.Message) (results []task.BatchResult, _ error) {
	for _, message := range messages {
		if message.Key != "short" {
			err := map[string]error{"fail": errors.New("bad tile"), "retry": task.Retry(errors.New("no route"))}[message.Key]
			results = append(results, task.BatchResult{Value: fmt.Appendf(nil, "%s/%d", message.Key, len(messages)), Err: err})
		}
	}
	return results, nil
}

func newSteps(keys string) (steps []executor.Step) {
	for key := range strings.FieldsSeq(keys) {
		steps = append(steps, newStep(key))
	}
	return steps
}

func formatPayloads(results []executor.Result) string {
	var payloads []string
	for _, result := range results {
		payloads = append(payloads, string(result.Outputs[0].Payload))
	}
	return strings.Join(payloads, " ")
}

func TestBatchFunction(t *testing.T) {
	t.Parallel()
	for language, command := range map[string][]string{"go": {os.Args[0], "batches"}, "python": {"python3", "batches.py"}} {
		startBackend := func() *backend {
			b := createBackend(t, command...)
			traits, err := b.Start()
			require.NoError(t, err)
			require.Equal(t, executor.BatchTraits{MaxSize: 3, MaxWait: 250 * time.Millisecond}, traits.Batch, language)
			return b
		}
		b, steps := startBackend(), append([]executor.Step{{Message: task.Message{Timer: "window"}}}, newSteps("a b c d e")...)
		results, err := processSteps(b, steps...)
		require.NoError(t, err)
		require.Equal(t, "window a/3 b/3 c/3 d/2 e/2", formatPayloads(results), language)

		for index := range steps {
			steps[index].IsReplay, steps[index].Records = true, results[index].Records
		}
		replayed, err := processSteps(b, steps[3:5]...)
		require.NoError(t, err)
		require.Equal(t, "c/3 d/2", formatPayloads(replayed), language)

		steps = newSteps("a b c d e")
		budget := executor.StartBudget(executor.BatchLimit{Duration: time.Hour, ByteCount: 1}, time.Now)
		for index := range steps {
			steps[index].Budget = budget
		}
		results, err = processSteps(b, steps...)
		require.NoError(t, err)
		require.Equal(t, "a/3 b/3 c/3", formatPayloads(results), "%s: the limit must discard no computed result", language)

		results, err = processSteps(b, newSteps("a retry b")...)
		require.ErrorAs(t, err, new(*task.RetryError), language)
		require.Equal(t, "a/3", formatPayloads(results), language)
		results, err = processSteps(b, newSteps("c fail")...)
		require.ErrorContains(t, err, "bad tile", language)
		require.Equal(t, "c/2", formatPayloads(results), language)

		results, err = processSteps(startBackend(), newSteps("a short")...)
		require.ErrorContains(t, err, "returned 1 results for 2 messages", language)
		require.Empty(t, results)
	}
}

func TestInvalidBatchedTaskDoesNotStart(t *testing.T) {
	t.Parallel()
	inner := task.Func(func(task.Context, task.Message) error { return nil })
	valid := task.Batched{Task: inner, MaxSize: 1, Compute: describeBatch}
	for expected, batched := range map[string]task.Batched{
		"maximum size of 0":      {Task: inner, Compute: describeBatch},
		"maximum wait of 1h0m0s": {Task: inner, MaxSize: 1, MaxWait: time.Hour, Compute: describeBatch},
		"both Task and Compute":  {Task: inner, MaxSize: 1},
		"at most one":            {Task: &valid, MaxSize: 1, Compute: describeBatch},
	} {
		_, err := executor.NewInProcessBackend(func(task.Config) (task.Task, error) { return &batched, nil }, task.Config{}).Start()
		require.ErrorContains(t, err, expected)
	}
}
