package simulator

import (
	"fmt"
	"strconv"
	"time"

	"furrow.example/furrow/task"
)

const (
	stepsPerTimer = 8
	timerDelay    = 3 * time.Second
	// minTimerDuration is timerDelay on the fastest monotonic clock that a fault produces.
	minTimerDuration = timerDelay * 100 / 105
)

// setTimer makes some steps set a timer, whose name is the step's index.
func (w *workload) setTimer(ctx task.Context, current *step) {
	if current.index%stepsPerTimer == 0 {
		current.timerDeadline = w.getTime() + minTimerDuration
		ctx.SetTimer(strconv.Itoa(current.index), timerDelay)
	}
}

func (w *workload) checkTimerExpiry(name string) {
	index, _ := strconv.Atoi(name)
	setter := w.steps[index]
	setter.hasTimerExpired = true
	if remaining := setter.timerDeadline - w.getTime(); remaining > 0 {
		w.reportViolation("the timer of step %v of task %v expired %v early", setter, setter.task, remaining)
	}
}

// checkTimersExpired returns an error until the timers of all accepted steps have expired.
func (h *history) checkTimersExpired() error {
	for _, setter := range h.steps {
		if setter.timerDeadline != 0 && !setter.hasTimerExpired && h.accepted[setter.task][setter.input] == setter {
			return fmt.Errorf("the timer of step %v of task %v has not expired", setter, setter.task)
		}
	}
	return nil
}
