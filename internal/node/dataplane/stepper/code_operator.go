package stepper

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"furrow.example/furrow/internal/base/stablequote"
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/taskcode"
)

// codeOperator is the common part of the operators that call a handler.
type codeOperator struct {
	*Stepper
	withoutSnapshot
	instance *taskcode.Instance
}

func (o *codeOperator) Prepare() Readiness {
	if !o.token.prepareToken() {
		return NotReady
	}
	return ReadyForBatch
}

func (o *codeOperator) AcceptState(step *Step, state *steplogpb.MovedState) {
	o.Appender.State().RenameDuplicateTimers(state.Timers)
	step.Writes, step.Logged.TimerChanges = state.Entries, state.Timers
	o.Env.LogEvent("moved state received")
}

// Close does nothing, because the host closes the instance.
func (*codeOperator) Close() {}

// newCalls draws the determinants of the steps of batch.
func (o *codeOperator) newCalls(batch []*Step, limit executor.BatchLimit) []executor.Step {
	calls := make([]executor.Step, len(batch))
	wallTime := time.Unix(0, o.Env.Clock.WallTime().UnixNano()).UTC() // As a replay will see it.
	token, ballot, readers := o.token.useToken(), o.Log.Ballot(), o.Router.ListReaders()
	hasProtocol4 := spec.IsPerNode(o.Env.GetStage()) || o.Env.Control.State().HasProtocol4() // A per-node task has an empty control state.
	for index, pending := range batch {
		calls[index] = executor.Step{Message: pending.Message, Time: wallTime, Seed: o.Env.Random.Uint64(), Epoch: token, Ballot: ballot, Readers: readers}
		calls[index].IsRepetition, calls[index].HasProtocol3Limits = pending.isRepetition, !hasProtocol4
	}
	calls[0].Limit = limit
	return calls
}

// callResults is the return of one call of the handler.
type callResults struct {
	calls       []executor.Step
	results     []executor.Result
	err         error
	handlerTime time.Duration
}

// callHandler passes onReturn the results of calls. If the instance had ended before them, it calls done instead.
func (o *codeOperator) callHandler(calls []executor.Step, done func(Outcome), onReturn func(callResults)) {
	o.instance.Process(calls, func(results []executor.Result, err error) {
		if errors.Is(err, executor.ErrEndedWhileIdle) {
			done(Outcome{Err: err})
			return
		}
		o.Env.ScheduleAdvance()
		err = o.isolateFailedGroup(o.instance.Traits.Batch, calls, len(results), err)
		returned := callResults{calls: calls, results: results, err: err}
		if len(results) > 0 { // With the waits for the loop, a busy node would take more checkpoints and smaller batches.
			returned.handlerTime = results[0].CallDuration
		}
		onReturn(returned)
	})
}

// encodeResults adds the effects to the steps of batch. encodeState first adds what depends on the kind of the code.
func (o *codeOperator) encodeResults(batch []*Step, returned callResults, encodeState func(*Step, *executor.Step, *executor.Result)) Outcome {
	outcome := Outcome{Completed: make([]*Step, 0, len(returned.results)), HandlerTime: returned.handlerTime, Err: returned.err}
	if errors.Is(returned.err, executor.ErrBatchTooLarge) {
		outcome.Err = errRestart
	} else if returned.err != nil {
		outcome.Failed = batch[len(returned.results)]
	}
	for index := range returned.results {
		pending, call, result := batch[index], &returned.calls[index], &returned.results[index]
		if result.IsSkipped {
			outcome.Skipped = append(outcome.Skipped, pending)
			continue
		}
		outcome.Completed, outcome.ChecksumTime = append(outcome.Completed, pending), outcome.ChecksumTime+result.Evidence.ChecksumDuration
		step := pending.Logged
		step.Outputs, step.UnixNanoseconds, step.TokenOffset = o.encodeOutputs(pending, result.Outputs), call.Time.UnixNano(), call.Epoch-o.Log.Epoch()
		pending.repeatsTimer, pending.commitToken = result.RepeatsTimer(call.Message.Timer), result.CommitToken
		for _, refused := range result.DeadLetters {
			pending.addDeadLetter(refused.Key, refused.Payload)
		}
		encodeState(pending, call, result)
		o.encodeTimers(step, call.Message.ID, result.Timers)
	}
	return outcome
}

// encodeOutputs allocates all outputs with their first routes at once: a step may have task.MaxStepEffects of them.
func (o *codeOperator) encodeOutputs(pending *Step, outputs []executor.Output) []*steplogpb.Output {
	storage := make([]struct {
		output     steplogpb.Output
		firstRoute steplogpb.Route
		routes     [1]*steplogpb.Route
	}, len(outputs))
	encoded := make([]*steplogpb.Output, len(outputs))
	for index, output := range outputs {
		slot := &storage[index]
		slot.output.Key, slot.output.Payload, slot.output.Routes = []byte(output.Key), output.Payload, slot.routes[:0]
		slot.output.Metadata = o.addAge(pending, encodeOutputMetadata(pending, output))
		slot.output.IsAddressed = output.Stage != "" && o.instance.Stage.GetNode() != "" && len(o.Router.ListReaders()) > 1
		route := &slot.firstRoute
		o.Router.VisitEdges(output.Stage, output.Key, func(edge steplog.Edge) {
			if len(slot.output.Routes) > 0 {
				route = &steplogpb.Route{}
			}
			route.Edge, slot.output.Routes = uint32(edge), append(slot.output.Routes, route)
		})
		encoded[index] = &slot.output
	}
	return encoded
}

func (o *codeOperator) encodeTimers(step *steplogpb.Step, messageID string, changes []executor.TimerChange) {
	for _, change := range changes {
		for _, duplicate := range o.Appender.State().ListDuplicateTimers(change.Name) {
			step.TimerChanges = append(step.TimerChanges, &steplogpb.TimerChange{Name: duplicate, IsCanceled: true})
		}
		step.TimerChanges = append(step.TimerChanges, &steplogpb.TimerChange{Name: change.Name, DelayNanoseconds: int64(change.Delay), IsCanceled: change.IsCanceled})
	}
	o.cancelTimersOfOtherKind(step)
	o.assignTimerIDs(step, messageID)
}

// assignTimerIDs derives the ids of the timers that step sets from that of its message. A timer can expire before
// step has committed, and a failover then repeats both at other log indexes.
func (o *codeOperator) assignTimerIDs(step *steplogpb.Step, messageID string) {
	for _, change := range step.TimerChanges {
		if !change.IsCanceled {
			change.MessageId = o.deriveTimerID(messageID, change.Name)
		}
	}
}

// deriveTimerID returns the id of the timer loggedName, if the step of messageID sets it.
func (s *Stepper) deriveTimerID(messageID, loggedName string) string {
	stageName := spec.GetDefinedName(s.Env.GetStage())
	_, name := steplog.DecodeTimerName(loggedName)
	digest := sha256.Sum256(stablequote.Append(stablequote.Append(stablequote.Append([]byte(s.TimerScope), stageName), messageID), loggedName))
	return fmt.Sprintf("%x/timer/%.32s/%x", s.Env.ID.Pipeline(), name, digest[:12])
}

// cancelTimersOfOtherKind lets step replace or cancel the timers without a key that were set before an update between
// keyed and stateless code, which log different names for them.
func (o *codeOperator) cancelTimersOfOtherKind(step *steplogpb.Step) {
	for _, change := range step.TimerChanges {
		key, otherName := steplog.DecodeTimerName(change.Name)
		if otherName == change.Name {
			otherName = steplog.EncodeTimerName("", otherName)
		}
		if key == "" && o.Appender.State().HasTimer(otherName) && steplog.IsKeyedTimer(otherName) != steplog.IsKeyedTimer(change.Name) {
			step.TimerChanges = append(step.TimerChanges, &steplogpb.TimerChange{Name: otherName, IsCanceled: true})
		}
	}
}

// statelessOperator runs a handler without state. Its steps are never replayed.
type statelessOperator struct{ codeOperator }

func (*statelessOperator) GetKind() steplogpb.CodeKind { return steplogpb.CodeKind_CODE_KIND_STATELESS }

func (o *statelessOperator) Run(batch []*Step, limit executor.BatchLimit, done func(Outcome)) {
	o.callHandler(o.newCalls(batch, limit), done, func(returned callResults) {
		done(o.encodeResults(batch, returned, func(*Step, *executor.Step, *executor.Result) {}))
	})
}
