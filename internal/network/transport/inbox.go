package transport

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/congestion"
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

// inbox passes received messages to their handlers, heartbeats and urgent messages first. While the handlers are behind, it
// lets the loop read the socket and run its timers, so that packets are acknowledged and heartbeats pass the backlog.
type inbox struct {
	loop Loop
	// dispatch is dispatchMessages. It is queued or running if isPosted.
	dispatch func()
	isPosted bool

	handlers        [serviceCount]handler
	urgent, regular deliveryQueue
	urgentDelay     time.Duration
	dispatchedBytes int64
}

func newInbox(loop Loop) *inbox {
	b := &inbox{loop: loop}
	b.dispatch = b.dispatchMessages
	return b
}

func (b *inbox) selectQueue(class platform.Class) *deliveryQueue {
	if class <= platform.ClassUrgent {
		return &b.urgent
	}
	return &b.regular
}

// hasCapacity reports whether the queue of class holds less than limit bytes.
func (b *inbox) hasCapacity(class platform.Class, limit int) bool {
	return b.selectQueue(class).queuedBytes < limit
}

func (b *inbox) push(d delivery, class platform.Class, arrivalTime time.Time) {
	d.arrivalTime = arrivalTime
	b.selectQueue(class).push(d)
	if !b.isPosted {
		b.isPosted = true
		b.loop.Post(b.dispatch)
	}
}

func (b *inbox) dispatchMessages() {
	for b.dispatchNext(); !b.isEmpty(); b.dispatchNext() {
		if b.loop.ShouldYield() {
			b.loop.Post(b.dispatch)
			return
		}
	}
	b.isPosted = false
}

func (b *inbox) isEmpty() bool { return b.urgent.queuedBytes+b.regular.queuedBytes == 0 }

func (b *inbox) dispatchNext() {
	var next delivery
	if b.urgent.queuedBytes > 0 {
		next = b.urgent.pop()
		b.urgentDelay = platform.UpdateQueueDelay(b.urgentDelay, b.measureAge(next))
	} else {
		next = b.regular.pop()
	}
	b.dispatchedBytes += int64(len(next.payload))
	if next.service < serviceCount && b.handlers[next.service] != nil {
		b.handlers[next.service](next.from, next.payload)
	}
}

func (b *inbox) measureAge(d delivery) time.Duration {
	return congestion.ConvertTime(b.loop.Now()).Sub(d.arrivalTime)
}

func (b *inbox) measureRegularDelay() time.Duration {
	if b.regular.queuedBytes == 0 {
		return 0
	}
	return b.measureAge(b.regular.deliveries[b.regular.headIndex])
}
