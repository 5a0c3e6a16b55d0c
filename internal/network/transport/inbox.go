package transport

import (
	"slices"
	"sync"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
)

const (
	// At pauseInboxBytes, acks ask the peers to pause. At maxInboxBytes in one queue, packets for it are dropped.
	pauseInboxBytes = 4 << 20
	maxInboxBytes   = 3 * pauseInboxBytes
	// maxLoopbackBytes is higher, because the event loop cannot wait for itself.
	maxLoopbackBytes = 64 << 20
	// messageOverheadBytes is charged for each queued message, so that empty messages are bounded too.
	messageOverheadBytes = 96
	// After dispatchBytes or dispatchTime, the inbox lets the event loop run its timers, which send the heartbeats.
	dispatchBytes = 1 << 20
	dispatchTime  = 20 * time.Millisecond
)

type handler = func(from ident.Member, payload []byte)

type delivery struct {
	from        ident.Member
	service     platform.Service
	payload     []byte
	arrivalTime time.Time
}

func (d delivery) size() int { return len(d.payload) + messageOverheadBytes }

// deliveryQueue is a FIFO queue that reuses its memory.
type deliveryQueue struct {
	deliveries  []delivery
	headIndex   int
	queuedBytes int
}

func (q *deliveryQueue) push(d delivery) {
	q.deliveries = append(q.deliveries, d)
	q.queuedBytes += d.size()
}

func (q *deliveryQueue) pop() delivery {
	head := q.deliveries[q.headIndex]
	q.queuedBytes -= head.size()
	if q.headIndex++; 2*q.headIndex >= len(q.deliveries) {
		q.deliveries, q.headIndex = slices.Delete(q.deliveries, 0, q.headIndex), 0
	}
	return head
}

// inbox passes received messages to the event loop: heartbeats and urgent messages first, and many for one wakeup.
type inbox struct {
	postDispatch func()

	mutex           sync.Mutex
	handlers        [serviceCount]handler
	urgent, regular deliveryQueue
	urgentDelay     time.Duration
	dispatchedBytes int64
	// isPosted means that dispatch is queued or running.
	isPosted, isClosed bool
}

func newInbox(post func(func())) *inbox {
	b := &inbox{}
	dispatch := b.dispatchMessages
	b.postDispatch = func() { post(dispatch) }
	return b
}

func (b *inbox) setHandler(service platform.Service, handle handler) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.handlers[service] = handle
}

func (b *inbox) selectQueue(class platform.Class) *deliveryQueue {
	if class <= platform.ClassUrgent {
		return &b.urgent
	}
	return &b.regular
}

// hasCapacity reports whether the queue of class holds less than limit bytes.
func (b *inbox) hasCapacity(class platform.Class, limit int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.selectQueue(class).queuedBytes < limit
}

func (b *inbox) push(d delivery, class platform.Class) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed {
		return
	}
	d.arrivalTime = time.Now()
	b.selectQueue(class).push(d)
	if !b.isPosted {
		b.isPosted = true
		b.postDispatch()
	}
}

// dispatchMessages runs on the event loop.
func (b *inbox) dispatchMessages() {
	for budget, startTime := dispatchBytes, time.Now(); budget > 0 && time.Since(startTime) < dispatchTime; {
		next, handle, ok := b.takeNext()
		if !ok {
			return
		}
		budget -= next.size()
		if handle != nil {
			handle(next.from, next.payload)
		}
	}
	b.postDispatch()
}

// takeNext returns the next message, and its handler or nil.
func (b *inbox) takeNext() (next delivery, handle handler, ok bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case b.urgent.queuedBytes > 0:
		next = b.urgent.pop()
		b.urgentDelay = platform.UpdateQueueDelay(b.urgentDelay, time.Since(next.arrivalTime))
	case b.regular.queuedBytes > 0:
		next = b.regular.pop()
	default:
		b.isPosted = false
		return delivery{}, nil, false
	}
	b.dispatchedBytes += int64(len(next.payload))
	if next.service < serviceCount {
		handle = b.handlers[next.service]
	}
	return next, handle, true
}

func (b *inbox) getUrgentDelay() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.urgentDelay
}

func (b *inbox) measureRegularDelay() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.regular.queuedBytes == 0 {
		return 0
	}
	return time.Since(b.regular.deliveries[b.regular.headIndex].arrivalTime)
}

func (b *inbox) countDispatchedBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.dispatchedBytes
}

func (b *inbox) close() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed = true
	b.urgent, b.regular = deliveryQueue{}, deliveryQueue{}
}
