package eventloop

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

func TestSystemTimerRunsEachDeadlineAndEndsWithTheLoop(t *testing.T) {
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent())
	const timerCount = 200
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	loop, firedCount := NewWithSystemTimer(time.Now), 0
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
