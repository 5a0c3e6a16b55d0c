package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

// The owner logs no elapsed time before its crash, as in protocol version 1. Only the calendar shows that an hour has passed.
func TestTimerOfProtocolVersion1KeepsItsCalendarDeadline(t *testing.T) {
	t.Parallel()
	for protocolVersion, isExpiryExpected := range map[uint32]bool{1: true, 0: false} {
		f := startFixture(t, simulator.Options{Seed: 1, NodeCount: 9, ProtocolVersion: protocolVersion}, "handler: number")
		hasExpired := false
		f.onProcess = func(ctx task.Context, _ task.Config, message task.Message) error {
			if hasExpired = message.Timer != ""; !hasExpired {
				ctx.SetTimer("report", time.Hour+30*time.Second)
			}
			return nil
		}
		f.publish(1, 0)
		f.World.RunFor(500 * time.Millisecond)
		for _, host := range f.World.Hosts() {
			host.WallTimeOffset += time.Hour
		}
		f.failOver(f.middle)
		f.failOver(f.middle)
		require.False(t, hasExpired)
		f.World.RunFor(30 * time.Second)
		require.Equal(t, isExpiryExpected, hasExpired)
	}
}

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
