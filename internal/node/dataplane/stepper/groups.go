package stepper

import (
	"errors"
	"fmt"
	"slices"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/dataplane/admission"
	"furrow.example/furrow/internal/node/dataplane/stepcodec"
	"furrow.example/furrow/task"
)

// A group is the messages of one call of a task's batch function. See executor.BatchTraits. Each message is still a step of
// its own, and the log does not record groups.

// maxGroupBytes replaces executor.MaxBatchBytes for a task with a batch function, whose inputs are often images.
const maxGroupBytes = 16 << 20

// With a backlog, a call of such a task lasts groupTimeFactor times targetBatchTime, because its model is idle between two calls.
const groupTimeFactor = 6

// takeGroups is inputSelector.takeBatch for a task with a batch function. It returns timers, or whole groups of messages. A
// smaller group waits for more messages, if it can grow.
func (m *Machine) takeGroups(maxTimerSteps int, limit admission.Limit) []*Step {
	traits := m.instance.Traits.Batch
	maxSteps := m.Throttle.LimitStepCount(max(1, min(groupTimeFactor*m.sizer.messageSteps, executor.MaxBatchSteps)/traits.MaxSize) * traits.MaxSize)
	limit.ByteCount = max(limit.ByteCount, min(limit.DiskByteCount, maxGroupBytes))
	batch := m.inputs.takeBatch(maxSteps, maxTimerSteps, limit)
	if len(batch) == 0 || batch[0].control != nil || batch[0].Logged.IsExpired || batch[len(batch)-1].Logged.GetTimer() != nil || m.inputs.needsOwnBatch(batch[0]) {
		return batch
	}
	runCount := len(batch)
	for _, pending := range batch {
		limit.ByteCount -= int64(stepcodec.GetMessageSize(pending.Message))
	}
	isolatedIndex := slices.IndexFunc(batch, func(pending *Step) bool { return m.isolatedMessages[pending.Message.ID] })
	switch remainderIndex := len(batch) - len(batch)%traits.MaxSize; {
	case batch[0].Logged.GetTimer() != nil:
		runCount, m.inputs.isMessageTurn = 1, true
	case isolatedIndex >= 0:
		runCount = max(1, isolatedIndex)
	case remainderIndex == len(batch):
	case remainderIndex > 0:
		runCount = remainderIndex
	case len(batch) < maxSteps && limit.ByteCount > 0 && m.inputs.deferred == nil && m.holdGroup(batch[0]):
		runCount = 0
	}
	if runCount < len(batch) {
		m.inputs.requeueMessages(batch[runCount:])
	}
	return batch[:runCount]
}

// holdGroup reports whether the group that starts with first may wait longer. Timers run meanwhile.
func (m *Machine) holdGroup(first *Step) bool {
	now := m.Env.Clock.Now()
	if first.groupDeadline == 0 {
		first.groupDeadline = now + m.instance.Traits.Batch.MaxWait
	}
	if now >= first.groupDeadline {
		return false
	}
	if m.inputs.messageCredit = 0; m.inputs.hasRunnableTimer() {
		m.Env.ScheduleAdvance()
	}
	m.Env.ScheduleAdvanceWithin(first.groupDeadline - now)
	return true
}

// isolateFailedGroup returns the error of calls, which have resultCount results. A failure before the first result of a group
// may be that of any of its messages. It then uses no attempt, and the next instance runs each of them alone.
func (s *Stepper) isolateFailedGroup(traits executor.BatchTraits, calls []executor.Step, resultCount int, err error) error {
	if _, isRetry := errors.AsType[*task.RetryError](err); err == nil || isRetry || traits.MaxSize < 2 || calls[0].Message.Timer != "" {
		return err
	}
	group := calls[resultCount:min(len(calls), resultCount+traits.MaxSize)]
	if errors.Is(err, executor.ErrBatchTooLarge) { // The next instance would start with a whole group again.
		group = calls
	} else if resultCount%traits.MaxSize != 0 || len(group) < 2 {
		return err
	}
	if s.isolatedMessages == nil {
		s.isolatedMessages = map[string]bool{}
	}
	for _, call := range group {
		s.isolatedMessages[call.Message.ID] = true
	}
	s.Env.Logger.Warn("batch failed, so its messages run alone", "task", s.Env.ID.String(), "messages", len(group), "error", fmt.Sprintf("%.300s", err))
	return executor.ErrBatchTooLarge
}
