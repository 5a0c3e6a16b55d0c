package steplog

import (
	"strconv"
	"strings"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// A rescale or an import can give one task the equally named timers of several partitions. All but the first are
// duplicates, whose logged name is ident.DuplicateTimerPrefix, a number from 1, a colon and the original name.

// GetOriginalTimerName returns the name that a logged timer would have if it were no duplicate.
func GetOriginalTimerName(logged string) string {
	if suffix, found := strings.CutPrefix(logged, ident.DuplicateTimerPrefix); found {
		if _, original, found := strings.Cut(suffix, ":"); found {
			return original
		}
	}
	return logged
}

// RenameDuplicateTimers renames those of the moved timers that would replace a pending timer, or each other.
func (s *State) RenameDuplicateTimers(moved []*steplogpb.TimerChange) {
	isMoved := map[string]bool{}
	isUsed := func(name string) bool {
		_, isPending := s.timers.byName[name]
		return isPending || isMoved[name]
	}
	for _, timer := range moved {
		for number, original := 1, timer.Name; isUsed(timer.Name); number++ {
			timer.Name = ident.DuplicateTimerPrefix + strconv.Itoa(number) + ":" + original
		}
		isMoved[timer.Name] = true
	}
}

// ListDuplicateTimers returns the sorted, logged names of the pending duplicates of the timer original.
func (s *State) ListDuplicateTimers(original string) []string { return s.timers.duplicates[original] }
