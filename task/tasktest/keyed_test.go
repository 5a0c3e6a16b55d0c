package tasktest_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/task"
	"furrow.example/furrow/task/tasktest"
)

func TestEachKeyHasItsOwnValueAndTimers(t *testing.T) {
	driver, err := tasktest.Start(task.Keyed(func(ctx task.Context, count *int, message task.Message) error {
		if message.Timer != "" {
			ctx.Emit(message.Key, fmt.Append(nil, *count))
			*count = 0
			return nil
		}
		*count++
		ctx.SetTimer("flush", time.Second)
		if len(message.Payload) > 0 {
			return errors.New("bad payload")
		}
		return nil
	}), task.Config{})
	require.NoError(t, err)
	for range 2 {
		for _, message := range []task.Message{{Key: "a"}, {Key: "b"}, {Key: "a"}, {Key: "a", Payload: []byte("x")}} {
			_, err := driver.Process(message)
			require.Equal(t, len(message.Payload) > 0, err != nil)
		}
		require.NoError(t, driver.FailOver())
		outputs, err := driver.AdvanceTime(time.Second)
		require.NoError(t, err)
		require.Equal(t, []tasktest.Output{{Key: "a", Payload: []byte("2")}, {Key: "b", Payload: []byte("1")}}, outputs)
	}
}

// editEntries puts or deletes the entry NAME for the payloads +NAME and -NAME, and emits all entries a second later.
func editEntries(ctx task.Context, entries task.Entries, message task.Message) error {
	if message.Timer != "" {
		for name, value := range entries.All() {
			ctx.Emit(message.Key, fmt.Appendf(nil, "%s=%s", name, value))
		}
		return nil
	}
	switch name := string(message.Payload[1:]); message.Payload[0] {
	case '+':
		previous, _ := entries.Get(name)
		entries.Put(name, append(previous, '+'))
		ctx.SetTimer("list", time.Second)
	case '-':
		entries.Delete(name)
	default:
		ctx.CancelTimer("list")
	}
	return nil
}

func TestEachKeyHasItsOwnEntries(t *testing.T) {
	driver, err := tasktest.Start(task.KeyedEntries(editEntries), task.Config{})
	require.NoError(t, err)
	for _, command := range []string{"a+z", "a+y", "a+x", "b+x", "c+x", "a+z", "a-x", "c."} {
		_, err := driver.Process(task.Message{Key: command[:1], Payload: []byte(command[1:])})
		require.NoError(t, err)
		require.NoError(t, driver.FailOver())
	}
	outputs, err := driver.AdvanceTime(time.Second)
	require.NoError(t, err)
	require.Equal(t, []tasktest.Output{
		{Key: "a", Payload: []byte("y=+")}, {Key: "a", Payload: []byte("z=++")}, {Key: "b", Payload: []byte("x=+")},
	}, outputs)
}
