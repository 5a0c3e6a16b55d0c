package client

import (
	"cmp"
	"context"
	"sync"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const maxBatchBytes = 128 << 10

type pendingMessage struct {
	Message
	previousHash uint64
	done         func(error)
	// offset is the total size of the messages before this one.
	offset int64
	// index is Producer.enqueuedCount before this message.
	index uint64
	// staged is nil unless the payload is large.
	staged *furrowv1.StagedPayload
}

// partitionProducer is the part of a Producer that serves one task. Producer.mutex guards its fields.
type partitionProducer struct {
	producer *Producer
	task     *furrowv1.TaskReference
	// runID changes only while no stream is open.
	runID uint64

	// stored is what the task has acknowledged, and last is what Publish has accepted. While an earlier run is being
	// repeated, last is behind stored. Otherwise pending holds the messages between the two.
	stored, last producerPosition
	pending      []pendingMessage
	// repeated holds the callbacks of repeated messages. They wait until last reaches stored with the same hash.
	repeated []func(error)
	// repeatedBytes is the part of the window that makes Flush wait for those callbacks once they are due.
	repeatedBytes int
	// isStarted is set by this run's first message, and hasAcknowledgement by the first that the task acknowledges.
	isStarted, hasAcknowledgement bool
	// isRefused limits streams to one message, so that a task that refuses messages is not sent the whole window
	// again at each retry.
	isRefused     bool
	sendable      condition
	enqueuedBytes int64
	// completedBytes is the part of enqueuedBytes that has left the Producer's window.
	completedBytes int64
	window         sendWindow
	linger         linger
	// slowUploadOffset is the highest offset that a slow batchUpload has reached.
	slowUploadOffset int64

	// callbackMutex keeps callbacks in order while two streams overlap. It is acquired before Producer.mutex.
	callbackMutex sync.Mutex
}

// enqueueMessage requires Producer.mutex.
func (q *partitionProducer) enqueueMessage(message Message, staged *furrowv1.StagedPayload, done func(error)) error {
	p := q.producer
	previous := q.last
	q.last = previous.addMessage(message)
	if !q.isStarted {
		q.isStarted = true
		p.streams.Go(q.run)
	}
	if q.last.sequence > q.stored.sequence {
		q.pending = append(q.pending, pendingMessage{message, previous.hash, done, q.enqueuedBytes, p.enqueuedCount, staged})
		if p.enqueuedCount++; p.enqueuedCount == 1 && p.awaitsRepetition() {
			time.AfterFunc(repetitionTimeout, func() {
				p.mutex.Lock()
				defer p.mutex.Unlock()
				p.releaseNewMessages()
			})
		}
		q.enqueuedBytes += int64(message.getSize())
		p.pendingBytes += message.getSize()
		q.sendable.broadcast()
		return nil
	}
	if q.last.sequence == q.stored.sequence {
		if err := q.verifyRepetition(); err != nil {
			p.recordFailure(err)
			return err
		}
		if p.repeatingCount--; p.repeatingCount == 0 {
			p.wakePartitions()
		}
		q.repeatedBytes = messageOverheadBytes
		p.pendingBytes += q.repeatedBytes
		q.enqueuedBytes += messageOverheadBytes
		q.sendable.broadcast()
	}
	if done != nil {
		q.repeated = append(q.repeated, done)
	}
	return nil
}

// run sends messages until the Producer stops, and then fails those that are left.
func (q *partitionProducer) run() {
	p := q.producer
	err := q.sendMessages()
	if errcode.Of(err) == errcode.NotFound { // Only the source stage may have been removed.
		err = cmp.Or(p.checkDeletion(p.lifetime), err)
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

// sendMessages returns the error that stops the partition.
func (q *partitionProducer) sendMessages() error {
	p := q.producer
	retries := retrySchedule{client: p.client}
	for isFirst := true; q.confirmRepetition(); isFirst = false {
		supervisor := streamSupervisor{client: p.client, runAttempt: q.runAttempt, onRetry: q.recordRetry, hasBackup: true}
		mismatch := supervisor.run(p.lifetime)
		if errcode.Of(mismatch) != errcode.ProducerMismatch {
			return mismatch
		}
		if !isFirst { // An expired run id is routine.
			if err := retries.waitForRetry(p.lifetime, mismatch); err != nil {
				return err
			}
		}
		if err := q.resolveMismatch(mismatch); err != nil {
			return err
		}
	}
	return ErrClosed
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
	q.completedBytes += int64(windowBytes)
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
	var upload stagedUpload
	first := &furrowv1.PublishStreamRequest{Task: q.task, Producer: q.producer.config.Name, RunId: q.runID, FollowsFailureTimeout: true}
	nextRequest := func(ctx context.Context) *furrowv1.PublishStreamRequest {
		request := q.waitForBatch(ctx, attempt, &upload, sentSequence)
		sentSequence = request.GetPrevious().GetSequence() + uint64(len(request.GetMessages()))
		return request
	}
	return runStream(attempt, q.producer.client.rpc.PublishStream, first, nextRequest, func(response *furrowv1.PublishStreamResponse) error {
		if response.GetAcknowledgedSequence() > 0 {
			attempt.isSlowUploadPending.Store(false)
		}
		if response.GetRoute() != nil || response.GetStagedSequence() != 0 {
			q.producer.mutex.Lock()
			upload.handleResponse(response)
			q.sendable.broadcast()
			q.producer.mutex.Unlock()
		}
		return q.handleResponse(response)
	})
}

// waitForBatch returns the pending messages that follow sentSequence, or nil when ctx ends. A batch is whatever
// arrived while the previous one was being written, or during a linger.
func (q *partitionProducer) waitForBatch(ctx context.Context, attempt *streamAttempt, upload *stagedUpload, sentSequence uint64) *furrowv1.PublishStreamRequest {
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
		return len(unsent) > 0 && !q.producer.awaitsRepetition() && q.isWithinWindow(unsent[0]) && !q.wouldLeaveGap(sentSequence) &&
			!upload.isWaiting(unsent[0], sentSequence+1) && (attempt.priority == ident.PriorityRealtime || !q.shouldLinger(unsent[0]))
	}
	if !q.sendable.waitUntil(ctx, &q.producer.mutex, hasUnsent) {
		return nil
	}
	request := &furrowv1.PublishStreamRequest{Previous: &furrowv1.ProducerPosition{Sequence: sentSequence, Hash: unsent[0].previousHash}}
	request.ClientCell = q.producer.client.getCell(attempt.endpoint.address)
	if unsent[0].staged != nil {
		if err := q.fillLargeRequest(request, attempt, upload, unsent[0]); err != nil {
			q.producer.recordFailure(err)
			return nil
		}
		return request
	}
	attempt.batchUpload.Store(&batchUpload{partition: q, startTime: time.Now(), offset: unsent[0].offset, hasSmallReads: !q.hasAcknowledgement})
	batchBytes := 0
	for index, message := range unsent {
		if batchBytes += message.getSize(); batchBytes > maxBatchBytes && index > 0 || !q.isWithinWindow(message) || q.wouldLeaveGap(sentSequence+uint64(index)) {
			break
		}
		request.Messages = append(request.Messages, message.encode(message.Payload))
	}
	q.linger.recordRequest(len(request.Messages))
	return request
}

// wouldLeaveGap reports whether the pending message after previousSequence must wait for one of another partition.
func (q *partitionProducer) wouldLeaveGap(previousSequence uint64) bool {
	pendingIndex := previousSequence - q.stored.sequence
	return !q.producer.config.AllowGaps && q.pending[pendingIndex].index > q.producer.acknowledgedCount+pendingIndex
}

func (q *partitionProducer) isWithinWindow(message pendingMessage) bool {
	return message.offset-q.pending[0].offset < q.window.getLimitBytes()
}

func (q *partitionProducer) handleResponse(response *furrowv1.PublishStreamResponse) error {
	q.callbackMutex.Lock()
	defer q.callbackMutex.Unlock()
	stored := producerPosition{response.GetStored().GetSequence(), response.GetStored().GetHash()}
	q.producer.mutex.Lock()
	isForeign := q.isForeign(stored)
	q.producer.mutex.Unlock()
	if isForeign {
		return errcode.New(errcode.ProducerMismatch, "partition %d stores other messages of producer %q up to sequence %d; "+
			"another process may be using that name", q.task.GetPartition(), q.producer.config.Name, stored.sequence)
	}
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
	q.stored, q.hasAcknowledgement = q.getPendingPosition(sequence), true
	clear(acknowledged)
	q.pending = q.pending[len(acknowledged):]
	q.producer.lastRetry = nil
	q.isRefused = false
	responseTime, _ := q.producer.client.endpoints.getResponseTime()
	q.window.recordAcknowledgement(windowBytes, time.Now(), responseTime)
	q.sendable.broadcast()
	if q.producer.acknowledgedCount += uint64(len(acknowledged)); !q.producer.config.AllowGaps {
		q.producer.wakePartitions()
	}
	return callbacks, windowBytes
}
