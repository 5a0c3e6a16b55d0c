package stepper

import (
	"cmp"
	"container/heap"
	"time"

	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

// timerQueue orders a task's durable timers by their deadlines on this node's monotonic clock.
type timerQueue struct {
	clock  platform.Clock
	alarm  *platform.Alarm
	heap   timerHeap
	byName map[string]*queuedTimer
}

type queuedTimer struct {
	name      string
	messageID string
	stepIndex uint64
	deadline  time.Duration
	heapIndex int
}

// newTimerQueue resumes logged timers, all of which have run for unloggedTime longer than the log says.
func newTimerQueue(clock platform.Clock, logged []*steplogpb.Timer, unloggedTime time.Duration, onExpiry func()) *timerQueue {
	q := &timerQueue{clock: clock, alarm: platform.NewAlarm(clock, onExpiry), byName: map[string]*queuedTimer{}}
	for _, timer := range steplog.SortByDeadline(logged) { // The clock advances during this loop.
		q.push(timer.Name, timer.MessageId, timer.Index, time.Duration(max(0, timer.DelayNanoseconds)-timer.ElapsedNanoseconds)-unloggedTime)
	}
	return q
}

// applyChanges follows the timer changes of a step that was just logged.
func (q *timerQueue) applyChanges(record steplog.Record) {
	if expired := record.Step.GetTimer(); expired != nil { // The timer of a repetition was never taken.
		if queued := q.byName[expired.Name]; queued != nil && queued.messageID == expired.MessageId {
			q.remove(queued)
		}
	}
	for _, change := range record.Step.TimerChanges {
		if previous := q.byName[change.Name]; previous != nil {
			q.remove(previous)
		}
		if !change.IsCanceled {
			q.push(change.Name, change.MessageId, record.Index, time.Duration(change.DelayNanoseconds))
		}
	}
}

// takeExpired removes the earliest timer if it has expired. Otherwise it returns nil, and onExpiry runs in time.
func (q *timerQueue) takeExpired() *steplogpb.Timer {
	if len(q.heap) == 0 {
		return nil
	}
	earliest := q.heap[0]
	if now := q.clock.Now(); earliest.deadline > now {
		q.alarm.FireWithin(earliest.deadline - now)
		return nil
	}
	defer q.remove(earliest)
	return q.getEarliest()
}

// getEarliest requires a queue that is not empty.
func (q *timerQueue) getEarliest() *steplogpb.Timer {
	earliest := q.heap[0]
	return &steplogpb.Timer{Name: earliest.name, MessageId: earliest.messageID, Index: earliest.stepIndex}
}

func (q *timerQueue) hasExpiredBy(deadline time.Duration) bool {
	return len(q.heap) > 0 && q.heap[0].deadline <= deadline
}

func (q *timerQueue) push(name, messageID string, stepIndex uint64, delay time.Duration) {
	q.insert(&queuedTimer{name: name, messageID: messageID, stepIndex: stepIndex, deadline: q.clock.Now() + min(delay, steplog.MaxTimerDelay)})
}

func (q *timerQueue) insert(timer *queuedTimer) {
	q.byName[timer.name] = timer
	heap.Push(&q.heap, timer)
}

func (q *timerQueue) remove(timer *queuedTimer) {
	delete(q.byName, timer.name)
	heap.Remove(&q.heap, timer.heapIndex)
}

// timerHeap implements heap.Interface.
type timerHeap []*queuedTimer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].deadline, h[j].deadline), cmp.Compare(h[i].name, h[j].name)) < 0
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *timerHeap) Push(value any) {
	timer := value.(*queuedTimer)
	timer.heapIndex = len(*h)
	*h = append(*h, timer)
}

func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
