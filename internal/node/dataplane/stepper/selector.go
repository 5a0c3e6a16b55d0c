package stepper

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/dataplane/admission"
	"furrow.example/furrow/internal/node/dataplane/stepcodec"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/taskcode"
	"furrow.example/furrow/task"
)

// inputSelector decides the order in which one instance receives timers, upstream messages and published messages.
// The log records that order, so any fair choice is correct.
type inputSelector struct {
	*Stepper
	instance   *taskcode.Instance
	taskName   string
	timers     *timerQueue
	needsStart bool
	// deferred was taken from its source, and starts the next batch.
	deferred *Step
	// requeued follows deferred. It holds messages that a batch has skipped, or whose steps were discarded.
	requeued []*Step
	// A round of all timers that had expired at roundStartTime alternates with one batch of messages.
	roundStartTime                time.Duration
	isInTimerRound, isMessageTurn bool
	// messageCredit is the handler time that timers have had in excess of messages. While it is positive, messages
	// interrupt the round, unless timerDebt is positive too.
	messageCredit time.Duration
	// timerDebt is the number of timers that messages have added, less the timer steps since. It prevents a backlog from
	// setting timers faster than they run, and is 0 while no timer has expired.
	timerDebt int
	// repeatingTimer is the name of the last timer that has run, if its step has repeated it.
	repeatingTimer string
}

func newInputSelector(stepper *Stepper, instance *taskcode.Instance) *inputSelector {
	state := stepper.Appender.State()
	stepper.Publishes.Rewind()
	return &inputSelector{
		Stepper:    stepper,
		instance:   instance,
		taskName:   stepper.Env.ID.String(),
		timers:     newTimerQueue(stepper.Env.Clock, state.ListTimers(), stepper.Appender.GetUnloggedTime(), stepper.Env.ScheduleAdvance),
		needsStart: instance.Traits.HasStart && !state.HasStarted() && state.ImportPhase() == steplogpb.ImportPhase_IMPORT_PHASE_UNSPECIFIED,
	}
}

// takeBatch returns the next inputs. A control message, or an input that has failed before, is a batch by itself. A
// timer cannot follow a message, which could cancel it. A batch of only timers has up to maxTimerSteps. Either all inputs have expired, or none.
func (s *inputSelector) takeBatch(maxSteps, maxTimerSteps int, limit admission.Limit) []*Step {
	if limit.IsTimerOnly {
		next := s.newTimerStep(s.takeTimer())
		s.setAttemptCount(next)
		return []*Step{next}
	}
	var batch []*Step
	for len(batch) < maxSteps && limit.ByteCount > 0 {
		next := s.takeNext(len(batch) == 0)
		if next == nil {
			break
		}
		inputBytes := int64(stepcodec.GetMessageSize(next.Message))
		if inputBytes > limit.MaxInputBytes && s.deferred == nil {
			s.deferred = next
			s.Env.ScheduleAdvance() // The throttle decides again, with the size of this input.
			break
		}
		s.setAttemptCount(next)
		next.Logged.IsExpired = s.isExpired(next)
		if s.needsOwnBatch(next) || next.control != nil || len(batch) > 0 && next.Logged.IsExpired != batch[0].Logged.IsExpired {
			if len(batch) == 0 {
				return []*Step{next}
			}
			s.deferred = next
			break
		}
		batch = append(batch, next)
		if limit.ByteCount -= inputBytes; s.isInTimerRound && next.Logged.GetTimer() != nil {
			return s.appendTimersOfRound(batch, maxTimerSteps, limit.ByteCount)
		}
	}
	return batch
}

// appendTimersOfRound extends batch up to maxSteps, or by inputs that reach byteCount. It leaves a timer that has failed before in the queue.
func (s *inputSelector) appendTimersOfRound(batch []*Step, maxSteps int, byteCount int64) []*Step {
	for len(batch) < maxSteps && byteCount > 0 && s.isInTimerRound && s.timers.hasExpiredBy(s.roundStartTime) {
		next := s.newTimerStep(s.timers.getEarliest())
		if s.setAttemptCount(next); s.needsOwnBatch(next) {
			break
		}
		next.timer = s.timers.heap[0]
		s.takeTimer()
		batch, byteCount = append(batch, next), byteCount-int64(stepcodec.GetMessageSize(next.Message))
	}
	return batch
}

func (s *inputSelector) setAttemptCount(next *Step) {
	if next.attemptCount = s.Appender.State().CountAttempts(next.Message.ID, s.instance.Revision); next.attemptCount > 0 {
		next.Logged.RetriedMessageId = next.Message.ID
	}
}

func (s *inputSelector) needsOwnBatch(next *Step) bool {
	return next.attemptCount > 0 || s.interrupted.isFailedMessage(next.Message.ID)
}

func (s *inputSelector) hasRunnableTimer() bool {
	return !s.Router.AwaitsMovedState() && s.timers.hasExpiredBy(s.Env.Clock.Now()) && (s.deferred == nil || s.deferred.Logged.GetTimer() == nil)
}

// requeueMessages returns the last messages that were taken, without the effects of their steps.
func (s *inputSelector) requeueMessages(batch []*Step) {
	for _, pending := range batch {
		pending.Logged, pending.Writes, pending.commitToken, pending.hasDeadLetter = &steplogpb.Step{Input: pending.Logged.Input}, nil, 0, false
	}
	if s.deferred != nil {
		batch, s.deferred = append(slices.Clip(batch), s.deferred), nil
	}
	s.requeued = slices.Concat(batch, s.requeued)
}

// returnSkipped takes back the last inputs of a batch, which have not run. They are either all timers or all messages.
func (s *inputSelector) returnSkipped(skipped []*Step) {
	if len(skipped) > 0 && skipped[0].isRepetition {
		return // The last completed step queues the timer when it is logged, if it has set it.
	}
	if len(skipped) > 0 && skipped[0].timer == nil {
		s.requeueMessages(skipped)
		return
	}
	for _, pending := range skipped { // The changes of the completed steps apply to its timer when they are logged.
		s.timers.insert(pending.timer)
	}
}

// countDeferredBytes returns the size of the input that starts the next batch, or 0 if none has been chosen.
func (s *inputSelector) countDeferredBytes() int64 {
	if s.deferred == nil {
		return 0
	}
	return int64(stepcodec.GetMessageSize(s.deferred.Message))
}

// markLogged reports that the oldest input which was taken is now the step of record.
func (s *inputSelector) markLogged(record steplog.Record) {
	timerCount := s.timers.heap.Len()
	s.timers.applyChanges(record)
	if record.Step.GetTimer() == nil {
		s.timerDebt = max(0, s.timerDebt+s.timers.heap.Len()-timerCount)
	}
	if record.Step.GetPublished() != nil {
		for range 1 + record.Step.MergedInputCount {
			s.Publishes.MarkLogged()
		}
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

func (s *inputSelector) takeNext(isFirst bool) *Step {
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
	if isFirst && !s.Router.AwaitsMovedState() {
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

func (s *inputSelector) newTimerStep(timer *steplogpb.Timer) *Step {
	return &Step{Message: stepcodec.NewTimerMessage(s.Env.ID, timer), Logged: &steplogpb.Step{Input: &steplogpb.Step_Timer{Timer: timer}}}
}

func (s *inputSelector) takeMessage() *Step {
	if len(s.requeued) > 0 {
		next := s.requeued[0]
		s.requeued[0], s.requeued = nil, s.requeued[1:]
		return next
	}
	if input, found := s.Inbox.TakeAny(); found {
		reference := &steplogpb.Input{Task: uint64(input.Upstream), Position: input.Encode()}
		step := &steplogpb.Step{Input: &steplogpb.Step_Upstream{Upstream: reference}}
		message, control := stepcodec.DecodeInput(s.Env.Pipeline.Spec, input)
		return s.setArrivalTime(&Step{Message: message, control: control, Logged: step}).setMetadata(input.Metadata, input.ClockOffset)
	}
	if published := s.Publishes.TakeMessage(); published != nil {
		step := &steplogpb.Step{Input: &steplogpb.Step_Published{Published: &steplogpb.Published{Producer: published.Producer}}}
		return s.setArrivalTime(&Step{Message: stepcodec.NewPublishedMessage(s.taskName, published), Logged: step}).setMetadata(published.Metadata, 0)
	}
	return nil
}

func (s *inputSelector) takeTimer() *steplogpb.Timer {
	if s.needsStart {
		s.needsStart = false
		start := &steplogpb.Timer{Name: task.StartTimer}
		if s.TimerScope != "" {
			start.MessageId = s.deriveTimerID("", start.Name)
		}
		return start
	}
	if !s.isInTimerRound {
		s.roundStartTime, s.messageCredit = s.Env.Clock.Now(), 0
	}
	timer := s.timers.takeExpired()
	if s.timerDebt = max(0, s.timerDebt-1); timer == nil {
		s.timerDebt = 0
	}
	s.isInTimerRound = timer != nil && s.timers.hasExpiredBy(s.roundStartTime)
	s.isMessageTurn = timer != nil && !s.isInTimerRound
	return timer
}
