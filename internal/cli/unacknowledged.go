package cli

import "sync"

// repeatedGroupSize is how many repeated messages share an entry. No window bounds their number.
const repeatedGroupSize = 4096

// unacknowledgedSet holds the published messages that are not known to be stored. It is safe for concurrent use.
type unacknowledgedSet struct {
	mutex sync.Mutex
	// counts is keyed by the input index of a group's first message.
	counts     map[uint64]int
	groupIndex uint64
	groupDone  func(error)
}

// addMessage returns the callback for the message at index, which also calls onCompletion.
func (s *unacknowledgedSet) addMessage(index uint64, isRepeated bool, onCompletion func(error)) func(error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.counts == nil {
		s.counts = map[uint64]int{}
	}
	if !isRepeated || index%repeatedGroupSize == 0 {
		s.groupIndex, s.groupDone = index, func(err error) {
			if err == nil {
				s.removeMessage(index)
			}
			onCompletion(err)
		}
	}
	s.counts[s.groupIndex]++
	return s.groupDone
}

func (s *unacknowledgedSet) removeMessage(groupIndex uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.counts[groupIndex]--; s.counts[groupIndex] == 0 {
		delete(s.counts, groupIndex)
	}
}

// findLowestIndex returns an index up to limit before which all messages are acknowledged.
func (s *unacknowledgedSet) findLowestIndex(limit uint64) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range s.counts {
		limit = min(limit, index)
	}
	return limit
}
