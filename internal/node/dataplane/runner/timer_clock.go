package runner

import (
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

// An idle task with a pending timer logs the elapsed time at an interval that doubles between these bounds. A failover
// thus loses at most maxClockInterval of a timer's progress, and at most half of what a short-lived owner measured.
const (
	minClockInterval = time.Second
	maxClockInterval = 10 * time.Second
)

// timerClock logs the time that passes on this node's monotonic clock while timers are pending. The next owner resumes
// them from the logged time alone, because the calendar clocks of two nodes may differ by years.
type timerClock struct {
	task  *ownedTask
	alarm *platform.Alarm
	// startTime follows every record of earlier owners. The time up to loggedTime is in the log.
	startTime, loggedTime time.Duration
}

// newTimerClock requires the task's writer.
func newTimerClock(task *ownedTask) *timerClock {
	now := task.env.Clock.Now()
	c := &timerClock{task: task, startTime: now, loggedTime: now}
	c.alarm = platform.NewAlarm(task.env.Clock, c.logIdleTime)
	c.alarm.Reset(minClockInterval)
	return c
}

// convertCalendarTimers follows a takeover from an owner of protocol version 1, which logs no elapsed time. It sets that
// owner's timers again, with the delay that remains by the calendar, as a successor of that version would compute it.
func (c *timerClock) convertCalendarTimers() {
	task := c.task
	if task.previousBallot >= controlstate.BallotRange {
		return
	}
	if step := task.writer.State().ConvertCalendarTimers(task.id, task.env.Clock.WallTime()); step != nil {
		task.writer.Append(c.addElapsedTime(&steplogpb.Record{Step: step}))
	}
}

func (c *timerClock) getUnloggedTime() time.Duration { return c.task.env.Clock.Now() - c.loggedTime }

func (c *timerClock) getInterval() time.Duration {
	return min(max(c.loggedTime-c.startTime, minClockInterval), maxClockInterval)
}

// addElapsedTime completes a record that is about to be appended. Every step must pass through it, so that a timer
// is never credited with time from before the step that set it.
func (c *timerClock) addElapsedTime(record *steplogpb.Record) *steplogpb.Record {
	hasTimers := c.task.writer.State().HasUnexpiredTimers()
	elapsed := c.getUnloggedTime()
	c.loggedTime += elapsed
	if hasTimers {
		record.ElapsedNanoseconds = int64(elapsed)
	}
	if hasTimers || len(record.Step.GetTimerChanges()) > 0 || len(record.BatchedSteps) > 0 {
		c.alarm.FireWithin(c.getInterval())
	}
	return record
}

func (c *timerClock) logIdleTime() {
	switch remaining := c.getInterval() - c.getUnloggedTime(); {
	case !c.task.writer.State().HasUnexpiredTimers():
	case remaining > 0:
		c.alarm.Reset(remaining)
	case !c.task.isLogOpen || !c.task.log.HasCheckpointCapacity():
		c.alarm.Reset(c.getInterval())
	default:
		c.task.writer.Append(c.addElapsedTime(&steplogpb.Record{}))
	}
}
