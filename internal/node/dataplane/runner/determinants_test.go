package runner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/task"
)

// setTimer makes the middle task set a timer. The returned value becomes the virtual time until its expiry.
func (f *fixture) setTimer(delay time.Duration) (actualDelay *time.Duration) {
	var setTime time.Duration
	actualDelay = new(time.Duration)
	f.onProcess = func(ctx task.Context, _ task.Config, message task.Message) error {
		switch {
		case ctx.IsReplay():
		case message.Timer != "":
			*actualDelay = f.World.Now() - setTime
		case setTime == 0:
			setTime = f.World.Now()
			ctx.SetTimer("report", delay)
		}
		return nil
	}
	f.publish(1, 0)
	f.requireResults()
	return actualDelay
}

func TestTimerDoesNotExpireEarlyOnALaterCalendarClock(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number")
	f.World.RunFor(time.Minute) // Time before the timer is set must not count.
	f.getOwner(f.middle).WallTimeOffset = -60 * 365 * 24 * time.Hour
	actualDelay := f.setTimer(2 * time.Minute)
	f.failOver(f.middle)
	f.World.RunUntil(3*time.Minute, func() bool { return *actualDelay != 0 })
	require.GreaterOrEqual(t, *actualDelay, 2*time.Minute)
	require.Less(t, *actualDelay, 2*time.Minute+3*time.Second)
}

func TestTimerOutlastsManyOwners(t *testing.T) {
	t.Parallel()
	const delay, failoverInterval, maxLossPerFailover = 10 * time.Minute, time.Minute, 11 * time.Second
	f := startChain(t, 2, "handler: number")
	actualDelay := f.setTimer(delay)
	maxDelay := delay
	for start := f.World.Now(); *actualDelay == 0; maxDelay += maxLossPerFailover {
		require.Less(t, f.World.Now()-start, maxDelay)
		for _, host := range f.World.Hosts() {
			host.WallTimeOffset -= time.Hour
		}
		f.publish(3, 50_000) // Causes a checkpoint, which must keep the timer's progress.
		f.World.RunFor(failoverInterval)
		f.failOver(f.middle)
	}
	t.Log("the timer expired after", *actualDelay)
	require.GreaterOrEqual(t, *actualDelay, delay)
	require.Less(t, *actualDelay, maxDelay)
}

func TestReplayObservesTheSameContext(t *testing.T) {
	t.Parallel()
	returnBytes := func(value []byte) func() ([]byte, error) { return func() ([]byte, error) { return value, nil } }
	for name, observe := range map[string]func(task.Context, task.Config, task.Message) any{
		"message, time and epoch": func(ctx task.Context, _ task.Config, message task.Message) any {
			return []any{message, ctx.Now(), ctx.Epoch()}
		},
		"empty record": func(ctx task.Context, _ task.Config, _ task.Message) any {
			value, _ := ctx.Record(returnBytes([]byte{}))
			return value
		},
		"nested record": func(ctx task.Context, _ task.Config, _ task.Message) any {
			value, _ := ctx.Record(func() ([]byte, error) {
				inner, err := ctx.Record(returnBytes([]byte("inner")))
				return append(inner, " and outer"...), err
			})
			return value
		},
		"random number within a record": func(ctx task.Context, _ task.Config, _ task.Message) any {
			random := ctx.Rand()
			value, _ := ctx.Record(func() ([]byte, error) { return fmt.Append(nil, random.Uint64()), nil })
			after := fmt.Append(nil, random.Uint64())
			require.True(t, ctx.IsReplay() || string(value) != string(after))
			return [][]byte{value, after}
		},
		"modified settings": func(_ task.Context, config task.Config, _ task.Message) any {
			config.Settings["seen"] += "x"
			return config.Settings["seen"]
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startChain(t, 3, "handler: number, config: {seen: x}")
			observations, hasFailed := map[bool]string{}, false
			f.onProcess = func(ctx task.Context, config task.Config, message task.Message) error {
				if string(message.Payload) == "m1" {
					observations[ctx.IsReplay()] = fmt.Sprintf("%#v", observe(ctx, config, message))
				} else if !hasFailed {
					hasFailed = true
					return fmt.Errorf("message %s restarts the instance", message.ID)
				}
				return nil
			}
			f.publish(2, 0)
			f.requireResults()
			require.Equal(t, observations[false], observations[true], "after a restart")
			delete(observations, true)
			f.failOver(f.middle)
			require.Equal(t, observations[false], observations[true], "after a failover")
		})
	}
}
