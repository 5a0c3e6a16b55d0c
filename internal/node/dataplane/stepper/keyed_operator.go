package stepper

import (
	"slices"
	"strings"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// keyedOperator runs a handler whose state is in the log. Its steps log their writes, and are never replayed.
type keyedOperator struct{ codeOperator }

func (*keyedOperator) GetKind() steplogpb.CodeKind { return steplogpb.CodeKind_CODE_KIND_KEYED }

func (o *keyedOperator) Run(batch []*Step, limit executor.BatchLimit, done func(Outcome)) {
	if result, isExpiry := executor.FindExpiryResult(batch[0].Message.Timer); isExpiry {
		batch[0].Writes = keyedstate.EncodeWrites(batch[0].Message.Key, result.Writes)
		done(Outcome{Completed: batch[:1], Skipped: batch[1:]})
		return
	}
	calls := o.newCalls(batch, limit)
	for index := range calls {
		calls[index].Store = o.Keyed
	}
	o.callHandler(calls, done, func(returned callResults) {
		o.cancelExpiries(returned)
		done(o.encodeResults(batch, returned, encodeKeyedEffects))
	})
}

// cancelExpiries also finds the expiries and the entries that earlier steps of the same batch have written.
func (o *keyedOperator) cancelExpiries(returned callResults) {
	state, changed, existence := o.Appender.State(), map[[2]string]bool{}, map[[2]string]bool{}
	if !state.HasTimers() && !slices.ContainsFunc(returned.results, func(result executor.Result) bool { return len(result.Timers) > 0 }) {
		return
	}
	for index := range returned.results {
		key, result := returned.calls[index].Message.Key, &returned.results[index]
		for _, write := range result.Writes {
			existence[[2]string{key, write.Name}] = write.Value != nil
		}
		result.CancelExpiries(func(name string) bool {
			exists, isWritten := existence[[2]string{key, name}]
			return exists || !isWritten && o.Keyed.MayHaveEntry(key, name)
		}, func(timer string) bool {
			return changed[[2]string{key, timer}] || state.HasTimer(steplog.EncodeTimerName(key, timer))
		})
		for _, change := range result.Timers {
			if strings.HasPrefix(change.Name, ident.ExpiryTimerPrefix) {
				changed[[2]string{key, change.Name}] = true
			}
		}
	}
}

func encodeKeyedEffects(pending *Step, call *executor.Step, result *executor.Result) {
	pending.Writes = keyedstate.EncodeWrites(call.Message.Key, result.Writes)
	for index, change := range result.Timers {
		result.Timers[index].Name = steplog.EncodeTimerName(call.Message.Key, change.Name)
	}
}
