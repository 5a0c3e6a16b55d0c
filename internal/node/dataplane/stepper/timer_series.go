package stepper

import (
	"slices"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/dataplane/stepcodec"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// trackRepeatingTimer follows the completed steps of a batch.
func (s *inputSelector) trackRepeatingTimer(completed []*Step) {
	for _, step := range completed {
		if step.repeatsTimer {
			s.repeatingTimer = step.Message.Timer
		} else if step.Message.Timer == s.repeatingTimer {
			s.repeatingTimer = ""
		}
	}
}

// appendRepetitions lets the steps of a timer that sets itself without a delay share a state checksum. If batch has only
// such a timer, and no other input is due, it adds the timer's next expiries, up to maxSteps and inputs of byteCount. The
// executor skips those that do not occur. The returned limit ends the batch at the deadline of the next other timer.
func (s *inputSelector) appendRepetitions(batch []*Step, maxSteps int, byteCount int64, limit executor.BatchLimit) ([]*Step, executor.BatchLimit) {
	name, now := batch[0].Logged.GetTimer().GetName(), s.Env.Clock.Now()
	if len(batch) > 1 || maxSteps < 2 || name == "" || name != s.repeatingTimer || s.needsOwnBatch(batch[0]) ||
		s.timers.hasExpiredBy(now) || s.hasWaitingMessage() {
		return batch, limit
	}
	inputBytes := int64(stepcodec.GetMessageSize(batch[0].Message))
	for len(batch) < maxSteps && int64(len(batch))*inputBytes < byteCount {
		next := s.newTimerStep(&steplogpb.Timer{Name: name, MessageId: s.deriveTimerID(batch[len(batch)-1].Message.ID, name)})
		if s.setAttemptCount(next); s.needsOwnBatch(next) {
			break
		}
		next.isRepetition = true
		batch = append(batch, next)
	}
	if s.timers.hasExpiredBy(now + limit.Duration) {
		limit.Duration = s.timers.heap[0].deadline - now
	}
	return batch, limit
}

// hasWaitingMessage keeps a message that it finds for the next takeMessage.
func (s *inputSelector) hasWaitingMessage() bool {
	if s.deferred != nil {
		return true
	}
	next := s.takeMessage()
	if next != nil {
		s.requeued = slices.Insert(s.requeued, 0, next)
	}
	return next != nil
}
