package client

import (
	"fmt"
	"slices"

	"furrow.example/furrow/errcode"
)

// This file compares the messages of a partitionProducer with those that earlier runs of its name have stored.

const mismatchRemedy = "repeat the complete input, or append new messages (--append, ProducerConfig.Append)"

// producerPosition identifies a prefix of a producer's messages to one partition.
type producerPosition struct{ sequence, hash uint64 }

// getPendingPosition returns the position after a pending message. It requires Producer.mutex.
func (q *partitionProducer) getPendingPosition(sequence uint64) producerPosition {
	if sequence == q.last.sequence {
		return q.last
	}
	return producerPosition{sequence, q.pending[sequence-q.stored.sequence].previousHash}
}

// isForeign reports whether position follows stored with messages other than the pending ones. It requires Producer.mutex.
func (q *partitionProducer) isForeign(position producerPosition) bool {
	return position.sequence > q.last.sequence || position.sequence > q.stored.sequence && position != q.getPendingPosition(position.sequence)
}

// awaitsRepetition reports whether new messages are withheld, so that a run with other input fails before it stores any.
// It requires the mutex.
func (p *Producer) awaitsRepetition() bool { return p.repeatingCount > 0 }

// releaseNewMessages ends awaitsRepetition, because the caller may be unable to continue otherwise. It requires the mutex.
func (p *Producer) releaseNewMessages() {
	if p.awaitsRepetition() && p.failure == nil {
		p.repeatingCount = 0
		p.wakePartitions()
	}
}

func (p *Producer) wakePartitions() {
	for _, partition := range p.partitions {
		partition.sendable.broadcast()
	}
}

// verifyRepetitions checks all partitions, unless the run has no message. It requires the mutex.
func (p *Producer) verifyRepetitions() error {
	if !slices.ContainsFunc(p.partitions, func(partition *partitionProducer) bool { return partition.isStarted }) {
		return nil
	}
	for _, partition := range p.partitions {
		if err := partition.verifyRepetition(); err != nil {
			return err
		}
	}
	return nil
}

func (p *Producer) formatMismatchRemedy() string {
	if p.awaitsRepetition() || p.enqueuedCount == 0 {
		return mismatchRemedy
	}
	return fmt.Sprintf("%s; this run may have stored %d messages, which appending would store again", mismatchRemedy, p.enqueuedCount)
}

// verifyRepetition checks that the published messages begin with the stored ones. It requires Producer.mutex.
func (q *partitionProducer) verifyRepetition() error {
	name, partition := q.producer.config.Name, q.task.GetPartition()
	switch {
	case q.last.sequence < q.stored.sequence:
		return errcode.New(errcode.ProducerMismatch, "producer %q has %d messages stored in partition %d, so the %d of "+
			"this run cannot be verified; %s", name, q.stored.sequence, partition, q.last.sequence, q.producer.formatMismatchRemedy())
	case q.last.sequence == q.stored.sequence && q.last.hash != q.stored.hash:
		return errcode.New(errcode.ProducerMismatch, "messages 1 to %d of producer %q differ from those stored in partition %d; %s",
			q.stored.sequence, name, partition, q.producer.formatMismatchRemedy())
	}
	return nil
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
	callbacks, windowBytes := q.repeated, q.repeatedBytes
	q.repeated, q.repeatedBytes = nil, 0
	p.mutex.Unlock()
	q.completeMessages(callbacks, windowBytes, nil)
	return true
}

// resolveMismatch lets the partition continue if messages that an earlier run had in flight have committed since
// NewProducer read the position, or if the run id has expired. Otherwise it returns mismatch. No stream may be open.
func (q *partitionProducer) resolveMismatch(mismatch error) error {
	p := q.producer
	positions, err := p.getStoredPositions(p.lifetime, new(q.task.GetPartition()), nil)
	if err != nil {
		return err
	}
	position, run := positions[q.task.GetPartition()].position, positions[q.task.GetPartition()].run
	if q.runID <= run.GetMaxDeletedId() {
		return mismatch
	}
	// A later run that has ended this one may only have read the position.
	q.runID = max(q.runID, run.GetId())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case position.sequence <= q.stored.sequence && position != q.stored:
		return mismatch
	case !q.isForeign(position): // A gateway also fails the requests that it had queued behind one of the earlier run.
	case p.config.Append && !q.hasAcknowledgement:
		q.renumberPending(position)
	case !p.config.Append && position.sequence > q.last.sequence:
		q.extendRepetition(position)
	default:
		return mismatch
	}
	return nil
}

// renumberPending moves the pending messages behind position. The task refuses their earlier copies by their hash.
func (q *partitionProducer) renumberPending(position producerPosition) {
	q.stored, q.last = position, position
	for index, message := range q.pending {
		q.pending[index].previousHash = q.last.hash
		q.last = q.last.addMessage(message.Message)
	}
}

// extendRepetition makes the pending messages part of the repetition, which now ends at position.
func (q *partitionProducer) extendRepetition(position producerPosition) {
	for _, message := range q.pending {
		q.repeated = append(q.repeated, message.done)
		q.producer.pendingBytes -= message.getSize()
		q.completedBytes += int64(message.getSize())
	}
	q.stored, q.pending = position, nil
	q.producer.progress.broadcast()
}
