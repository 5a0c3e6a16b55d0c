package executor

import (
	"strings"

	"furrow.example/furrow/internal/model/ident"
)

// The expiry of an entry is a timer of its key, whose step deletes the entry without a call of the task's code.

// FindExpiryResult returns the result of the step of a keyed task's timer, if that is an expiry.
func FindExpiryResult(timer string) (result Result, found bool) {
	name, found := strings.CutPrefix(timer, ident.ExpiryTimerPrefix)
	if found {
		result.Writes = []EntryWrite{{Name: name}}
	}
	return result, found
}

// CancelExpiries lets r cancel the expiry of each entry that it deletes. mayBeSet reports whether an earlier step has set a timer.
func (r *Result) CancelExpiries(mayBeSet func(timer string) bool) {
	changedNames := map[string]bool{}
	for _, write := range r.Writes {
		if write.Value != nil {
			continue
		}
		if len(changedNames) == 0 {
			for _, change := range r.Timers {
				changedNames[change.Name] = true
			}
		}
		if timer := ident.ExpiryTimerPrefix + write.Name; changedNames[timer] || mayBeSet(timer) {
			r.Timers = append(r.Timers, TimerChange{Name: timer, IsCanceled: true})
		}
	}
}
