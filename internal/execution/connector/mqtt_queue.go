package connector

import (
	"sync"

	"github.com/eclipse/paho.golang/paho"
)

const (
	maxQueueBytes = 4 << 20
	// queuedMessageBytes is the memory of a message besides its topic and payload.
	queuedMessageBytes = 256
)

// mqttQueue passes the messages of one connection from the client's goroutines to the source.
type mqttQueue struct {
	// firstMessage is closed when one has arrived.
	firstMessage chan struct{}

	mutex     sync.Mutex
	hasSpace  sync.Cond
	messages  []*paho.Publish
	byteCount int
	// wake is not nil while the source waits for a message.
	wake                   func()
	isClosed, isDiscarding bool
}

func newMQTTQueue() *mqttQueue {
	q := &mqttQueue{firstMessage: make(chan struct{})}
	q.hasSpace.L, q.wake = &q.mutex, func() { close(q.firstMessage) }
	return q
}

func measureMessage(message *paho.Publish) int {
	byteCount := queuedMessageBytes + len(message.Topic) + len(message.Payload)
	if message.Properties != nil {
		for _, property := range message.Properties.User {
			byteCount += len(property.Key) + len(property.Value)
		}
	}
	return byteCount
}

func (q *mqttQueue) addMessage(received paho.PublishReceived) (isHandled bool, _ error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isDiscarding {
		q.messages, q.byteCount = append(q.messages, received.Packet), q.byteCount+measureMessage(received.Packet)
	}
	if q.wake != nil {
		q.wake()
		q.wake = nil
	}
	return true, nil
}

// takeMessage reports false if the queue is empty, and then calls wake with the next message.
func (q *mqttQueue) takeMessage(wake func()) (message *paho.Publish, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.messages) == 0 {
		q.wake = wake
		return message, false
	}
	message = q.messages[0]
	q.messages[0], q.messages, q.byteCount = nil, q.messages[1:], q.byteCount-measureMessage(message)
	q.hasSpace.Signal()
	return message, true
}

func (q *mqttQueue) waitForSpace() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.byteCount >= maxQueueBytes && !q.isClosed {
		q.hasSpace.Wait()
	}
}

// markClosed follows the end of the socket, and lets its reader notice that.
func (q *mqttQueue) markClosed() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.hasSpace.Broadcast()
}

// discardMessages also discards all later ones, without acknowledging any.
func (q *mqttQueue) discardMessages() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.messages, q.byteCount, q.isDiscarding = nil, 0, true
	q.hasSpace.Broadcast()
}
