package stepper

import (
	"errors"
	"fmt"
	"time"

	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/task"
)

// The default delay after a task.RetryError doubles between these bounds.
const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 5 * time.Second
)

// retrySeries describes consecutive calls that have ended with a task.RetryError. Nothing of it is logged. The zero value has none.
type retrySeries struct {
	count              int
	revision           uint64
	startTime, endTime time.Duration
	errorText          string
}

// applyRetry follows each call of the operator with batch. It keeps a task.RetryError of outcome from using an attempt.
func (m *Machine) applyRetry(batch []*Step, outcome *Outcome) {
	retry, isRetry := errors.AsType[*task.RetryError](outcome.Err)
	if len(outcome.Completed) > 0 || !isRetry && !errors.Is(outcome.Err, errRestart) {
		m.retries = retrySeries{}
	}
	if !isRetry {
		return
	}
	now, delay := m.Env.Clock.Now(), min(retry.Delay, steplog.MaxTimerDelay)
	if delay <= 0 {
		delay = backoff.ComputeDelay(minRetryDelay, maxRetryDelay, m.retries.count)
	}
	if m.retries.count++; m.retries.count == 1 {
		m.retries.startTime = now
	}
	m.retries.revision, m.retries.endTime, m.retries.errorText = m.Env.Pipeline.Revision, now+delay, outcome.Err.Error()
	if m.needsReplay() { // The step may have changed the state.
		outcome.Failed, outcome.Err = nil, errRestart
		return
	}
	if outcome.Failed != nil {
		m.inputs.returnRetried(batch[len(outcome.Completed):])
	}
	outcome.Failed, outcome.Err = nil, nil
}

// isAwaitingRetry reports whether the delay of a retry is running. An update or a resume of the pipeline ends it.
func (s *Stepper) isAwaitingRetry() bool {
	remaining := s.retries.endTime - s.Env.Clock.Now()
	if s.retries.revision != s.Env.Pipeline.Revision || remaining <= 0 {
		return false
	}
	s.Env.ScheduleAdvanceWithin(remaining)
	return true
}

// DescribeRetries returns the condition of a task whose last call has requested a retry.
func (s *Stepper) DescribeRetries() (condition taskstatus.Condition, isWaiting bool) {
	if s.retries.count == 0 {
		return condition, false
	}
	reason := fmt.Sprintf("it has waited for an external system for %v, and uses no attempt", (s.Env.Clock.Now() - s.retries.startTime).Round(time.Second))
	return taskstatus.NewCondition(taskstatus.Waiting, taskstatus.AppendTaskError(reason, s.retries.errorText)), true
}

// returnRetried takes back the last inputs of a batch. The first of them, which may be a timer, starts the next batch.
func (s *inputSelector) returnRetried(steps []*Step) {
	s.requeueMessages(steps[1:])
	s.deferred = steps[0]
}
