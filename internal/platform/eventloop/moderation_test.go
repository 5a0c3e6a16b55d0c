package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// isTickingAfterLoad wakes loop at each interval for a second, for workTime each.
func isTickingAfterLoad(loop *Loop, interval, workTime time.Duration) (isTick bool) {
	m := &loop.moderation
	for endTime := loop.batchStartTime + time.Second; loop.batchStartTime < endTime; loop.batchStartTime += interval {
		m.recordWork(loop.batchStartTime, loop.batchStartTime+workTime, false)
	}
	_, isTick = m.computeWakeupTime(loop.batchStartTime, noDeadline)
	return isTick
}

func TestLoopTicksOnlyWhereThatSavesMuch(t *testing.T) {
	for name, test := range map[string]struct {
		roundTripTime, interval, workTime time.Duration
		isTick                            bool
	}{
		"slow processor":       {40 * time.Millisecond, 2 * time.Millisecond, 500 * time.Microsecond, true},
		"bulk transfer":        {40 * time.Millisecond, 500 * time.Microsecond, 60 * time.Microsecond, true},
		"fast processor":       {40 * time.Millisecond, 2 * time.Millisecond, 80 * time.Microsecond, false},
		"few but long events":  {40 * time.Millisecond, 20 * time.Millisecond, 15 * time.Millisecond, false},
		"short network delays": {time.Millisecond, 500 * time.Microsecond, 300 * time.Microsecond, false},
	} {
		loop := New(time.Now)
		loop.SetRoundTripTime(test.roundTripTime)
		require.Equal(t, test.isTick, isTickingAfterLoad(loop, test.interval, test.workTime), name)
	}
}

func TestTickEndsWithTheLoadAndPausesForUrgentMessages(t *testing.T) {
	loop := New(time.Now)
	loop.SetRoundTripTime(time.Second)
	require.True(t, isTickingAfterLoad(loop, time.Millisecond, 500*time.Microsecond))

	loop.SuspendTick()
	now := loop.batchStartTime
	wakeupTime, isTick := loop.moderation.computeWakeupTime(now, now+time.Second)
	require.False(t, isTick)
	require.Equal(t, now+time.Second+maxTimerSlack, wakeupTime)
	wakeupTime, isTick = loop.moderation.computeWakeupTime(now+tickSuspension, now+time.Second)
	require.True(t, isTick)
	require.LessOrEqual(t, wakeupTime, now+tickSuspension+maxTickInterval)

	loop.batchStartTime += tickDuration
	require.False(t, isTickingAfterLoad(loop, 10*time.Millisecond, 100*time.Microsecond))
}
