package executor_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// processSteps runs steps on a new instance whose handler timeout is one second.
func processSteps(t *testing.T, handler task.Func, steps ...executor.Step) (results []executor.Result, err error) {
	pipeline := &furrowv1.PipelineSpec{Stages: []*furrowv1.StageSpec{
		{Name: "a", Handler: "tested", TimeoutMs: 1000},
		{Name: "b", Inputs: []string{"a"}},
	}}
	callbacks := make(chan func(), 2)
	launcher := executor.NewLauncher(func(callback func()) { callbacks <- callback },
		executor.NewInProcessFactory(task.Registry{"tested": task.Stateless(handler)}), "")
	instance := launcher.Launch(ident.NewTaskID(1, 0, 0), pipeline, func(traits executor.Traits, err error) {
		require.NoError(t, err)
		require.True(t, traits.IsStateless)
	})
	defer instance.Close()
	for index := range steps {
		steps[index].Readers = []string{"b"}
	}
	instance.Process(steps, func(actual []executor.Result, actualErr error) { results, err = actual, actualErr })
	(<-callbacks)()
	(<-callbacks)()
	return results, err
}

func emitRepeatedly(ctx task.Context, outputCount, payloadBytes int) error {
	payload := make([]byte, payloadBytes)
	for range outputCount {
		ctx.Emit("", payload)
	}
	return nil
}

func TestBatchResultsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results, err := processSteps(t, func(ctx task.Context, _ task.Message) error {
			return emitRepeatedly(ctx, 1, task.MaxInlineBytes)
		}, make([]executor.Step, 1024)...)
		require.ErrorIs(t, err, executor.ErrBatchTooLarge)
		require.Len(t, results, task.MaxStepBytes/task.MaxInlineBytes)
	})
}

func TestFailedStepKeepsEarlierResults(t *testing.T) {
	for expected, fail := range map[string]func(task.Context) error{
		"refused":                         func(task.Context) error { return errors.New("refused") },
		"panic: broken":                   func(task.Context) error { panic("broken") },
		"timeout of 1s":                   func(task.Context) error { time.Sleep(2 * time.Second); return nil },
		"does not read":                   func(ctx task.Context) error { ctx.EmitTo("c", "", nil); return nil },
		"step of 300000003 bytes exceeds": func(ctx task.Context) error { return emitRepeatedly(ctx, 1000, 300_000) },
		"step with 100001 outputs":        func(ctx task.Context) error { return emitRepeatedly(ctx, task.MaxStepEffects, 0) },
		"TOO_LARGE: emitted":              func(ctx task.Context) error { ctx.Emit("", make([]byte, task.MaxMessageBytes+1)); return nil },
	} {
		synctest.Test(t, func(t *testing.T) {
			results, err := processSteps(t, func(ctx task.Context, message task.Message) error {
				time.Sleep(600 * time.Millisecond) // The timeout applies to each step, not to the batch.
				ctx.EmitTo("b", message.Key, nil)
				if message.Key == "bad" {
					return fail(ctx)
				}
				return nil
			}, executor.Step{}, executor.Step{}, executor.Step{Message: task.Message{Key: "bad"}}, executor.Step{})
			require.ErrorContains(t, err, expected)
			require.Len(t, results, 2)
			time.Sleep(time.Minute) // Virtual time: lets an abandoned handler return.
		})
	}
}

func TestReplayRepeatsDeterminants(t *testing.T) {
	var sensorValue byte
	handler := func(ctx task.Context, _ task.Message) error {
		reading, err := ctx.Record(func() ([]byte, error) { sensorValue++; return []byte{sensorValue}, nil })
		ctx.Emit(ctx.Now().String(), append(reading, byte(ctx.Rand().Uint32())))
		return err
	}
	step := executor.Step{Time: time.Unix(5, 0), Seed: 7}
	first, err := processSteps(t, handler, step)
	require.NoError(t, err)

	step.IsReplay = true
	_, err = processSteps(t, handler, step)
	require.ErrorContains(t, err, "more than the 0 times")

	step.Records = first[0].Records
	replayed, err := processSteps(t, handler, step)
	require.NoError(t, err)
	replayed[0].CallDuration = first[0].CallDuration
	require.Equal(t, first, replayed)
	require.EqualValues(t, 1, sensorValue)
}
