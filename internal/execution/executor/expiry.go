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

// CancelExpiries keeps an expiry from outlasting r without its entry. hasEntry reports whether an entry exists after r, and
// mayBeSet whether an earlier step has set a timer.
func (r *Result) CancelExpiries(hasEntry, mayBeSet func(name string) bool) {
	for index, change := range r.Timers {
		if name, isExpiry := strings.CutPrefix(change.Name, ident.ExpiryTimerPrefix); isExpiry && !change.IsCanceled && !hasEntry(name) {
			r.Timers[index] = TimerChange{Name: change.Name, IsCanceled: true}
		}
	}
	for _, write := range r.Writes {
		if write.Value != nil {
			continue
		}
		if timer := ident.ExpiryTimerPrefix + write.Name; mayBeSet(timer) {
			r.Timers = append(r.Timers, TimerChange{Name: timer, IsCanceled: true})
		}
	}
}
