package stepper

import (
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// sinkOperator runs a sink. Its inputs have committed, and only an owner has an Operator.
type sinkOperator struct{ statelessOperator }

// Run reports no handler time. That is mostly round trips, which smaller batches would multiply.
func (o *sinkOperator) Run(batch []*Step, limit executor.BatchLimit, done func(Outcome)) {
	o.statelessOperator.Run(batch, limit, func(outcome Outcome) {
		outcome.HandlerTime = 0
		done(outcome)
	})
}

// sourceOperator runs a source, as a keyed task whose steps have no input. Each has all that the source has received since
// the last, and its commit callbacks acknowledge that.
//
// A call that follows the start or an error may connect, and so waits for a confirmation of the ownership. A former
// owner that still reaches the broker would otherwise keep taking the session from its successor.
type sourceOperator struct {
	keyedOperator
	hasInput                  bool
	isConfirmed, isConfirming bool
}

func (o *sourceOperator) Prepare() Readiness {
	if !o.isConfirmed && !o.isConfirming {
		o.isConfirming = true
		o.Appender.ConfirmOwnership(func() {
			o.isConfirmed, o.isConfirming = true, false
			o.signalInput()
		})
	}
	if !o.isConfirmed || !o.hasInput || !o.token.prepareToken() {
		return NotReady
	}
	return ReadyWithoutInput
}

func (o *sourceOperator) signalInput() {
	o.hasInput = true
	o.Env.ScheduleAdvance()
}

func (o *sourceOperator) Run(_ []*Step, _ executor.BatchLimit, done func(Outcome)) {
	batch := []*Step{{Logged: &steplogpb.Step{}}}
	calls := o.newCalls(batch, executor.BatchLimit{})
	calls[0].Store, calls[0].OnInput, o.hasInput = o.Keyed, o.signalInput, false
	if o.GetDamageCount != nil {
		calls[0].DamageCount, calls[0].SpoolLimitBytes = o.GetDamageCount(), o.SpoolLimitBytes
	}
	o.callHandler(calls, done, func(returned callResults) {
		outcome := o.encodeResults(batch, returned, encodeKeyedEffects)
		outcome.Skipped, outcome.Failed, o.isConfirmed = nil, nil, returned.err == nil
		outcome.AwaitsAcknowledgement = o.instance.Stage.GetSource().GetDirectory() != nil
		batch[0].Logged.SourceInputCount = uint32(len(batch[0].Logged.Outputs))
		done(outcome)
	})
}
