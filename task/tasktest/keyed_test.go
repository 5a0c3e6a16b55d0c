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
