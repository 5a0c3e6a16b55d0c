package stepper

import (
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/rescale"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

const (
	// handoverScanBytes is how much of the log is searched for the entries of one record.
	handoverScanBytes = 256 << 10
	// handoverTimerCount is the number of timers in one record.
	handoverTimerCount = 256
)

// forwardingOperator runs a task of a rescaled stage. It sends the task's state to its successors, and then its inputs.
type forwardingOperator struct {
	*Stepper
	withoutSnapshot
	reportDataLoss func(error)
	// scanEndIndex, if not 0, is a record that follows all entries.
	scanEndIndex uint64
	// timers holds those that have yet to be sent, and timerCount counts the others.
	timers     []*steplogpb.Timer
	timerCount int
	isClosed   bool
}

func (*forwardingOperator) GetKind() steplogpb.CodeKind {
	return steplogpb.CodeKind_CODE_KIND_STATELESS
}

func (o *forwardingOperator) Prepare() Readiness {
	switch {
	case !rescale.HasMovableState(o.Appender.State()):
		return ReadyForBatch
	case o.Retention.IsScanning(): // Its copies must precede scanEndIndex.
		return NotReady
	}
	return ReadyWithoutInput
}

func (o *forwardingOperator) Run(batch []*Step, _ executor.BatchLimit, done func(Outcome)) {
	switch {
	case len(batch) > 0:
		for _, pending := range batch {
			pending.Logged.Outputs = []*steplogpb.Output{o.Router.ForwardMessage(pending.Message)}
			pending.Logged.Outputs[0].Metadata = o.addAge(pending, pending.metadata)
		}
		done(Outcome{Completed: batch})
	case o.Appender.State().KeyedStartIndex() != 0:
		o.moveEntries(done)
	default:
		done(Outcome{Completed: []*Step{{Logged: o.moveTimers()}}})
	}
}

func (o *forwardingOperator) AcceptState(step *Step, state *steplogpb.MovedState) {
	step.Logged.Outputs = o.Router.DivideState(state)
}

func (o *forwardingOperator) Close() { o.isClosed = true }

func (o *forwardingOperator) moveEntries(done func(Outcome)) {
	if o.scanEndIndex == 0 {
		o.scanEndIndex = o.Appender.Append(&steplogpb.Record{}).Index
	}
	keyedstate.ReadRecords(o.Keyed, o.Appender.State().KeyedStartIndex(), handoverScanBytes, func(records []steplog.Record, err error) {
		switch {
		case o.isClosed:
		case err != nil:
			o.reportDataLoss(err)
		default:
			done(o.divideEntries(records))
		}
	})
}

func (o *forwardingOperator) divideEntries(records []steplog.Record) Outcome {
	live, nextIndex := o.Keyed.ListLiveWrites(records), records[len(records)-1].LastIndex+1
	if o.Keyed.IsDamaged() {
		return Outcome{}
	}
	step := &steplogpb.Step{Outputs: o.Router.DivideState(&steplogpb.MovedState{Entries: live})}
	record := &steplogpb.Record{Step: step, KeyedStartIndex: nextIndex, ClearsKeyedState: nextIndex >= o.scanEndIndex}
	if len(live) > 0 {
		record.CodeKind = steplogpb.CodeKind_CODE_KIND_KEYED
	}
	return Outcome{Completed: []*Step{{Logged: step}}, Append: func() {
		if o.Appender.Append(record); record.ClearsKeyedState {
			o.Keyed.Close()
			o.Env.LogEvent("entries handed over")
		}
	}}
}

func (o *forwardingOperator) moveTimers() *steplogpb.Step {
	if len(o.timers) == 0 {
		o.Appender.AppendElapsedTime()
		o.timers = steplog.SortByDeadline(o.Appender.State().ListTimers())
	}
	count := min(len(o.timers), handoverTimerCount)
	step, moved := &steplogpb.Step{}, &steplogpb.MovedState{}
	for _, timer := range o.timers[:count] {
		o.timerCount++
		step.TimerChanges = append(step.TimerChanges, &steplogpb.TimerChange{Name: timer.Name, IsCanceled: true})
		moved.Timers = append(moved.Timers, &steplogpb.TimerChange{
			Name: timer.Name, MessageId: steplog.GetTimerID(o.Env.ID, timer), DelayNanoseconds: steplog.ComputeMovedDelay(steplog.GetRemainingTime(timer), o.timerCount),
		})
	}
	o.timers, step.Outputs = o.timers[count:], o.Router.DivideState(moved)
	return step
}
