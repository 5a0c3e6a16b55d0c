package window

import (
	"cmp"
	"container/heap"
	"fmt"
	"math"
)

// Schedule orders the keys that have entries by their due times, which may be too early. It is derived from the entries, and not stored.
type Schedule struct {
	Rule
	byKey map[string]*Key
	heap  keyHeap
}

// Key is a key that has entries.
type Key struct {
	Name string
	// EmittedTime is the end of its last emitted window, if a cursor has that. It matters only after an import or an update.
	EmittedTime int64

	dueTime   int64
	heapIndex int
}

// NewSchedule returns a Schedule without keys.
func NewSchedule(rule Rule) *Schedule { return &Schedule{Rule: rule, byKey: map[string]*Key{}} }

// AddEntry follows each stored or new entry. It must not be called while a key is taken.
func (s *Schedule) AddEntry(key, name []byte) error {
	if !IsMessage(name) && (s.isJoin || !isCursor(name)) {
		return fmt.Errorf("entry %.80q of key %.80q is no waiting message of this kind of stage; import the state of an equal stage", name, key)
	}
	scheduled := s.byKey[string(key)]
	if scheduled == nil {
		scheduled = &Key{Name: string(key), EmittedTime: math.MinInt64, dueTime: Never}
		s.byKey[scheduled.Name] = scheduled
		heap.Push(&s.heap, scheduled)
	}
	dueTime := DecodeTime(name)
	if isCursor(name) {
		scheduled.EmittedTime = dueTime
	} else {
		dueTime = s.ComputeDueTime(dueTime)
	}
	if dueTime < scheduled.dueTime {
		scheduled.dueTime = dueTime
		heap.Fix(&s.heap, scheduled.heapIndex)
	}
	return nil
}

// IsEmitted reports whether eventTime precedes the end of a window of key that is known to have been emitted.
func (s *Schedule) IsEmitted(key string, eventTime int64) bool {
	scheduled := s.byKey[key]
	return scheduled != nil && eventTime < scheduled.EmittedTime
}

// CountKeys includes those that are taken.
func (s *Schedule) CountKeys() int { return len(s.byKey) }

// HasDueKey reports whether a key that is not taken may have a step at closedTime.
func (s *Schedule) HasDueKey(closedTime int64) bool {
	return len(s.heap) > 0 && s.heap[0].dueTime <= closedTime
}

// TakeKey removes the key with the earliest due time, until ReturnKey.
func (s *Schedule) TakeKey() *Key { return heap.Pop(&s.heap).(*Key) }

// ReturnKey follows the first completedCount of the actions that Plan has returned with dueTime.
func (s *Schedule) ReturnKey(taken *Key, actions []Action, completedCount int, dueTime int64) {
	for _, action := range actions[:completedCount] {
		if action.Created != "" {
			taken.EmittedTime = DecodeTime(action.Created)
		}
	}
	if completedCount == len(actions) {
		taken.dueTime = dueTime
	}
	if taken.dueTime == Never {
		delete(s.byKey, taken.Name)
	} else {
		heap.Push(&s.heap, taken)
	}
}

// keyHeap implements heap.Interface.
type keyHeap []*Key

func (h keyHeap) Len() int { return len(h) }

func (h keyHeap) Less(i, j int) bool {
	return h[i].dueTime < h[j].dueTime || h[i].dueTime == h[j].dueTime && cmp.Less(h[i].Name, h[j].Name)
}

func (h keyHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *keyHeap) Push(value any) {
	key := value.(*Key)
	key.heapIndex = len(*h)
	*h = append(*h, key)
}

func (h *keyHeap) Pop() any {
	last := (*h)[len(*h)-1]
	(*h)[len(*h)-1], *h = nil, (*h)[:len(*h)-1]
	return last
}
