package steplog

import (
	"slices"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

// timerTable holds the pending timers of a task. Their clock is the sum of the durations that successive owners have
// measured and logged. Those never overlap, so the clock can lag behind real time but cannot run ahead of it.
type timerTable struct {
	byName map[string]pendingTimer
	// duplicates holds the sorted names of the duplicates of each original name.
	duplicates map[string][]string
	// clock is in nanoseconds, from an arbitrary origin.
	clock int64
	// maxRemaining is an upper bound of the nanoseconds until all pending timers have expired.
	maxRemaining int64
}

type pendingTimer struct {
	name, messageID           string
	stepIndex                 uint64
	setClock, delay, unixTime int64
}

func decodeTimers(encoded []*steplogpb.Timer) timerTable {
	table := timerTable{byName: map[string]pendingTimer{}, duplicates: map[string][]string{}}
	for _, timer := range encoded {
		table.addTimer(pendingTimer{
			name: timer.Name, messageID: timer.MessageId, stepIndex: timer.Index,
			setClock: -timer.ElapsedNanoseconds, delay: timer.DelayNanoseconds, unixTime: timer.SetUnixNanoseconds,
		})
	}
	return table
}

func (t *timerTable) listTimers() (timers []*steplogpb.Timer) {
	for _, timer := range platform.ListSortedValues(t.byName) {
		timers = append(timers, &steplogpb.Timer{
			Name: timer.name, MessageId: timer.messageID, Index: timer.stepIndex,
			ElapsedNanoseconds: t.clock - timer.setClock, DelayNanoseconds: timer.delay, SetUnixNanoseconds: timer.unixTime,
		})
	}
	return timers
}

func (t *timerTable) hasUnexpired() bool { return t.maxRemaining > 0 }

func (t *timerTable) advanceClock(nanoseconds int64) {
	t.clock += nanoseconds
	t.maxRemaining -= nanoseconds
}

func (t *timerTable) applyChanges(record Record) {
	for _, change := range record.Step.TimerChanges {
		t.removeTimer(change.Name)
		if !change.IsCanceled {
			t.addTimer(pendingTimer{
				name: change.Name, messageID: change.MessageId, stepIndex: record.Index,
				setClock: t.clock, delay: change.DelayNanoseconds, unixTime: record.Step.UnixNanoseconds,
			})
		}
	}
}

func (t *timerTable) addTimer(timer pendingTimer) {
	t.byName[timer.name] = timer
	if original := GetOriginalTimerName(timer.name); original != timer.name {
		index, _ := slices.BinarySearch(t.duplicates[original], timer.name)
		t.duplicates[original] = slices.Insert(t.duplicates[original], index, timer.name)
	}
	t.maxRemaining = max(t.maxRemaining, timer.delay-(t.clock-timer.setClock))
}

func (t *timerTable) removeTimer(name string) {
	if original := GetOriginalTimerName(name); original != name {
		t.duplicates[original] = slices.DeleteFunc(t.duplicates[original], func(duplicate string) bool { return duplicate == name })
		if len(t.duplicates[original]) == 0 {
			delete(t.duplicates, original)
		}
	}
	if delete(t.byName, name); len(t.byName) == 0 {
		t.maxRemaining = 0
	}
}

// HasTimer reports whether the timer with the logged name is pending.
func (s *State) HasTimer(name string) bool {
	_, found := s.timers.byName[name]
	return found
}
