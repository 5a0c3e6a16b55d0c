package tasktest_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/task"
	"furrow.example/furrow/task/tasktest"
)

func TestWindowSurvivesFailover(t *testing.T) {
	window := task.Stateful(func(ctx task.Context, buffered *[]byte, message task.Message) error {
		if message.Timer != "" {
			ctx.Emit(ctx.Now().UTC().Format(time.TimeOnly), *buffered)
			*buffered = nil
			return nil
		}
		*buffered = append(*buffered, message.Payload...)
		ctx.SetTimer("flush", 5*time.Second)
		return nil
	})
	driver, err := tasktest.Start(window, task.Config{})
	require.NoError(t, err)
	for _, payload := range []string{"a", "b"} {
		outputs, err := driver.Process(task.Message{Payload: []byte(payload)})
		require.NoError(t, err)
		require.Empty(t, outputs)
		require.NoError(t, driver.FailOver())
	}
	outputs, err := driver.AdvanceTime(time.Minute)
	require.NoError(t, err)
	require.Equal(t, []tasktest.Output{{Key: "00:00:05", Payload: []byte("ab")}}, outputs)
}

func TestFailOverReportsStateThatAReplayDoesNotRepeat(t *testing.T) {
	callCount := 0
	driver, err := tasktest.Start(task.Stateful(func(_ task.Context, sum *int, message task.Message) error {
		callCount++
		if *sum += callCount; message.Key == "fail" {
			return errors.New("bad tile")
		}
		return nil
	}), task.Config{})
	require.NoError(t, err)
	_, err = driver.Process(task.Message{Key: "fail"})
	require.EqualError(t, err, "bad tile")
	require.NoError(t, driver.FailOver(), "a failed step is rolled back")
	_, err = driver.Process(task.Message{})
	require.NoError(t, err)
	require.ErrorContains(t, driver.FailOver(), "reached another state")
}

func startWithState[State any]() error {
	_, err := tasktest.Start(task.Stateful(func(task.Context, *State, task.Message) error { return nil }), task.Config{})
	return err
}

func TestStatefulRefusesFieldsThatASnapshotWouldLose(t *testing.T) {
	type plot struct{ Area, count int }
	type tree struct {
		Created  time.Time
		Children []*tree
	}
	require.Zero(t, plot{}.count)
	require.ErrorContains(t, startWithState[map[string][]plot](), "field count")
	require.ErrorContains(t, startWithState[struct{ Minimum *int }](), "field Minimum")
	require.NoError(t, startWithState[tree]())
}
