package nodetask

import (
	"math"
	"slices"
)

// Beyond maxInheritingIndexes, storage.inheritedIndex replaces them. That also covers the pending timers of new input.
const maxInheritingIndexes = 1 << 14

func (s *storage) loadUncertainTimers() {
	s.uncertainIndex, s.inheritedIndex = s.readNumber(progressStream, uncertainRecord), s.readNumber(progressStream, inheritedRecord)
	for index := range s.store.IterateIndexes(s.nameStream(progressStream)) {
		if index >= firstInheritingRecord {
			s.inheritingIndexes = append(s.inheritingIndexes, index-firstInheritingRecord)
		}
	}
}

func (s *storage) isTimerUncertain(timerIndex uint64) bool {
	lastIndex := max(s.uncertainIndex, s.inheritedIndex)
	_, isInherited := slices.BinarySearch(s.inheritingIndexes, timerIndex)
	return isInherited || lastIndex != 0 && timerIndex <= lastIndex
}

func (s *storage) setUncertainIndex(index uint64) {
	if index != s.uncertainIndex {
		s.uncertainIndex = index
		s.writeNumber(progressStream, uncertainRecord, index)
	}
}

// addInheritingIndex makes the timers uncertain that the record at logIndex sets.
func (s *storage) addInheritingIndex(logIndex uint64) {
	switch position, found := slices.BinarySearch(s.inheritingIndexes, logIndex); {
	case found:
	case len(s.inheritingIndexes) >= maxInheritingIndexes:
		s.replaceInheritingIndexes(max(logIndex, s.inheritedIndex, slices.Max(s.inheritingIndexes)))
	default:
		s.inheritingIndexes = slices.Insert(s.inheritingIndexes, position, logIndex)
		s.writeNumber(progressStream, firstInheritingRecord+logIndex, 0)
	}
}

func (s *storage) replaceInheritingIndexes(inheritedIndex uint64) {
	s.inheritedIndex, s.inheritingIndexes = inheritedIndex, nil
	s.writeNumber(progressStream, inheritedRecord, inheritedIndex)
	s.store.Delete(s.nameStream(progressStream), firstInheritingRecord, math.MaxUint64)
}
