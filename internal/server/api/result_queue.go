package api

import (
	"cmp"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/platform/eventloop"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// resultQueue carries the results of one subscription from the event loop to a handler. It releases the
// subscription's credit only when the handler takes a result, so the subscription's window bounds it.
type resultQueue struct {
	loop *eventloop.Loop
	// subscription belongs to the event loop.
	subscription *gateway.Subscription

	mutex      sync.Mutex
	results    []gateway.Result
	hasStarted bool
	hasLast    bool
	// With endsAtRange, the first range stands for its whole result, and no later one is queued. hasRange follows that range.
	endsAtRange, hasRange bool
	// firstResultBytes is the size of the first result, once that has arrived.
	firstResultBytes int
	// initialEnd is the last result that was committed when the subscription started, or 0 if it started at the end.
	initialEnd    uint64
	takenSequence uint64
	missedCount   uint64
	noticeIndex   uint64
	progressTime  time.Time
	// isOpen means that the consumer's cursor has committed, and hasAcknowledged that the consumer has moved it before.
	isOpen, hasAcknowledged bool
	startSequence           uint64
	cursorIndex             uint64
}

// subscribe returns a queue that notifies changed at each delivery. maxCount is 0 for any number of results. The caller must call unsubscribe.
func (s *server) subscribe(
	task ident.TaskID, output gateway.Output, consumer string, scope furrowv1.ConsumerScope, history gateway.ConsumerHistory, afterSequence *uint64,
	maxWindowBytes, maxCount int, isDeferred bool, changed signal, fail func(error), ranges gateway.RangeOptions,
) *resultQueue {
	q := &resultQueue{loop: s.loop, cursorIndex: history.CursorIndex, endsAtRange: ranges.MaxWholeBytes > 0}
	s.loop.Post(func() {
		q.subscription = s.node.Gateway.ConsumeWithScope(task, output, consumer, scope, history, afterSequence,
			func(results []gateway.Result, endSequence uint64, err error) {
				if err != nil {
					fail(err)
					return
				}
				q.addResults(results, endSequence)
				changed.notify()
			})
		q.subscription.WindowBytes = min(q.subscription.WindowBytes, maxWindowBytes)
		q.subscription.OnProgress, q.subscription.IsDeferred = q.recordProgress, isDeferred
		q.subscription.RangeOptions, q.subscription.MaxCount = ranges, maxCount
		q.subscription.OnOpen = func(startSequence uint64) {
			q.recordOpening(startSequence)
			changed.notify()
		}
		q.subscription.OnMissed = func() {
			q.recordMissedCount()
			changed.notify()
		}
	})
	return q
}

func (q *resultQueue) recordOpening(startSequence uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.startSequence, q.missedCount, q.noticeIndex = startSequence, q.subscription.MissedCount(), q.subscription.NoticeIndex()
	q.isOpen, q.hasAcknowledged = true, startSequence > q.missedCount
	q.cursorIndex = cmp.Or(q.cursorIndex, q.subscription.CursorIndex())
}

func (q *resultQueue) recordMissedCount() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.missedCount, q.noticeIndex = q.subscription.MissedCount(), q.subscription.NoticeIndex()
}

func (q *resultQueue) recordProgress() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.progressTime = time.Now()
}

// isReceivingFirstResult reports whether a part of the first result has arrived within timeout.
func (q *resultQueue) isReceivingFirstResult(timeout time.Duration) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return !q.hasStarted && time.Since(q.progressTime) < timeout
}

// suspendSubscription is unsubscribe with gateway.Subscription.Suspend.
func (q *resultQueue) suspendSubscription() { q.loop.Post(func() { q.subscription.Suspend() }) }

// isRegistered reports whether the task retains its results for the consumer, or will never have another.
func (q *resultQueue) isRegistered() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.isOpen || q.hasLast
}

// countProgress returns 1 once the cursor is open, and 2 from the first delivery.
func (q *resultQueue) countProgress() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case q.hasStarted:
		return 2
	case q.isOpen:
		return 1
	}
	return 0
}

// isTaskDeleted reports whether the task was deleted before the cursor was open.
func (q *resultQueue) isTaskDeleted() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.hasLast && !q.isOpen
}

func (q *resultQueue) getStartSequence() uint64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.startSequence
}

// getCursorIndex returns the index that the client passed, or else that of the open cursor, or else 0.
func (q *resultQueue) getCursorIndex() uint64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.cursorIndex
}

func (q *resultQueue) hasEarlierAcknowledgement() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.hasAcknowledged
}

func (q *resultQueue) resumeSubscription() { q.loop.Post(func() { q.subscription.Resume() }) }

func (q *resultQueue) getFirstResultBytes() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.firstResultBytes
}

func (q *resultQueue) unsubscribe() { q.loop.Post(func() { q.subscription.Close() }) }

func (q *resultQueue) addResults(results []gateway.Result, endSequence uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.hasRange {
		return
	}
	if !q.hasStarted && len(results) > 0 {
		q.initialEnd, q.firstResultBytes = endSequence, max(results[0].Size(), int(results[0].PayloadBytes))
	}
	if index := slices.IndexFunc(results, func(result gateway.Result) bool { return !result.IsComplete() }); q.endsAtRange && index >= 0 {
		results, q.hasRange, q.initialEnd = results[:index+1], true, min(q.initialEnd, results[index].Sequence)
	}
	q.hasStarted = true
	q.results, q.hasLast = append(q.results, results...), q.subscription.HasEnded() && !q.hasRange
}

// takeResults removes results until it has maxCount of them, or their encoded size has reached maxBytes.
func (q *resultQueue) takeResults(maxCount, maxBytes int) (taken []*furrowv1.Result, encodedBytes int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	creditBytes := 0
	for _, result := range q.results {
		if len(taken) >= maxCount || encodedBytes >= maxBytes {
			break
		}
		encoded := encodeResult(result)
		taken = append(taken, encoded)
		encodedBytes += encoded.SizeVT()
		creditBytes += result.Size()
		if q.endsAtRange {
			encodedBytes += int(result.PayloadBytes)
		}
		if result.IsComplete() || q.endsAtRange {
			q.takenSequence = result.Sequence
		}
	}
	if len(taken) > 0 {
		clear(q.results[:len(taken)])
		q.results = q.results[len(taken):]
	}
	if len(taken) > 0 && !q.hasRange {
		q.loop.Post(func() { q.subscription.Release(creditBytes) })
	}
	return taken, encodedBytes
}

// takeMissedCount returns each value of gateway.Subscription.MissedCount once, with its NoticeIndex.
func (q *resultQueue) takeMissedCount() (count, noticeIndex uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count, q.missedCount = q.missedCount, 0
	return count, q.noticeIndex
}

func (q *resultQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.results) == 0
}

// hasCaughtUp reports whether all results that were committed when the subscription started have been taken.
func (q *resultQueue) hasCaughtUp() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.hasStarted && q.takenSequence >= q.initialEnd || q.hasLast && len(q.results) == 0
}

// hasEnded reports whether the last result of a retired task has been taken.
func (q *resultQueue) hasEnded() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.hasLast && len(q.results) == 0
}

func encodeResult(result gateway.Result) *furrowv1.Result {
	encoded := &furrowv1.Result{Sequence: result.Sequence, Id: result.ID, Key: result.Key, Payload: result.Payload, Epoch: result.Epoch}
	encoded.PayloadBytes, encoded.PayloadOffset = result.PayloadBytes, result.PayloadOffset
	eventTime, headers := metadata.Decode(result.Metadata)
	encoded.EventTimeUnixNs, encoded.Headers = metadata.EncodeTime(eventTime), headers
	if !utf8.ValidString(result.Key) {
		encoded.Key, encoded.BinaryKey = "", []byte(result.Key)
	}
	return encoded
}
