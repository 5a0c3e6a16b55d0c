package client

import (
	"context"
	"sync"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/producerhash"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const maxBatchBytes = 128 << 10

// producerPosition identifies a prefix of a producer's messages to one partition.
type producerPosition struct{ sequence, hash uint64 }

type pendingMessage struct {
	Message
	previousHash uint64
	done         func(error)
	// offset is the total size of the messages before this one.
	offset int64
}

// partitionProducer is the part of a Producer that serves one task. Producer.mutex guards its fields.
type partitionProducer struct {
	producer *Producer
	task     *furrowv1.TaskReference

	// stored is what the task has acknowledged, and last is what Publish has accepted. While an earlier run is being
	// repeated, last is behind stored. Otherwise pending holds the messages between the two.
	stored, last producerPosition
	pending      []pendingMessage
	// repeated holds the callbacks of repeated messages. They wait until last reaches stored with the same hash.
	repeated []func(error)
	// isRefused limits streams to one message, so that a task that refuses messages is not sent the whole window
	// again at each retry.
	isRefused     bool
	sendable      condition
	enqueuedBytes int64
	window        sendWindow

	// callbackMutex keeps callbacks in order while two streams overlap. It is acquired before Producer.mutex.
	callbackMutex sync.Mutex
}

// enqueueMessage requires Producer.mutex.
func (q *partitionProducer) enqueueMessage(message Message, done func(error)) error {
	p := q.producer
	previous := q.last
	q.last = producerPosition{previous.sequence + 1, producerhash.Extend(previous.hash, message.Key, message.Payload)}
	if q.last.sequence == 1 {
		p.streams.Go(q.run)
	}
	if q.last.sequence > q.stored.sequence {
		q.pending = append(q.pending, pendingMessage{message, previous.hash, done, q.enqueuedBytes})
		q.enqueuedBytes += int64(message.getSize())
		p.pendingBytes += message.getSize()
		q.sendable.broadcast()
		return nil
	}
	if q.last.sequence == q.stored.sequence {
		if err := q.verifyPosition(q.stored); err != nil {
			p.recordFailure(err)
			return err
		}
		p.pendingBytes += messageOverheadBytes // Flush waits for the callbacks; see confirmRepetition.
		q.sendable.broadcast()
	}
	if done != nil {
		q.repeated = append(q.repeated, done)
	}
	return nil
}

// verifyPosition checks that the published messages are exactly those that stored identifies.
func (q *partitionProducer) verifyPosition(stored producerPosition) error {
	name, partition := q.producer.config.Name, q.task.GetPartition()
	switch {
	case q.last.sequence != stored.sequence:
		return errcode.New(errcode.ProducerMismatch, "producer %q has %d messages stored in partition %d, so the %d of "+
			"this run cannot be verified; repeat the complete input, or use another producer name for new messages",
			name, stored.sequence, partition, q.last.sequence)
	case q.last.hash != stored.hash:
		return errcode.New(errcode.ProducerMismatch, "messages 1 to %d of producer %q differ from those stored in "+
			"partition %d; repeat the same input, or use another producer name for new messages", stored.sequence, name, partition)
	}
	return nil
}

// run sends messages until the Producer stops, and then fails those that are left.
func (q *partitionProducer) run() {
	p := q.producer
	err := ErrClosed
	if q.confirmRepetition() {
		supervisor := streamSupervisor{client: p.client, runAttempt: q.runAttempt, onRetry: q.recordRetry, hasBackup: true}
		err = supervisor.run(p.lifetime)
	}

	p.mutex.Lock()
	p.recordFailure(err)
	failure, callbacks := p.failure, q.repeated
	for _, message := range q.pending {
		callbacks = append(callbacks, message.done)
	}
	q.pending, q.repeated = nil, nil
	p.mutex.Unlock()
	q.completeMessages(callbacks, 0, failure)
}

// confirmRepetition waits until the stored messages, if any, have been repeated, and acknowledges them. It returns
// false if the Producer stops first.
func (q *partitionProducer) confirmRepetition() bool {
	p := q.producer
	p.mutex.Lock()
	isComplete := func() bool { return q.last.sequence > q.stored.sequence || q.last == q.stored }
	if !q.sendable.waitUntil(p.lifetime, &p.mutex, isComplete) {
		p.mutex.Unlock()
		return false
	}
	callbacks, isRepetition := q.repeated, q.stored.sequence > 0
	q.repeated = nil
	p.mutex.Unlock()
	if isRepetition {
		q.completeMessages(callbacks, messageOverheadBytes, nil)
	}
	return true
}

// completeMessages runs callbacks before it releases their part of the window, so that they precede the end of Flush.
func (q *partitionProducer) completeMessages(callbacks []func(error), windowBytes int, result error) {
	for _, done := range callbacks {
		if done != nil {
			done(result)
		}
	}
	p := q.producer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pendingBytes -= windowBytes
	p.progress.broadcast()
}

func (q *partitionProducer) recordRetry(err error) {
	q.producer.mutex.Lock()
	defer q.producer.mutex.Unlock()
	q.producer.lastRetry = err
	q.isRefused = errcode.Of(err) != errcode.Unavailable
}

func (q *partitionProducer) runAttempt(attempt *streamAttempt) error {
	var sentSequence uint64
	first := &furrowv1.PublishStreamRequest{Task: q.task, Producer: q.producer.config.Name}
	nextRequest := func(ctx context.Context) *furrowv1.PublishStreamRequest {
		request := q.waitForBatch(ctx, sentSequence)
		sentSequence = request.GetPrevious().GetSequence() + uint64(len(request.GetMessages()))
		return request
	}
	return runStream(attempt, q.producer.client.rpc.PublishStream, first, nextRequest, q.handleResponse)
}

// waitForBatch returns the pending messages that follow sentSequence, or nil when ctx ends. A batch is whatever
// arrived while the previous one was being written, so batching adds no delay.
func (q *partitionProducer) waitForBatch(ctx context.Context, sentSequence uint64) *furrowv1.PublishStreamRequest {
	q.producer.mutex.Lock()
	defer q.producer.mutex.Unlock()
	var unsent []pendingMessage
	hasUnsent := func() bool {
		sentSequence = max(sentSequence, q.stored.sequence)
		allowed := q.pending
		if q.isRefused {
			allowed = allowed[:min(1, len(allowed))]
		}
		unsent = allowed[min(sentSequence-q.stored.sequence, uint64(len(allowed))):]
		return len(unsent) > 0 && unsent[0].offset-q.pending[0].offset < q.window.getLimitBytes()
	}
	if !q.sendable.waitUntil(ctx, &q.producer.mutex, hasUnsent) {
		return nil
	}
	request := &furrowv1.PublishStreamRequest{Previous: &furrowv1.ProducerPosition{Sequence: sentSequence, Hash: unsent[0].previousHash}}
	batchBytes := 0
	for index, message := range unsent {
		if batchBytes += message.getSize(); batchBytes > maxBatchBytes && index > 0 {
			break
		}
		request.Messages = append(request.Messages, &furrowv1.Message{Key: message.Key, Payload: message.Payload})
	}
	return request
}

func (q *partitionProducer) handleResponse(response *furrowv1.PublishStreamResponse) error {
	q.callbackMutex.Lock()
	defer q.callbackMutex.Unlock()
	if callbacks, windowBytes := q.removeAcknowledged(response.GetAcknowledgedSequence()); windowBytes > 0 {
		q.completeMessages(callbacks, windowBytes, nil)
	}
	return nil
}

func (q *partitionProducer) removeAcknowledged(sequence uint64) (callbacks []func(error), windowBytes int) {
	q.producer.mutex.Lock()
	defer q.producer.mutex.Unlock()
	if sequence <= q.stored.sequence || sequence > q.last.sequence {
		return nil, 0
	}
	acknowledged := q.pending[:sequence-q.stored.sequence]
	for _, message := range acknowledged {
		callbacks = append(callbacks, message.done)
		windowBytes += message.getSize()
	}
	clear(acknowledged)
	q.pending = q.pending[len(acknowledged):]
	q.stored = q.last
	if len(q.pending) > 0 {
		q.stored = producerPosition{sequence, q.pending[0].previousHash}
	}
	q.producer.lastRetry = nil
	q.isRefused = false
	responseTime, _ := q.producer.client.endpoints.getResponseTime()
	q.window.recordAcknowledgement(windowBytes, time.Now(), responseTime)
	q.sendable.broadcast()
	return callbacks, windowBytes
}
