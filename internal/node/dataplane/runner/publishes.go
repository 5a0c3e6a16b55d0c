package runner

import (
	"slices"
	"strings"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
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
	// startIndex is the StartIndex of the producer's first message.
	startIndex uint64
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
	if err := checkProducerFence(q.task, publish); err != nil {
		c.failIfOwner(err)
		return
	}
	state := q.task.writer.State()
	isLogged := publish.FirstSequence-1+uint64(len(publish.Messages)) <= state.Producer(publish.Producer).GetSequence()
	last, startIndex := q.findLastAccepted(publish.Producer)
	if !q.checkContinuity(c, publish, last, startIndex) {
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
	newClientHashes := slices.DeleteFunc(slices.Clone(publish.ClientHashes), func(hash uint32) bool {
		_, isStored := slices.BinarySearch(state.GetClientHashes(publish.Producer), hash)
		return isStored
	})
	for _, message := range publish.Messages[duplicateCount:] {
		hash := producerhash.Extend(last.GetHash(), string(message.Key), message.Payload)
		last = &steplogpb.Producer{
			Name: publish.Producer, Sequence: last.GetSequence() + 1, Hash: hash, RequestStart: publish.RequestStart,
			Incarnation: last.GetIncarnation(), FirstRunId: last.GetFirstRunId(),
		}
		last.ClientHashes, newClientHashes = newClientHashes, nil
		if last.Sequence == 1 {
			startIndex = q.task.writer.GetNextIndex()
			last.FirstRunId = min(publish.RunId, startIndex)
			last.StartIndex, last.Incarnation = startIndex, state.GetNextIncarnation(publish.Producer)
		}
		queued := &queuedMessage{published: &steplogpb.Published{Producer: last, Key: message.Key, Payload: message.Payload}, startIndex: startIndex}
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

// findLastAccepted returns the last queued or logged message of producer, or nil, and the StartIndex of its first.
func (q *publishQueue) findLastAccepted(producer string) (last *steplogpb.Producer, startIndex uint64) {
	if queued := q.newest[producer]; queued != nil {
		return queued.published.Producer, queued.startIndex
	}
	state := q.task.writer.State()
	return state.Producer(producer), state.GetProducerStartIndex(producer)
}

// markDeleted keeps the queued messages of the named producers from storing a position. It returns the calls that
// waited for them, which the caller must answer.
func (q *publishQueue) markDeleted(isDeleted map[string]bool) (calls []*call) {
	for _, queued := range q.messages {
		if producer := queued.published.Producer; isDeleted[producer.Name] {
			producer.IsDeleted = true
			calls, queued.calls = append(calls, queued.calls...), nil
			delete(q.newest, producer.Name)
		}
	}
	return calls
}

// forgetQueued keeps the queued messages of a finished producer from leaving it active.
func (q *publishQueue) forgetQueued(producer string) {
	if newest := q.newest[producer]; newest != nil {
		newest.published.Producer.IsForgotten = true
	}
}

// reportAcceptedPosition answers c with the position of producer, once all of its accepted messages have committed.
func (q *publishQueue) reportAcceptedPosition(c *call, producer string) {
	if newest := q.newest[producer]; newest != nil {
		newest.calls = append(newest.calls, c)
		return
	}
	// The record confirms the ownership, and makes the reply's NextIndex exceed those of earlier replies.
	q.task.writer.Append(&steplogpb.Record{})
	q.reportLoggedPosition(c, producer)
}

// reportLoggedPosition acknowledges a duplicate. The task cannot verify one that ends before the position of its
// producer, so the sender compares that position with its own messages.
func (q *publishQueue) reportLoggedPosition(c *call, producer string) {
	state := q.task.writer.State()
	reply := newPositionReply(state.Producer(producer))
	reply.Producer.StartIndex = state.GetProducerStartIndex(producer)
	if c.request.GetPublish() == nil {
		reply.NextIndex, reply.MaxDeletedRunId = q.task.writer.GetNextIndex(), state.GetProducerFence(producer).GetMaxDeletedRunId()
	}
	if c.request.GetPublish() == nil && strings.HasPrefix(producer, ident.SpoolProducerPrefix) {
		releasedCount, releasedHashes := state.SummarizeProducers(producer + ident.SpoolIDSeparator)
		reply.ReleasedCount, reply.Producer.ClientHashes = releasedCount, steplog.MergeClientHashes(state.GetClientHashes(producer), releasedHashes)
	}
	q.task.writer.AfterCommit(func() { c.complete(reply) })
}

func newPositionReply(producer *steplogpb.Producer) *proxypb.Reply {
	return &proxypb.Reply{Producer: &steplogpb.Producer{Sequence: producer.GetSequence(), Hash: producer.GetHash(), RequestStart: producer.GetRequestStart()}}
}

// checkContinuity reports whether publish agrees with the producer's last accepted message. If not, it answers c.
func (q *publishQueue) checkContinuity(c *call, publish *proxypb.Publish, last *steplogpb.Producer, startIndex uint64) bool {
	task, lastSequence, state := q.task, last.GetSequence(), q.task.writer.State()
	// A gateway may remember the acknowledgements of a deleted or evicted producer. The gap is then reported as a mismatch.
	mayBeRemoved := (state.HasDeletedProducers() || state.MayHaveEvictedProducers()) && (startIndex == 0 || startIndex != publish.AcknowledgedStartIndex)
	switch {
	case publish.AcknowledgedSequence > lastSequence && !mayBeRemoved:
		err := errcode.New(errcode.DataUnavailable, "task %s acknowledged sequence %d of producer %q, but its recovered log ends at sequence %d",
			task.id, publish.AcknowledgedSequence, publish.Producer, lastSequence)
		c.failIfOwner(err)
		task.confirmOwnership(func() { task.reportDataLoss(err) })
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

// hasSpooledMessage reports whether a spool waits for the queued messages.
func (q *publishQueue) hasSpooledMessage() bool {
	for producer := range q.newest {
		if strings.HasPrefix(producer, ident.SpoolProducerPrefix) {
			return true
		}
	}
	return false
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
