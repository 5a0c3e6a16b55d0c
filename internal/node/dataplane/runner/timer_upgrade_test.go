package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/task"
)

func TestTimerWithoutAKeyIsCanceledAcrossAnUpdateOfTheTaskKind(t *testing.T) {
	t.Parallel()
	for _, keyedVersion := range []string{"", "new"} {
		process := func(ctx task.Context, message task.Message) error {
			require.Empty(t, message.Timer)
			if ctx.CancelTimer("spray"); len(message.Payload) > 0 {
				ctx.SetTimer("spray", 10*time.Second)
			}
			return nil
		}
		f := startChainWithHandler(t, 2, func(config task.Config) (task.Task, error) {
			if config.Settings["version"] != keyedVersion {
				return task.Func(process), nil
			}
			return task.KeyedFunc(func(ctx task.Context, _ task.Entries, message task.Message) error { return process(ctx, message) }), nil
		})
		f.producer.Publish("", []byte("set"))
		f.World.RunFor(time.Second)
		f.updateChain(1, "handler: tested, config: {version: new}")
		f.World.RunFor(time.Second)
		f.producer.Publish("", nil)
		f.World.RunFor(15 * time.Second)
	}
}
