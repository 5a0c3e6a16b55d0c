// Package timerqueue orders callbacks by deadline, for the event loop and the simulator.
package timerqueue

import (
	"container/heap"
	"time"
)

// Queue holds pending timers. Timers with equal deadlines run in the order in which they were added. The zero value is
// an empty queue.
type Queue struct {
	timers       timerHeap
	lastSequence uint64
}

// Timer is a callback in a Queue.
type Timer struct {
	queue    *Queue
	deadline time.Duration
	sequence uint64
	callback func() // nil once the timer has left the queue
	index    int
}

// Add schedules callback for deadline.
func (q *Queue) Add(deadline time.Duration, callback func()) *Timer {
	q.lastSequence++
	timer := &Timer{queue: q, deadline: deadline, sequence: q.lastSequence, callback: callback}
	heap.Push(&q.timers, timer)
	return timer
}

// NextDeadline returns the earliest deadline.
func (q *Queue) NextDeadline() (deadline time.Duration, found bool) {
	if len(q.timers) == 0 {
		return 0, false
	}
	return q.timers[0].deadline, true
}

// RunNext removes the earliest timer and runs its callback. The queue must not be empty.
func (q *Queue) RunNext() {
	timer := q.timers[0]
	callback := timer.callback
	timer.Stop()
	callback()
}

// Stop removes the timer, unless it has run or been stopped.
func (t *Timer) Stop() {
	if t.callback != nil {
		t.callback = nil
		heap.Remove(&t.queue.timers, t.index)
	}
}

type timerHeap []*Timer

func (h *timerHeap) Len() int { return len(*h) }

func (h *timerHeap) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return a.deadline < b.deadline || a.deadline == b.deadline && a.sequence < b.sequence
}

func (h *timerHeap) Swap(i, j int) {
	timers := *h
	timers[i], timers[j] = timers[j], timers[i]
	timers[i].index, timers[j].index = i, j
}

func (h *timerHeap) Push(value any) {
	timer := value.(*Timer)
	timer.index = len(*h)
	*h = append(*h, timer)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	timer := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return timer
}
