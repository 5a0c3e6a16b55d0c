package steplog

import (
	"fmt"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// GetTimerID returns the id of the message with which a timer of the task expires.
func GetTimerID(id ident.TaskID, timer *steplogpb.Timer) string {
	if timer.MessageId != "" {
		return timer.MessageId
	}
	return fmt.Sprintf("%s/timer/%s/%d", id, timer.Name, timer.Index)
}

// ConvertCalendarTimers returns a step that sets the timers of an owner of protocol version 1 again, or nil if there are
// none. That owner logged no elapsed time, so they get the delay that remains by the calendar.
func (s *State) ConvertCalendarTimers(id ident.TaskID, now time.Time) *steplogpb.Step {
	step := &steplogpb.Step{UnixNanoseconds: now.UnixNano()}
	for _, timer := range s.ListTimers() {
		elapsed := step.UnixNanoseconds - timer.SetUnixNanoseconds
		if timer.MessageId == "" && timer.ElapsedNanoseconds == 0 && timer.SetUnixNanoseconds != 0 && elapsed > 0 {
			step.TimerChanges = append(step.TimerChanges, &steplogpb.TimerChange{
				Name: timer.Name, MessageId: GetTimerID(id, timer), DelayNanoseconds: max(0, timer.DelayNanoseconds-elapsed),
			})
		}
	}
	if len(step.TimerChanges) == 0 {
		return nil
	}
	return step
}
