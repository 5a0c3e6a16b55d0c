// Package inbox passes received messages to their handlers on the event loop, heartbeats and urgent messages first, and the others
// by priority. While the handlers are behind, it lets the loop read its socket and run its timers.
package inbox

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
)

// MessageOverheadBytes is charged for each queued message, so that empty messages are bounded too.
const MessageOverheadBytes = 96

// maxSkipCount messages of higher priorities may pass a waiting one.
const maxSkipCount = 15

// Loop is the part of *eventloop.Loop that an Inbox uses.
type Loop interface {
	Now() time.Duration
	Post(event func())
	ShouldYield() bool
}

// Message is a received message.
type Message struct {
	From    ident.Member
	Service platform.Service
	// Priority is ignored for a heartbeat or an urgent message.
	Priority ident.Priority
	Payload  []byte

	arrivalTime time.Duration
}

func (m *Message) size() int { return len(m.Payload) + MessageOverheadBytes }

// queue is a FIFO queue that reuses its memory.
type queue struct {
	messages    []Message
	headIndex   int
	queuedBytes int
	// skipCount is the number of messages of higher priorities that have been handled since the last one of this queue.
	skipCount int
}

func (q *queue) pop() Message {
	head := q.messages[q.headIndex]
	q.queuedBytes -= head.size()
	if q.headIndex++; 2*q.headIndex >= len(q.messages) {
		q.messages, q.headIndex = slices.Delete(q.messages, 0, q.headIndex), 0
	}
	return head
}

// Inbox holds the messages that wait for the event loop.
type Inbox struct {
	loop   Loop
	handle func(Message)
	// dispatch is dispatchMessages. It is queued or running if isPosted.
	dispatch func()
	isPosted bool

	urgent queue
	// regular is indexed by ident.Priority.GetRank.
	regular     [ident.PriorityCount]queue
	urgentDelay time.Duration
}

// New returns an empty inbox whose messages loop passes to handle.
func New(loop Loop, handle func(Message)) *Inbox {
	b := &Inbox{loop: loop, handle: handle}
	b.dispatch = b.dispatchMessages
	return b
}

// HasCapacity reports whether less than limit bytes wait of the urgent classes, or of the others, whichever includes class.
func (b *Inbox) HasCapacity(class platform.Class, limit int) bool {
	if class <= platform.ClassUrgent {
		return b.urgent.queuedBytes < limit
	}
	return b.countRegularBytes() < limit
}

func (b *Inbox) countRegularBytes() (byteCount int) {
	for index := range b.regular {
		byteCount += b.regular[index].queuedBytes
	}
	return byteCount
}

// selectRegularQueue returns the queue of the next regular message, of which there must be one.
func (b *Inbox) selectRegularQueue() (selected *queue) {
	for index := range b.regular {
		if q := &b.regular[index]; q.queuedBytes > 0 {
			if q.skipCount++; selected == nil || q.skipCount > maxSkipCount {
				selected = q
			}
		}
	}
	selected.skipCount = 0
	return selected
}

// IsEmpty reports whether no message waits.
func (b *Inbox) IsEmpty() bool { return b.urgent.queuedBytes+b.countRegularBytes() == 0 }

// Push queues message.
func (b *Inbox) Push(message Message, class platform.Class) {
	message.arrivalTime = b.loop.Now()
	q := &b.regular[message.Priority.GetRank()]
	if class <= platform.ClassUrgent {
		q = &b.urgent
	}
	q.messages, q.queuedBytes = append(q.messages, message), q.queuedBytes+message.size()
	if !b.isPosted {
		b.isPosted = true
		b.loop.Post(b.dispatch)
	}
}

func (b *Inbox) dispatchMessages() {
	for b.dispatchNext(); !b.IsEmpty(); b.dispatchNext() {
		if b.loop.ShouldYield() {
			b.loop.Post(b.dispatch)
			return
		}
	}
	b.isPosted = false
}

func (b *Inbox) dispatchNext() {
	if b.urgent.queuedBytes == 0 {
		b.handle(b.selectRegularQueue().pop())
		return
	}
	next := b.urgent.pop()
	b.urgentDelay = platform.UpdateQueueDelay(b.urgentDelay, b.loop.Now()-next.arrivalTime)
	b.handle(next)
}

// GetUrgentDelay returns platform.Network.QueueDelay.
func (b *Inbox) GetUrgentDelay() time.Duration { return b.urgentDelay }

// MeasureRegularDelay returns platform.Network.InboxDelay.
func (b *Inbox) MeasureRegularDelay() (delay time.Duration) {
	for index := range b.regular {
		if q := &b.regular[index]; q.queuedBytes > 0 {
			delay = max(delay, b.loop.Now()-q.messages[q.headIndex].arrivalTime)
		}
	}
	return delay
}
