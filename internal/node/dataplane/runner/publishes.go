package runner

import (
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// publishQueue holds the published messages that a task has accepted and not yet logged. It accepts each producer's
// messages once and in order, and acknowledges a message or its duplicate when the original's step has committed.
type publishQueue struct {
	task     *ownedTask
	messages []*queuedMessage
	// takenCount is the number of messages that the running instance has been given.
	takenCount int
	// newest holds the last queued message of each producer that has one.
	newest map[string]*queuedMessage
}

type queuedMessage struct {
	published *steplogpb.Published
	// calls are complete when this message has committed.
	calls []*call
}

func newPublishQueue(task *ownedTask) *publishQueue {
	return &publishQueue{task: task, newest: map[string]*queuedMessage{}}
}

func (q *publishQueue) acceptPublish(c *call, publish *proxypb.Publish) {
	if q.task.inbox.HasUpstream() || publish.Producer == "" || publish.FirstSequence == 0 {
		c.fail(errcode.New(errcode.InvalidArgument, "publish to stage %q with producer %q and first sequence %d: "+
			"expected a stage without inputs, a producer name and a sequence from 1", q.task.getStage().Name, publish.Producer, publish.FirstSequence))
		return
	}
	last := q.task.writer.State().Producer(publish.Producer)
	isLogged := publish.FirstSequence-1+uint64(len(publish.Messages)) <= last.GetSequence()
	if queued := q.newest[publish.Producer]; queued != nil {
		last = queued.published.Producer
	}
	if !q.checkContinuity(c, publish, last) {
		return
	}
	if last == nil && len(publish.Messages) > 0 && q.isProducerLimitReached() {
		c.failIfOwner(newProducerLimitError(q.task, publish.Producer))
		return
	}

	if !isLogged && q.task.router.hasEnded() {
		c.failIfOwner(q.task.router.newEndError())
		return
	}

	duplicateCount := min(last.GetSequence()+1-publish.FirstSequence, uint64(len(publish.Messages)))
	for _, message := range publish.Messages[duplicateCount:] {
		hash := producerhash.Extend(last.GetHash(), string(message.Key), message.Payload)
		last = &steplogpb.Producer{Name: publish.Producer, Sequence: last.GetSequence() + 1, Hash: hash, RequestStart: publish.RequestStart}
		queued := &queuedMessage{published: &steplogpb.Published{Producer: last, Key: message.Key, Payload: message.Payload}}
		q.messages = append(q.messages, queued)
		q.newest[publish.Producer] = queued
	}
	if isLogged {
		q.reportLoggedPosition(c, publish.Producer)
		return
	}
	q.reportAcceptedPosition(c, publish.Producer)
	q.task.scheduleAdvance()
}

// reportAcceptedPosition answers c with the position of producer, once all of its accepted messages have committed.
func (q *publishQueue) reportAcceptedPosition(c *call, producer string) {
	if newest := q.newest[producer]; newest != nil {
		newest.calls = append(newest.calls, c)
		return
	}
	reply := newPositionReply(q.task.writer.State().Producer(producer))
	q.task.writer.ConfirmOwnership(func() { c.complete(reply) })
}

// reportLoggedPosition acknowledges a duplicate. The task cannot verify one that ends before the position of its
// producer, so the sender compares that position with its own messages.
func (q *publishQueue) reportLoggedPosition(c *call, producer string) {
	reply := newPositionReply(q.task.writer.State().Producer(producer))
	q.task.writer.AfterCommit(func() { c.complete(reply) })
}

func newPositionReply(producer *steplogpb.Producer) *proxypb.Reply {
	return &proxypb.Reply{Producer: &steplogpb.Producer{Sequence: producer.GetSequence(), Hash: producer.GetHash(), RequestStart: producer.GetRequestStart()}}
}

// checkContinuity reports whether publish agrees with the producer's last accepted message. If not, it answers c.
func (q *publishQueue) checkContinuity(c *call, publish *proxypb.Publish, last *steplogpb.Producer) bool {
	task, lastSequence := q.task, last.GetSequence()
	switch {
	// A gateway may remember the acknowledgements of a deleted producer. The gap is then reported below.
	case publish.AcknowledgedSequence > lastSequence && !task.writer.State().HasDeletedProducers():
		err := errcode.New(errcode.DataUnavailable, "task %s acknowledged sequence %d of producer %q, but its recovered log ends at sequence %d",
			task.id, publish.AcknowledgedSequence, publish.Producer, lastSequence)
		c.failIfOwner(err)
		if last != nil || !task.writer.State().MayHaveEvictedProducers() {
			task.writer.AfterCommit(func() { task.reportDataLoss(err) })
		}
	case publish.FirstSequence-1 > lastSequence && !publish.IsOldest:
		c.requestResend()
	case publish.FirstSequence-1 > lastSequence:
		c.failIfOwner(errcode.New(errcode.ProducerMismatch, "producer %q sent sequence %d to task %s, expected at most %d",
			publish.Producer, publish.FirstSequence, task.id, lastSequence+1))
	case contradictsHash(publish, last):
		c.failIfOwner(errcode.New(errcode.ProducerMismatch, "producer %q repeated its sequence numbers up to %d in task %s with other messages",
			publish.Producer, lastSequence, task.id))
	default:
		return true
	}
	return false
}

// contradictsHash reports whether publish determines the running hash at last, and determines another one.
func contradictsHash(publish *proxypb.Publish, last *steplogpb.Producer) bool {
	duplicateCount := last.GetSequence() + 1 - publish.FirstSequence
	if publish.PreviousHash == nil && publish.FirstSequence > 1 || duplicateCount > uint64(len(publish.Messages)) {
		return false
	}
	hash := publish.GetPreviousHash()
	for _, message := range publish.Messages[:duplicateCount] {
		hash = producerhash.Extend(hash, string(message.Key), message.Payload)
	}
	return hash != last.GetHash()
}

// takeMessage returns the next message for the instance, or nil. The message stays queued until markLogged.
func (q *publishQueue) takeMessage() *steplogpb.Published {
	if q.takenCount == len(q.messages) {
		return nil
	}
	q.takenCount++
	return q.messages[q.takenCount-1].published
}

// rewind returns the messages that a failed instance had taken.
func (q *publishQueue) rewind() { q.takenCount = 0 }

// failQueued discards the messages, none of which is part of a running batch.
func (q *publishQueue) failQueued(err error) {
	for _, queued := range q.messages {
		for _, c := range queued.calls {
			c.failIfOwner(err)
		}
	}
	*q = *newPublishQueue(q.task)
}

// markLogged removes the oldest message, whose step is the last record of the log.
func (q *publishQueue) markLogged() {
	oldest := q.messages[0]
	q.messages[0] = nil
	q.messages = q.messages[1:]
	q.takenCount--
	producer := oldest.published.Producer.Name
	if q.newest[producer] == oldest {
		delete(q.newest, producer)
	}
	for _, c := range oldest.calls {
		q.reportLoggedPosition(c, producer)
	}
}
