package eventloop

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"
)

func openLoop(t *testing.T) *Loop {
	loop, err := Open(time.Now)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, loop.Close()) })
	return loop
}

// startLoop runs loop until the test ends.
func startLoop(t *testing.T, loop *Loop) {
	go loop.Run(t.Context())
	t.Cleanup(func() { <-loop.stopped })
}

func TestSystemTimerRunsEachDeadlineAndEndsWithTheLoop(t *testing.T) {
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent())
	const timerCount = 200
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	loop, firedCount := openLoop(t), 0
	loop.AfterFunc(time.Hour, func() { t.Error("a timer has fired an hour early") })
	var addTimer func()
	addTimer = func() {
		delay := time.Duration(firedCount) * 5 * time.Microsecond
		deadline := loop.Now() + delay
		loop.AfterFunc(delay, func() {
			require.GreaterOrEqual(t, loop.Now(), deadline)
			if firedCount++; firedCount == timerCount {
				cancel()
			} else {
				addTimer()
			}
		})
	}
	addTimer()
	loop.Run(ctx)
	require.Equal(t, timerCount, firedCount)
}

func TestNoPostIsLostWhileTheLoopStartsToWait(t *testing.T) {
	for _, loop := range []*Loop{openLoop(t), New(time.Now)} {
		startLoop(t, loop)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var callers errgroup.Group
		callCount := 0
		for range 2 {
			callers.Go(func() (err error) {
				for index := 0; index < 20_000 && err == nil; index++ {
					err = loop.Call(ctx, func() { callCount++ })
				}
				return err
			})
		}
		require.NoError(t, callers.Wait())
		require.Equal(t, 40_000, callCount)
		cancel()
	}
}

func TestIdleCallbackFollowsAChainOfEventsButNotAnEndlessOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := New(time.Now)
		startLoop(t, loop)
		var order []string
		loop.Post(func() {
			loop.RunBeforeIdle(func() { order = append(order, "idle") })
			loop.AfterFunc(0, func() { loop.Post(func() { order = append(order, "last event") }) })
		})
		synctest.Wait()
		require.Equal(t, []string{"last event", "idle"}, order)

		var repeat func()
		repeat = func() {
			if time.Sleep(MaxBatchTime / 4); len(order) < 3 {
				loop.Post(repeat)
			}
		}
		loop.Post(func() { loop.RunBeforeIdle(func() { order = append(order, "busy") }) })
		loop.Post(repeat)
		time.Sleep(2 * MaxBatchTime)
		require.NoError(t, loop.Call(t.Context(), func() {}))
		require.Len(t, order, 3)
	})
}
