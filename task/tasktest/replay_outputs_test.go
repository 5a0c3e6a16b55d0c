package tasktest_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/task"
	"furrow.example/furrow/task/tasktest"
)

func TestFailOverReportsAReplayWithOtherKeys(t *testing.T) {
	driver, err := tasktest.Start(task.Stateful(func(ctx task.Context, _ *int, _ task.Message) error {
		ctx.Emit(fmt.Sprint(ctx.IsReplay()), nil)
		return nil
	}), task.Config{})
	require.NoError(t, err)
	_, err = driver.Process(task.Message{})
	require.NoError(t, err)
	require.ErrorContains(t, driver.FailOver(), `emitted the keys ["true"]; expected ["false"]`)
}
