package chunkstore

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/platform"
)

const (
	// sweepDelay lets the user retain a tree again whose record it has lost, and lets a download replace a lost page.
	sweepDelay = time.Minute
	// deletionsPerEvent bounds the time for which a sweep occupies the event loop.
	deletionsPerEvent = 128
)

// audit walks all retained trees. It reports the complete ones that lack a chunk, and then deletes the chunks that it has not
// marked. Downloads run meanwhile, and mark what they store or find.
type audit struct {
	alarm *platform.Alarm
	mark  uint8
	// isRunning covers both phases. isRepeated means that another audit must follow.
	isRunning, isRepeated bool
	unvisited             []*tree
	walk                  *walk
	// hasLostIndex prevents the sweep, because the chunks that a lost page has listed are not marked.
	hasLostIndex bool
	isSweeping   bool
	waiters      []func()
	unmarked     []uint64
}

func (s *Store) scheduleAudit(delay time.Duration) {
	if s.audit.isRunning {
		s.audit.isRepeated = true
	} else {
		s.audit.alarm.FireWithin(delay)
	}
}

func (s *Store) advanceAudit() {
	a := &s.audit
	if !a.isRunning {
		*a = audit{alarm: a.alarm, waiters: a.waiters, mark: a.mark + 1, isRunning: true, unvisited: slices.Clone(s.trees)}
	}
	switch {
	case len(a.unvisited) > 0:
		s.markNextPages()
	case !a.isSweeping && !a.hasLostIndex:
		a.isSweeping = true
		for index, mark := range s.marks {
			if mark != a.mark {
				a.unmarked = append(a.unmarked, index)
			}
		}
		slices.Sort(a.unmarked)
	case len(a.unmarked) > 0:
		s.deleteNextChunks()
	default:
		s.finishAudit()
		return
	}
	a.alarm.Reset(0)
}

func (s *Store) markNextPages() {
	a := &s.audit
	visited := a.unvisited[0]
	if a.walk == nil {
		a.walk = &walk{store: s, root: visited.root}
	}
	for count := 0; count < pagesPerEvent && !a.walk.hasEnded; count++ {
		// A malformed tree lists nothing that a download would store.
		if missing, isIndex, _ := a.walk.visitNext(); len(missing) > 0 && visited.isComplete {
			a.hasLostIndex = a.hasLostIndex || isIndex
			s.markIncomplete(visited)
		}
	}
	if a.walk.hasEnded {
		a.unvisited, a.walk = a.unvisited[1:], nil
	}
}

func (s *Store) deleteNextChunks() {
	a := &s.audit
	count := min(len(a.unmarked), deletionsPerEvent)
	for _, index := range a.unmarked[:count] {
		if mark, found := s.marks[index]; found && mark != a.mark {
			s.deleteRecord(index)
		}
	}
	a.unmarked = a.unmarked[count:]
}

func (s *Store) finishAudit() {
	a := &s.audit
	a.isRunning, a.unmarked = false, nil
	s.env.Store.Sync(func() {}) // An idle node has no other reason to fsync.
	if a.hasLostIndex {
		s.scheduleAudit(sweepDelay)
	} else if a.isRepeated {
		s.scheduleAudit(0)
		return
	}
	for _, done := range a.waiters {
		s.env.Clock.AfterFunc(0, done)
	}
	a.waiters = nil
}

// AwaitSweep calls done when the store has deleted what it can of the released trees.
func (s *Store) AwaitSweep(done func()) {
	s.audit.waiters = append(s.audit.waiters, done)
	s.scheduleAudit(0)
}
