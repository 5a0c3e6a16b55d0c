package stepper

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/window"
	"furrow.example/furrow/task"
)

// emission is one batch of a windowOperator without inputs. It plans the steps of due keys, reads their messages, and calls the
// handler. Any prefix of its steps may be logged.
type emission struct {
	*windowOperator
	limit executor.BatchLimit
	done  func(Outcome)

	plans []keyPlan
	// steps has one element for each action of plans.
	steps []plannedStep
	// names holds the first entries of the key of the last plan, until that has its actions.
	names []string
	// ids names the inputs of all steps. messages has the first of them, of messageBytes.
	ids          []executor.EntryID
	messages     []task.Message
	messageBytes int
}

type keyPlan struct {
	key     *window.Key
	actions []window.Action
	dueTime int64
}

type plannedStep struct {
	window.Action
	key string
	// endIndex follows the step's inputs in emission.ids.
	endIndex int
}

// continueLater lets other events run first.
func (e *emission) continueLater(next func()) {
	e.Env.Clock.AfterFunc(0, func() {
		if !e.isClosed {
			next()
		}
	})
}

func (e *emission) planKeys() {
	maxSteps := e.Throttle.LimitStepCount(executor.MaxBatchSteps)
	for listedCount := 0; e.names != nil || listedCount < scanEntryCount && len(e.steps) < maxSteps && e.Watermarks.hasDueKey(); {
		if e.names == nil {
			e.plans = append(e.plans, keyPlan{key: e.schedule.TakeKey()})
		}
		plan := &e.plans[len(e.plans)-1]
		closedTime := max(e.Watermarks.closer.FindClosedTime(plan.key.Name), plan.key.EmittedTime)
		isComplete := e.listNames(plan.key.Name, closedTime)
		if e.isClosed {
			return
		}
		plan.actions, plan.dueTime = e.schedule.Plan(e.names, isComplete, closedTime, maxSteps-len(e.steps))
		if len(plan.actions) == 0 && plan.dueTime <= closedTime {
			if len(e.names) > task.MaxWindowMessages+1 {
				e.refuseWindow(plan.key.Name)
			} else {
				e.continueLater(e.planKeys)
			}
			return
		}
		for _, action := range plan.actions {
			for _, name := range action.Inputs {
				e.ids = append(e.ids, executor.EntryID{Key: plan.key.Name, Name: name})
			}
			if e.steps = append(e.steps, plannedStep{action, plan.key.Name, len(e.ids)}); len(e.ids) >= scanEntryCount {
				maxSteps = len(e.steps)
				break
			}
		}
		listedCount, e.names = listedCount+1+len(e.names), nil
	}
	e.readMessages()
}

// listNames extends names, and reports whether it has all that window.Rule.Plan can use.
func (e *emission) listNames(key string, closedTime int64) (isComplete bool) {
	startName, endCount := "", len(e.names)+scanEntryCount
	if len(e.names) > 0 {
		startName = e.names[len(e.names)-1] + "\x00"
	}
	for name := range e.Keyed.ScanNames(key, startName) {
		if e.names = append(e.names, string(name)); window.IsMessage(name) && window.DecodeTime(name) >= closedTime {
			break
		} else if len(e.names) == endCount {
			return false
		}
	}
	return true
}

func (e *emission) refuseWindow(key string) {
	e.done(Outcome{Err: errcode.New(errcode.TooLarge, "a window of key %.80q has more than %d messages or %d bytes; update the stage with a smaller size or gap, "+
		"and combine its outputs in another window", key, task.MaxWindowMessages, task.MaxWindowBytes)})
}

// readMessages reads the inputs of at least one step, and of further ones up to executor.MaxBatchBytes.
func (e *emission) readMessages() {
	switch readCount := len(e.messages); {
	case len(e.steps) > 0 && (e.steps[0].endIndex > task.MaxWindowMessages || readCount < e.steps[0].endIndex && e.messageBytes > task.MaxWindowBytes):
		e.refuseWindow(e.steps[0].key)
	case readCount == len(e.ids) || readCount >= e.steps[0].endIndex && e.messageBytes >= executor.MaxBatchBytes:
		e.callSteps()
	default:
		e.Keyed.ReadValues(e.ids[readCount:min(len(e.ids), readCount+scanEntryCount)], func(values [][]byte) {
			for _, value := range values {
				id, stored := e.ids[len(e.messages)], steplogpb.BufferedMessage{}
				if err := stored.UnmarshalVT(value); err != nil && !e.isClosed {
					e.done(Outcome{Err: fmt.Errorf("decode a waiting message of key %.80q: %w", id.Key, err)})
					return
				}
				message := task.Message{ID: stored.Id, Key: id.Key, Payload: stored.Payload, Stage: stored.Stage, EventTime: time.Unix(0, window.DecodeTime(id.Name)).UTC()}
				_, message.Headers = metadata.Decode(stored.Metadata)
				e.messages, e.messageBytes = append(e.messages, message), e.messageBytes+len(value)
			}
			e.continueLater(e.readMessages)
		})
	}
}

func (e *emission) callSteps() {
	var batch, called []*Step
	stage := e.Env.GetStage()
	for _, planned := range e.steps {
		if planned.endIndex > len(e.messages) {
			break
		}
		inputs := e.messages[planned.endIndex-len(planned.Inputs) : planned.endIndex : planned.endIndex]
		pending := e.newStep(planned, inputs)
		switch hasFailed := stage.DeadLetter && pending.attemptCount >= max(1, stage.MaxAttempts); {
		case len(inputs) == 0:
		case hasFailed && len(inputs) <= task.MaxStepEffects:
			if pending.Message.Window == nil {
				inputs = inputs[:1]
			}
			for _, message := range inputs {
				pending.refuseMessage(message, "failed")
			}
		default:
			called = append(called, pending)
		}
		batch = append(batch, pending)
	}
	if len(called) == 0 {
		e.finish(batch, called, Outcome{})
		return
	}
	e.statelessOperator.Run(called, e.limit, func(outcome Outcome) { e.finish(batch, called, outcome) })
}

// finish logs the steps of batch that precede the first of called which outcome has not completed.
func (e *emission) finish(batch, called []*Step, outcome Outcome) {
	completedCount := 0
	for completedCount < len(batch) && (len(outcome.Completed) == len(called) || batch[completedCount] != called[len(outcome.Completed)]) {
		completedCount++
	}
	outcome.Completed, outcome.Skipped = batch[:completedCount], nil
	if _, isRetry := errors.AsType[*task.RetryError](outcome.Err); isRetry {
		outcome.Failed = nil
	}
	for _, plan := range e.plans {
		count := min(completedCount, len(plan.actions))
		e.schedule.ReturnKey(plan.key, plan.actions, count, plan.dueTime)
		completedCount -= count
	}
	e.Env.ScheduleAdvance()
	e.done(outcome)
}

func (e *emission) newStep(planned plannedStep, inputs []task.Message) *Step {
	key := []byte(planned.key)
	pending := &Step{Logged: &steplogpb.Step{}, Writes: make([]*steplogpb.KeyedWrite, 0, len(planned.Deleted)+1)}
	for _, name := range planned.Deleted {
		pending.Writes = append(pending.Writes, &steplogpb.KeyedWrite{Key: key, Name: []byte(name), IsDeleted: true})
	}
	if planned.Created != "" {
		pending.Writes = append(pending.Writes, &steplogpb.KeyedWrite{Key: key, Name: []byte(planned.Created)})
	}
	switch {
	case len(inputs) == 0:
		return pending
	case e.instance.Stage.EventTime.JoinLeft == "":
		closed := &task.Window{Start: time.Unix(0, planned.Start).UTC(), End: time.Unix(0, planned.End).UTC(), Messages: inputs}
		pending.Message = task.Message{ID: e.deriveWindowID(planned), Key: planned.key, EventTime: closed.End.Add(-1), Window: closed}
	default:
		if pending.Message = inputs[0]; len(inputs) > 1 {
			pending.Message.Match = &inputs[1]
		}
	}
	pending.metadata = metadata.Encode(pending.Message.EventTime, pending.Message.Headers)
	if pending.attemptCount = e.Appender.State().CountAttempts(pending.Message.ID, e.instance.Revision); pending.attemptCount > 0 {
		pending.Logged.RetriedMessageId = pending.Message.ID
	}
	return pending
}

// deriveWindowID covers the first message too, because a per-node task that has lost its disk may close a window again.
func (e *emission) deriveWindowID(planned plannedStep) string {
	stage := e.instance.Stage
	digest := sha256.Sum256(fmt.Appendf(nil, "%s/%s/%d/%d/%x/%s", spec.GetDefinedName(stage), stage.Node, planned.Start, planned.End, planned.Inputs[0], planned.key))
	return fmt.Sprintf("%x/window/%x", e.Env.ID.Pipeline(), digest[:12])
}
