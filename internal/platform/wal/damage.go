package wal

import (
	"errors"

	"furrow.example/furrow/internal/platform"
)

// ErrStateDamaged ends a store that has lost a record of a space that is not platform.Space.IsRepairable.
var ErrStateDamaged = errors.New("a stored vote, fence or manifest is damaged; the node must restart with a new disk id")

// RunUntilDamaged calls useStore. It returns ErrStateDamaged if Store.Get has aborted that call.
func RunUntilDamaged(useStore func() error) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case abortedRead:
			err = ErrStateDamaged
		default:
			panic(cause)
		}
	}()
	return useStore()
}

// abortedRead unwinds the stack from Store.Get to RunUntilDamaged. Any result of Get would let the state machine act as
// if it had never voted or been fenced.
type abortedRead struct{}

// WatchDamage implements platform.Store.
func (s *Store) WatchDamage(space platform.Space, listener func(stream platform.Stream, index uint64)) {
	s.damageListeners[space] = listener
	for stream, index := range s.index.listDamaged() {
		if stream.Space == space {
			s.reportDamage(stream, index)
		}
	}
}

// readRecord returns the record at source, or its replacement of kindDamaged.
func (s *Store) readRecord(stream platform.Stream, source location) record {
	damaged := record{kind: kindDamaged, stream: stream, index: source.index}
	if source.isDamaged() {
		return damaged
	}
	var err error
	buffer := make([]byte, source.size)
	if s.options.OnRead != nil {
		s.options.OnRead(len(buffer))
	}
	if !s.open.copyRecord(buffer, source) && !s.writing.copyRecord(buffer, source) {
		_, err = source.segment.file.ReadAt(buffer, int64(source.offset))
	}
	if found, isValid := decodeRecord(buffer, source.segment.header.Salt); isValid && err == nil {
		return found
	}
	s.options.Logger.Error("stored record is damaged",
		"file", source.segment.file.path, "offset", source.offset, "space", stream.Space, "read_error", err)
	s.stats.DamagedCount++
	source.segment.isDamaged = true
	s.index.put(stream, s.appendRecord(damaged))
	s.reportDamage(stream, source.index)
	return damaged
}

func (s *Store) reportDamage(stream platform.Stream, index uint64) {
	if !stream.Space.IsRepairable() {
		s.Sync(func() { sendSignal(s.stateDamaged) })
		return
	}
	s.options.Clock.AfterFunc(0, func() {
		current, found := s.index.find(stream, index)
		if listener := s.damageListeners[stream.Space]; listener != nil && found && current.isDamaged() {
			listener(stream, index)
		}
	})
}
