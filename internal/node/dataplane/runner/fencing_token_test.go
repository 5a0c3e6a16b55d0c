package runner_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/task"
)

func TestEpochIsGreaterInEachLaterInstance(t *testing.T) {
	t.Parallel()
	var epochs []uint64
	f := startChainWithHandler(t, 1, task.Stateless(func(ctx task.Context, _ task.Message) error {
		if epochs = append(epochs, ctx.Epoch()); len(epochs) < 3 {
			return errors.New("connection refused")
		}
		return nil
	}))
	for _, replaceInstance := range []func(){
		func() {},
		func() { f.failOver(f.middle) },
		func() { f.updateChain(1, "handler: tested, timeout: 1m") },
		func() { f.updateChain(2, "handler: tested, timeout: 1m, parallelism: 2") },
		func() { f.updateChain(3, "handler: tested, timeout: 1m") },
	} {
		replaceInstance()
		f.World.RunFor(10 * time.Second)
		f.publish(1, 0)
		f.World.RunFor(10 * time.Second)
	}
	require.Len(t, epochs, 7)
	require.IsIncreasing(t, epochs)
}
