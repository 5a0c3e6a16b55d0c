// Package inbox passes received messages to their handlers on the event loop, heartbeats and urgent messages first. While the
// handlers are behind, it lets the loop read its socket and run its timers.
package inbox

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
)

// MessageOverheadBytes is charged for each queued message, so that empty messages are bounded too.
const MessageOverheadBytes = 96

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
	Payload []byte

	arrivalTime time.Duration
}

func (m *Message) size() int { return len(m.Payload) + MessageOverheadBytes }

// queue is a FIFO queue that reuses its memory.
type queue struct {
	messages    []Message
	headIndex   int
	queuedBytes int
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

	urgent, regular queue
	urgentDelay     time.Duration
}

// New returns an empty inbox whose messages loop passes to handle.
func New(loop Loop, handle func(Message)) *Inbox {
	b := &Inbox{loop: loop, handle: handle}
	b.dispatch = b.dispatchMessages
	return b
}

func (b *Inbox) selectQueue(class platform.Class) *queue {
	if class <= platform.ClassUrgent {
		return &b.urgent
	}
	return &b.regular
}

// HasCapacity reports whether the queue of class holds less than limit bytes.
func (b *Inbox) HasCapacity(class platform.Class, limit int) bool {
	return b.selectQueue(class).queuedBytes < limit
}

// IsEmpty reports whether no message waits.
func (b *Inbox) IsEmpty() bool { return b.urgent.queuedBytes+b.regular.queuedBytes == 0 }

// Push queues message.
func (b *Inbox) Push(message Message, class platform.Class) {
	message.arrivalTime = b.loop.Now()
	q := b.selectQueue(class)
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
		b.handle(b.regular.pop())
		return
	}
	next := b.urgent.pop()
	b.urgentDelay = platform.UpdateQueueDelay(b.urgentDelay, b.loop.Now()-next.arrivalTime)
	b.handle(next)
}

// GetUrgentDelay returns platform.Network.QueueDelay.
func (b *Inbox) GetUrgentDelay() time.Duration { return b.urgentDelay }

// MeasureRegularDelay returns platform.Network.InboxDelay.
func (b *Inbox) MeasureRegularDelay() time.Duration {
	if b.regular.queuedBytes == 0 {
		return 0
	}
	return b.loop.Now() - b.regular.messages[b.regular.headIndex].arrivalTime
}
