package executor_test

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/task"
)

func TestEmitCopiesAnExtendedInputPayload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		buffer := []byte("tile, next tile")
		results, err := processSteps(t, func(ctx task.Context, message task.Message) error {
			ctx.Emit("", append(message.Payload, 'A'))
			ctx.Emit("", append(message.Payload, 'B'))
			return nil
		}, executor.Step{Message: task.Message{Payload: buffer[:4]}})
		require.NoError(t, err)
		require.Equal(t, []executor.Output{{Payload: []byte("tileA")}, {Payload: []byte("tileB")}}, results[0].Outputs)
		require.Equal(t, "tile, next tile", string(buffer))
	})
}

func TestConcurrentEmitsLoseNoOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results, err := processSteps(t, func(ctx task.Context, _ task.Message) error {
			var workers sync.WaitGroup
			for range 8 {
				workers.Go(func() { _ = emitRepeatedly(ctx, 10_000, 1) })
			}
			workers.Wait()
			return nil
		}, executor.Step{})
		require.NoError(t, err)
		require.Equal(t, 80_000, len(results[0].Outputs))
	})
}
