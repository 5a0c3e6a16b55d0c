package executor

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/task"
)

func TestEmptyOutputsAndTheirReadersCountTowardTheLimits(t *testing.T) {
	runBatch := func(stepCount, outputCount, readerCount int) (resultCount int, err error) {
		callbacks := make(chan func(), 2)
		backend := NewInProcessBackend(task.Stateless(func(ctx task.Context, _ task.Message) error {
			for range outputCount {
				ctx.Emit("", nil)
			}
			return nil
		}), task.Config{})
		instance := startInstance(&worker{post: func(callback func()) { callbacks <- callback }}, backend, "", func(Traits, error) {})
		defer instance.Close()
		steps := slices.Repeat([]Step{{Readers: make([]string, readerCount)}}, stepCount)
		instance.Process(steps, func(results []Result, batchError error) { resultCount, err = len(results), batchError })
		(<-callbacks)()
		(<-callbacks)()
		return resultCount, err
	}
	_, err := runBatch(1, task.MaxStepEffects, 64)
	require.Equal(t, errcode.TooLarge, errcode.Of(err))

	resultCount, err := runBatch(8, 10_000, 64)
	require.ErrorIs(t, err, ErrBatchTooLarge)
	require.Equal(t, 1, resultCount)

	resultCount, err = runBatch(8, task.MaxStepEffects, 1)
	require.ErrorIs(t, err, ErrBatchTooLarge)
	require.Equal(t, 3, resultCount)
}

func TestKeyOfEachKeyedTimerCountsTowardTheStepSize(t *testing.T) {
	step := Step{Message: task.Message{Key: string(make([]byte, task.MaxKeyBytes))}}
	result := Result{Timers: slices.Repeat([]TimerChange{{Name: "expiry"}}, task.MaxStepEffects)}
	require.NoError(t, checkResult(step, result))
	step.Store = struct{ EntryStore }{}
	require.Equal(t, errcode.TooLarge, errcode.Of(checkResult(step, result)))
}
