package runner

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/task"
)

// pendingStep is an input that was chosen for a step, and is not logged yet.
type pendingStep struct {
	message task.Message
	// step has only the identity of the input.
	step *steplogpb.Step
	// control is not nil if the input is meant for the runtime.
	control *steplogpb.Control
	// timer is the entry of the timer queue, if the step follows another timer in its batch, and can thus be skipped.
	timer *queuedTimer
	// writes holds the changes of keyed state, once the step has run.
	writes []*steplogpb.KeyedWrite
	// attemptCount is the number of failed attempts so far.
	attemptCount uint32
}

// inputSelector decides the order in which one instance receives timers, upstream messages and published messages.
// The log records that order, so any fair choice is correct.
type inputSelector struct {
	task       *ownedTask
	instance   *instance
	timers     *timerQueue
	needsStart bool
	// deferred was taken from its source, and starts the next batch.
	deferred *pendingStep
	// requeued follows deferred. It holds messages that a batch has skipped, or whose steps were discarded.
	requeued []*pendingStep
	// A round of all timers that had expired at roundStartTime alternates with one batch of messages.
	roundStartTime                time.Duration
	isInTimerRound, isMessageTurn bool
	// messageCredit is the handler time that timers have had in excess of messages. While it is positive, messages
	// interrupt the round, unless timerDebt is positive too.
	messageCredit time.Duration
	// timerDebt is the number of timers that messages have added, less the timer steps since. It prevents a backlog from
	// setting timers faster than they run, and is 0 while no timer has expired.
	timerDebt int
}

func newInputSelector(owner *ownedTask, instance *instance) *inputSelector {
	state := owner.writer.State()
	owner.requests.publishes.rewind()
	return &inputSelector{
		task:       owner,
		instance:   instance,
		timers:     newTimerQueue(owner.env.Clock, state.ListTimers(), owner.timerClock.getUnloggedTime(), owner.scheduleAdvance),
		needsStart: instance.traits.HasStart && !state.HasStarted() && state.ImportPhase() == steplogpb.ImportPhase_IMPORT_PHASE_UNSPECIFIED,
	}
}

// takeBatch returns the next inputs. A control message, or an input that has failed before, is a batch by itself. A
// timer cannot follow a message, which could cancel it. A batch of only timers has up to maxTimerSteps.
func (s *inputSelector) takeBatch(maxSteps, maxTimerSteps int, limit batchLimit) []*pendingStep {
	if s.task.throttle.timerPriority.isActive {
		next := s.newTimerStep(s.takeTimer())
		s.setAttemptCount(next)
		return []*pendingStep{next}
	}
	var batch []*pendingStep
	for len(batch) < maxSteps && limit.byteCount > 0 {
		next := s.takeNext(len(batch) == 0)
		if next == nil {
			break
		}
		inputBytes := int64(getMessageSize(next.message))
		if inputBytes > limit.maxInputBytes && s.deferred == nil {
			s.deferred = next
			s.task.scheduleAdvance() // The throttle decides again, with the size of this input.
			break
		}
		if s.setAttemptCount(next); s.needsOwnBatch(next) || next.control != nil {
			if len(batch) == 0 {
				return []*pendingStep{next}
			}
			s.deferred = next
			break
		}
		batch = append(batch, next)
		if limit.byteCount -= inputBytes; s.isInTimerRound && next.step.GetTimer() != nil {
			return s.appendTimersOfRound(batch, maxTimerSteps, limit.byteCount)
		}
	}
	return batch
}

// appendTimersOfRound extends batch up to maxSteps, or by inputs that reach byteCount. It leaves a timer that has failed before in the queue.
func (s *inputSelector) appendTimersOfRound(batch []*pendingStep, maxSteps int, byteCount int64) []*pendingStep {
	for len(batch) < maxSteps && byteCount > 0 && s.isInTimerRound && s.timers.hasExpiredBy(s.roundStartTime) {
		next := s.newTimerStep(s.timers.getEarliest())
		if s.setAttemptCount(next); s.needsOwnBatch(next) {
			break
		}
		next.timer = s.timers.heap[0]
		s.takeTimer()
		batch, byteCount = append(batch, next), byteCount-int64(getMessageSize(next.message))
	}
	return batch
}

func (s *inputSelector) setAttemptCount(next *pendingStep) {
	if next.attemptCount = s.task.writer.State().CountAttempts(next.message.ID, s.instance.revision); next.attemptCount > 0 {
		next.step.RetriedMessageId = next.message.ID
	}
}

func (s *inputSelector) needsOwnBatch(next *pendingStep) bool {
	return next.attemptCount > 0 || s.task.supervisor.interrupted.isFailedMessage(next.message.ID)
}

// countRequeuedInputs counts the messages of upstream tasks that have left the inbox, and wait for a batch.
func (s *inputSelector) countRequeuedInputs() uint64 {
	if !s.task.inbox.HasUpstream() {
		return 0
	}
	return uint64(len(s.requeued))
}

func (s *inputSelector) hasRunnableTimer() bool {
	return !s.task.router.awaitsMovedState() && s.timers.hasExpiredBy(s.task.env.Clock.Now()) && (s.deferred == nil || s.deferred.step.GetTimer() == nil)
}

// requeueMessages returns the last messages that were taken, without the effects of their steps.
func (s *inputSelector) requeueMessages(batch []*pendingStep) {
	for _, pending := range batch {
		pending.step, pending.writes = &steplogpb.Step{Input: pending.step.Input}, nil
	}
	if s.deferred != nil {
		batch, s.deferred = append(slices.Clip(batch), s.deferred), nil
	}
	s.requeued = slices.Concat(batch, s.requeued)
}

// countDeferredBytes returns the size of the input that starts the next batch, or 0 if none has been chosen.
func (s *inputSelector) countDeferredBytes() int64 {
	if s.deferred == nil {
		return 0
	}
	return int64(getMessageSize(s.deferred.message))
}

// markLogged reports that the oldest input which was taken is now the step of record.
func (s *inputSelector) markLogged(record steplog.Record) {
	timerCount := s.timers.heap.Len()
	s.timers.applyChanges(record)
	if record.Step.GetTimer() == nil {
		s.timerDebt = max(0, s.timerDebt+s.timers.heap.Len()-timerCount)
	}
	if record.Step.GetPublished() != nil {
		s.task.requests.publishes.markLogged()
	}
}

// addHandlerTime reports the duration of the batch that was taken last, whose first step is firstStep.
func (s *inputSelector) addHandlerTime(firstStep *steplogpb.Step, handlerTime time.Duration) {
	if firstStep.GetTimer() == nil {
		s.messageCredit -= handlerTime
	} else {
		s.messageCredit += handlerTime
	}
}

func (s *inputSelector) takeNext(isFirst bool) *pendingStep {
	if deferred := s.deferred; deferred != nil {
		s.deferred = nil
		return deferred
	}
	if s.isMessageTurn || s.messageCredit > 0 && s.timerDebt == 0 {
		s.isMessageTurn = false
		if next := s.takeMessage(); next != nil {
			return next
		}
		s.messageCredit = 0
	}
	if isFirst && !s.task.router.awaitsMovedState() {
		if timer := s.takeTimer(); timer != nil {
			return s.newTimerStep(timer)
		}
	}
	next := s.takeMessage()
	if next != nil && next.control == nil && s.needsStart { // The stored log of a predecessor of protocol version 2 has no marker after its state.
		s.deferred = next
		return s.newTimerStep(s.takeTimer())
	}
	return next
}

func (s *inputSelector) newTimerStep(timer *steplogpb.Timer) *pendingStep {
	return &pendingStep{message: newTimerMessage(s.task.id, timer), step: &steplogpb.Step{Input: &steplogpb.Step_Timer{Timer: timer}}}
}

func (s *inputSelector) takeMessage() *pendingStep {
	if len(s.requeued) > 0 {
		next := s.requeued[0]
		s.requeued[0], s.requeued = nil, s.requeued[1:]
		return next
	}
	if input, found := s.task.inbox.TakeAny(); found {
		reference := &steplogpb.Input{Task: uint64(input.Upstream), Position: input.Encode()}
		step := &steplogpb.Step{Input: &steplogpb.Step_Upstream{Upstream: reference}}
		message, control := decodeInput(s.task.pipeline.Spec, input)
		return &pendingStep{message: message, control: control, step: step}
	}
	if published := s.task.requests.publishes.takeMessage(); published != nil {
		step := &steplogpb.Step{Input: &steplogpb.Step_Published{Published: &steplogpb.Published{Producer: published.Producer}}}
		return &pendingStep{message: newPublishedMessage(s.task.id, published), step: step}
	}
	return nil
}

func (s *inputSelector) takeTimer() *steplogpb.Timer {
	if s.needsStart {
		s.needsStart = false
		return &steplogpb.Timer{Name: task.StartTimer}
	}
	if !s.isInTimerRound {
		s.roundStartTime, s.messageCredit = s.task.env.Clock.Now(), 0
	}
	timer := s.timers.takeExpired()
	if s.timerDebt = max(0, s.timerDebt-1); timer == nil {
		s.timerDebt = 0
	}
	s.isInTimerRound = timer != nil && s.timers.hasExpiredBy(s.roundStartTime)
	s.isMessageTurn = timer != nil && !s.isInTimerRound
	return timer
}
