package steplog

import (
	"time"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

// An idle task with a pending timer logs the elapsed time at an interval that doubles between these bounds. A failover
// thus loses at most maxClockInterval of a timer's progress, and at most half of what a short-lived owner measured.
const (
	minClockInterval = time.Second
	maxClockInterval = 10 * time.Second
)

// timerClock measures the time that passes on this node's monotonic clock while timers are pending. The next owner resumes
// them from the logged time alone, because the calendar clocks of two nodes may differ by years.
type timerClock struct {
	clock platform.Clock
	alarm *platform.Alarm
	// startTime follows every record of earlier owners. The time up to loggedTime is in the log.
	startTime, loggedTime time.Duration
}

func (c *timerClock) getInterval() time.Duration {
	return min(max(c.loggedTime-c.startTime, minClockInterval), maxClockInterval)
}

func (a *Appender) startTimerClock(clock platform.Clock) {
	now := clock.Now()
	a.timerClock = timerClock{clock: clock, alarm: platform.NewAlarm(clock, a.logIdleTime), startTime: now, loggedTime: now}
	a.timerClock.alarm.Reset(minClockInterval)
}

// GetUnloggedTime returns how much longer the pending timers have run than the State says.
func (a *Appender) GetUnloggedTime() time.Duration {
	return a.timerClock.clock.Now() - a.timerClock.loggedTime
}

// AppendElapsedTime brings the timers of the State up to date.
func (a *Appender) AppendElapsedTime() {
	content := &steplogpb.Record{}
	a.addElapsedTime(content)
	a.Append(content)
}

// Close stops the logging of elapsed time.
func (a *Appender) Close() {
	a.timerClock.alarm.Stop()
	a.ageClock.alarm.Stop()
}

// addElapsedTime completes every step, so that a timer is never credited with time from before the step that set it.
func (a *Appender) addElapsedTime(content *steplogpb.Record) {
	hasTimers, elapsed := a.state.HasUnexpiredTimers(), a.GetUnloggedTime()
	a.timerClock.loggedTime += elapsed
	if hasTimers {
		content.ElapsedNanoseconds = int64(elapsed)
	}
	if hasTimers || len(content.Step.GetTimerChanges()) > 0 || len(content.BatchedSteps) > 0 {
		a.timerClock.alarm.FireWithin(a.timerClock.getInterval())
	}
}

func (a *Appender) logIdleTime() {
	interval := a.timerClock.getInterval()
	switch remaining := interval - a.GetUnloggedTime(); {
	case !a.state.HasUnexpiredTimers():
	case remaining > 0:
		a.timerClock.alarm.Reset(remaining)
	case !a.isOpen || !a.log.HasCheckpointCapacity():
		a.timerClock.alarm.Reset(interval)
	default:
		a.AppendElapsedTime()
	}
}
