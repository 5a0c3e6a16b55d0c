package client

import (
	"cmp"
	"context"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// partitionConsumer is the part of a Consumer that reads one task. Consumer.mutex guards its fields.
type partitionConsumer struct {
	consumer    *Consumer
	task        *furrowv1.TaskReference
	generation  int
	windowBytes int
	cancel      context.CancelFunc

	queue       []*furrowv1.Result
	queuedBytes int
	// partial is nil unless the first ranges of the next result have arrived.
	partial             *furrowv1.Result
	reportedMissedCount uint64
	sendable            condition
	// isRegistered means that the task has committed the consumer's cursor.
	isRegistered bool
	// cursorIndex keeps later streams from recreating that cursor after a deletion, or from moving its successor.
	cursorIndex uint64
	// receivedEpoch is the epoch of the result at receivedSequence.
	receivedEpoch uint64
	// hasStopped follows the end of ConsumerConfig.StopAtEnd, and hasEnded the last result of a retired task.
	hasStopped, hasEnded bool
	hasCaughtUp          bool
	// These relate the task to the other task groups of its stage. See Consumer.orderGroups.
	awaitsPredecessor, hasSuccessor bool

	// A result passes these positions in order: it is queued, the caller acknowledges it, its acknowledgement is due
	// to be sent, and the task has committed that.
	receivedSequence, acknowledgedSequence, requestedSequence, durableSequence uint64
}

// consumeStream is the state of one stream of a partitionConsumer.
//
// Flow control uses explicit credit, not the transport's window, so that the client never stops reading: a slow
// caller neither hides keepalives nor blocks the other streams of the connection.
type consumeStream struct {
	*partitionConsumer
	// creditBytes is what the node may still send. One result may overdraw it.
	creditBytes  int
	sentSequence uint64
	// streamSequence is the last result that this stream has delivered or started after.
	streamSequence uint64
	// isOpen means that the node has accepted the stream's start.
	isOpen bool
}

func (q *partitionConsumer) run(ctx context.Context) {
	c := q.consumer
	supervisor := streamSupervisor{client: c.client, runAttempt: q.runAttempt, lastTransfer: &c.lastTransfer, onRetry: func(err error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.lastRetry = err
	}}
	if err := supervisor.run(ctx); ctx.Err() == nil || c.lifetime.Err() != nil {
		c.stopStreams(err)
	}
}

func (q *partitionConsumer) isDrained() bool { return q.hasEnded && len(q.queue) == 0 }

// releaseBytes requires Consumer.mutex.
func (q *partitionConsumer) releaseBytes(count int) {
	if q.queuedBytes -= count; q.queuedBytes <= q.windowBytes/2 {
		q.sendable.broadcast()
	}
}

func (q *partitionConsumer) runAttempt(attempt *streamAttempt) error {
	c := q.consumer
	stream := &consumeStream{partitionConsumer: q}
	c.mutex.Lock()
	first := stream.buildRequest()
	first.Task, first.Consumer, first.DeadLetters = q.task, c.config.Name, c.config.DeadLetters
	first.Scope, first.CursorIndex = wire.SelectScope(c.config.Stage), q.cursorIndex
	first.FollowsFailureTimeout, first.ClientCell = true, c.client.getCell(attempt.endpoint.address)
	first.AcceptsRanges, first.ResumeSequence, first.ResumeOffset = true, q.partial.GetSequence(), uint32(len(q.partial.GetPayload()))
	if q.receivedSequence > 0 {
		first.AfterSequence, stream.streamSequence = new(q.receivedSequence), q.receivedSequence
	}
	c.mutex.Unlock()
	nextRequest := func(ctx context.Context) *furrowv1.ConsumeStreamRequest {
		// A stream that has been replaced meanwhile must not acknowledge results at which its successor starts.
		if request := stream.waitForRequest(ctx); request != nil && attempt.gate.waitUntilOpen(ctx) {
			request.ClientCell = c.client.getCell(attempt.endpoint.address)
			return request
		}
		return nil
	}
	err := runStream(attempt, c.client.rpc.ConsumeStream, first, nextRequest, stream.handleResponse)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if errcode.Of(wire.DecodeError(err)) == errcode.Conflict && q.receivedSequence > stream.streamSequence {
		return errcode.New(errcode.Unavailable, "an overlapping stream has received and acknowledged the results after %d", stream.streamSequence)
	}
	if errcode.Of(wire.DecodeError(err)) == errcode.Conflict && stream.isOpen { // The next stream learns whether the cursor still exists.
		return errcode.New(errcode.Unavailable, "the results after %d were released while the stream was open", stream.streamSequence)
	}
	return err
}

func (s *consumeStream) getGrantableBytes() int {
	// A result also confirms the cursor, and needs credit.
	needsConfirmation := s.consumer.isClosing && !s.isRegistered
	if (s.hasStopped || s.awaitsPredecessor) && !needsConfirmation {
		return 0
	}
	reservedBytes := min(int(s.partial.GetPayloadBytes())-len(s.partial.GetPayload()), rangeWindowBytes)
	return max(0, s.windowBytes+reservedBytes-s.queuedBytes-s.creditBytes)
}

func (s *consumeStream) hasUnsentAcknowledgement() bool {
	return s.requestedSequence > max(s.sentSequence, s.durableSequence)
}

func (s *consumeStream) buildRequest() *furrowv1.ConsumeStreamRequest {
	grantedBytes := s.getGrantableBytes()
	s.creditBytes += grantedBytes
	request := &furrowv1.ConsumeStreamRequest{CreditBytes: uint32(grantedBytes), ReceivedEpoch: s.receivedEpoch}
	if s.hasUnsentAcknowledgement() {
		request.AcknowledgeSequence, s.sentSequence = s.requestedSequence, s.requestedSequence
	}
	return request
}

func (s *consumeStream) waitForRequest(ctx context.Context) *furrowv1.ConsumeStreamRequest {
	s.consumer.mutex.Lock()
	defer s.consumer.mutex.Unlock()
	isDue := func() bool { return s.hasUnsentAcknowledgement() || s.getGrantableBytes() >= s.windowBytes/2 }
	if !s.sendable.waitUntil(ctx, &s.consumer.mutex, isDue) {
		return nil
	}
	return s.buildRequest()
}

func (s *consumeStream) handleResponse(response *furrowv1.ConsumeStreamResponse) error {
	if wire.IsKeepalive(response) {
		return nil
	}
	c := s.consumer
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if count := response.GetMissedCount(); count > s.reportedMissedCount && c.config.OnMissed != nil {
		c.config.OnMissed(s.task.GetStage(), int(s.task.GetPartition()), count-s.reportedMissedCount)
		s.reportedMissedCount = count
	}
	s.cursorIndex = cmp.Or(s.cursorIndex, response.GetCursorIndex())
	s.durableSequence = max(s.durableSequence, response.GetAcknowledgedSequence())
	for _, result := range response.GetResults() {
		if err := s.enqueueResult(result); err != nil {
			return err
		}
	}
	isSubscribing := !s.isRegistered // The tasks of an earlier update do not inherit this consumer.
	if s.isOpen = s.isOpen || response.GetIsRegistered(); s.isOpen || len(response.GetResults()) > 0 || response.GetHasCaughtUp() || response.GetHasEnded() {
		s.isRegistered = true
	}
	if layout := response.GetLayout(); layout != nil {
		c.followGroups(layout.GetGroups(), layout.GetRevision(), isSubscribing)
	}
	if response.GetHasEnded() {
		s.hasEnded = true
		c.orderGroups()
	}
	if c.config.StopAtEnd && (response.GetHasEnded() || response.GetHasCaughtUp()) {
		s.hasCaughtUp, s.hasStopped = true, s.hasStopped || s.hasEnded || !s.hasSuccessor
		c.stopStageIfCaughtUp(s.task.GetStage())
	}
	c.lastRetry = nil
	c.progress.broadcast()
	return nil
}

func (s *consumeStream) enqueueResult(result *furrowv1.Result) error {
	size := result.SizeVT()
	if s.creditBytes -= size; int(result.GetPayloadOffset())+len(result.GetPayload()) >= int(result.GetPayloadBytes()) {
		s.streamSequence = result.GetSequence()
	}
	if result.GetPayloadBytes() != 0 && !s.hasStopped && result.GetSequence() > s.receivedSequence {
		s.consumer.lastTransfer.setNow()
		complete, err := s.addRange(result)
		if s.releaseBytes(0); complete == nil {
			return err
		}
		result, size = complete, complete.SizeVT()
	}
	switch {
	case s.hasStopped || result.GetSequence() <= s.receivedSequence:
		s.releaseBytes(0) // The credit of a discarded result can be granted again.
	case s.receivedSequence > 0 && result.GetSequence() > max(s.receivedSequence, s.durableSequence)+1:
		return errcode.New(errcode.Conflict, "results %d to %d of stage %q, partition %d were deleted before consumer %q "+
			"received them; another process may be using that name",
			s.receivedSequence+1, result.GetSequence()-1, s.task.GetStage(), s.task.GetPartition(), s.consumer.config.Name)
	default:
		s.receivedSequence, s.receivedEpoch = result.GetSequence(), result.GetEpoch()
		s.queuedBytes, s.partial = s.queuedBytes+size, nil
		if len(s.queue) == 0 {
			s.consumer.readyPartitions = append(s.consumer.readyPartitions, s.partitionConsumer)
		}
		s.queue = append(s.queue, result)
		s.consumer.queuedCount++
	}
	return nil
}
