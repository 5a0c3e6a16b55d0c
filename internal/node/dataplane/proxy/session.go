package proxy

import (
	"cmp"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/platform"
)

const (
	// deliveryBytes is the size at which a delivery is full, and the largest range of a payload. Deliveries therefore
	// stay below the size up to which the network keeps messages in order.
	deliveryBytes = 128 << 10
	// minReferenceBytes is the smallest payload for which a reference is worth a disk read.
	minReferenceBytes = 128
	// minProbeTimeout is the floor of the idle time after which unacknowledged deliveries are probed, at the base time
	// scale. It can be long, because the next delivery also exposes a loss, and because the network reports when it has dropped messages.
	minProbeTimeout = time.Second
	// maxProbeCount is the number of unanswered probes after which the session of a failed node is suspended.
	maxProbeCount = 3
	// suspensionTimeout is the time after which a suspended session ends. Ending it at once would strand a subscriber
	// that has failed only in this node's outdated control state.
	suspensionTimeout = time.Hour
)

// session is the owner's side of one generation of a Subscription. It never resends: the subscriber detects a missing
// delivery from the ordinal of a later one, which may be an empty probe, and subscribes again.
type session struct {
	outbox         *Outbox
	edge           *outgoingEdge
	subscriber     ident.Member
	id, generation uint64
	consumerEpoch  uint64
	payloadIndex   uint64
	feed           *feed
	// payloadOffset is how much of the feed's first message has been sent.
	payloadOffset int
	// resumeOffset is how much of the session's first message the subscriber already has.
	resumeOffset uint64
	// loadedRange holds the bytes of a stored payload from payloadOffset, or is empty.
	loadedRange []byte
	// released takes effect only when the feed has verified that the subscriber read this log.
	released steplog.Position

	sentBytes, creditLimit uint64
	// The subscriber must acknowledge the first requiredCount of deliveryCount deliveries.
	deliveryCount, requiredCount, acknowledgedCount uint64
	// The subscriber has been asked to acknowledge the first requestedCount deliveries without delay.
	requestedCount uint64

	// The next delivery carries these, and is sent for their sake even if it has no message.
	needsConfirmation, needsProgress bool
	retention                        *proxypb.Retention

	// deliverer is the follower through which the next deliveries may pass, or "".
	deliverer         string
	acceptsForwarding bool

	probeAlarm                         *platform.Alarm
	probeCount                         int
	isScheduled, isSuspended, isClosed bool
}

func newSession(outbox *Outbox, subscriber ident.Member, subscribe *proxypb.Subscribe) *session {
	s := &session{
		outbox:       outbox,
		edge:         outbox.getEdge(steplog.Edge(subscribe.Edge)),
		subscriber:   subscriber,
		id:           subscribe.Progress.Subscription,
		generation:   subscribe.Progress.Generation,
		payloadIndex: subscribe.PayloadIndex,
		resumeOffset: subscribe.PayloadOffset,
	}
	s.feed = newFeed(outbox, s.edge, steplog.DecodePosition(subscribe.After), func() { outbox.scheduleSession(s) })
	s.feed.lastSequence = subscribe.LastSequence
	s.probeAlarm = platform.NewAlarm(outbox.proxy.env.Clock, s.probeSubscriber)
	return s
}

func (s *session) close() {
	s.isClosed = true
	s.probeAlarm.Stop()
}

func (s *session) getFlow() ident.Flow {
	flow := s.outbox.proxy.config.Control.State().GetFlow(s.outbox.task)
	flow.IsDelivery = flow != ident.Flow{}
	return flow
}

func (s *session) getCredit() uint64 {
	if s.isSuspended || s.feed.endsWith(s.feed.sequence-uint64(len(s.feed.queue))) {
		return 0
	}
	return s.creditLimit - min(s.creditLimit, s.sentBytes)
}

// resume records a sign that the subscriber is reachable.
func (s *session) resume() {
	if s.isSuspended {
		s.probeAlarm.Stop()
	}
	s.probeCount, s.isSuspended = 0, false
}

func (s *session) handleProgress(progress *proxypb.Progress) {
	if progress.Generation != s.generation {
		return
	}
	s.resume()
	s.acceptsForwarding = progress.AcceptsForwarding
	s.outbox.consumerIntervalBytes = max(s.outbox.consumerIntervalBytes, int64(progress.CheckpointIntervalBytes))
	s.creditLimit = max(s.creditLimit, progress.CreditLimit)
	s.acknowledgedCount = max(s.acknowledgedCount, progress.DeliveryCount)
	if progress.Released.GetSequence() > s.released.Sequence {
		s.released = steplog.DecodePosition(progress.Released)
	}
	if progress.ConsumerEpoch > s.consumerEpoch {
		s.consumerEpoch = progress.ConsumerEpoch
		s.outbox.removeReplacedSessions(s.edge, s.consumerEpoch)
	}
	s.outbox.scheduleSession(s)
}

// advanceDelivery sends what the credit allows, and reads the log for more.
func (s *session) advanceDelivery() {
	if s.isSuspended {
		return
	}
	s.feed.fillQueue(s.getCredit())
	if s.feed.err != nil {
		s.sendDelivery(&proxypb.Delivery{Error: EncodeError(s.feed.err)})
		s.outbox.removeSession(s)
		s.outbox.onDataLoss(s.feed.err)
		return
	}
	if !s.feed.isVerified {
		return
	}
	if !s.edge.id.IsClientEdge() {
		s.outbox.Release(s.edge.id, s.released)
	}

	s.chooseDeliverer()
	previousCount := s.deliveryCount
	for s.hasSendableMessage() || s.needsConfirmation || s.needsProgress || s.feed.trimmedSequence != 0 {
		s.sendDelivery(s.buildDelivery())
		s.feed.fillQueue(s.getCredit())
	}
	if s.hasCreditedMessage() {
		if s.requestedCount < s.requiredCount { // The last delivery left before this message had to wait for it.
			s.needsProgress = true
			s.sendDelivery(s.buildDelivery())
		}
		s.outbox.scheduleSessionAfter(s, platform.CongestionPollInterval)
	}

	// A session without credit is probed too, because the message that grants more may have been lost.
	isStalled := s.getCredit() == 0 && s.feed.hasMore()
	if s.acknowledgedCount >= s.requiredCount && !isStalled {
		s.probeAlarm.Stop()
	} else if s.deliveryCount != previousCount || !s.probeAlarm.IsPending() {
		network := s.outbox.proxy.env.Network
		s.probeAlarm.ResetTimeout(network, func() time.Duration {
			return BackOff(platform.ComputeTimeout(network, s.subscriber.Name, 8, network.TimeScale().ScaleInterval(minProbeTimeout)), s.probeCount)
		})
	}
}

func (s *session) probeSubscriber() {
	s.probeCount++
	switch {
	case s.isSuspended:
		s.outbox.removeSession(s)
	case s.probeCount > maxProbeCount && !s.outbox.proxy.config.Control.State().IsLive(s.subscriber):
		s.isSuspended = true
		s.probeAlarm.Reset(suspensionTimeout)
	default:
		s.needsProgress = s.needsProgress || !IsRetransmitting(s.outbox.proxy.env.Network, s.subscriber.Name, platform.ClassData)
		s.advanceDelivery()
	}
}

func (s *session) hasCreditedMessage() bool { return len(s.feed.queue) > 0 && s.getCredit() > 0 }

// hasSendableMessage allows one delivery of payloads at a time on a congested path.
func (s *session) hasSendableMessage() bool {
	if !s.hasCreditedMessage() {
		return false
	}
	message := s.feed.queue[0]
	s.applyResumeOffset(message)
	return s.canSendReference(message) || len(s.loadedRange) == 0 && s.canSendRangeReference(message) ||
		(s.acknowledgedCount >= s.requiredCount || !s.outbox.proxy.env.Network.IsCongested(s.subscriber.Name, s.getFlow())) && s.loadRange(message)
}

// canSendReference reports whether the subscriber, or the deliverer, should decode the whole record of message from its own replica.
func (s *session) canSendReference(message steplog.Message) bool {
	isLargeRecord := (message.Stored != nil || message.Index == s.feed.largeRecordIndex) && s.hasRanges()
	return s.payloadOffset == 0 && len(s.loadedRange) == 0 && message.CountPayloadBytes() >= minReferenceBytes && !isLargeRecord &&
		message.Index > s.payloadIndex && s.outbox.log.HasReplica(cmp.Or(s.deliverer, s.subscriber.Name), message.Index)
}

func (s *session) buildDelivery() *proxypb.Delivery {
	delivery := &proxypb.Delivery{TrimmedSequence: s.feed.trimmedSequence, NeedsProgress: s.needsProgress, Retention: s.retention}
	s.feed.trimmedSequence, s.needsConfirmation, s.needsProgress, s.retention = 0, false, false, nil
	if s.outbox.isCommitted {
		delivery.EndSequence, delivery.IsFinal = new(s.edge.end.Sequence), s.edge.isFinal
	}
	for end := s.sentBytes + s.computeDeliveryBytes(); s.hasSendableMessage() && s.sentBytes < end; {
		delivery.Parts = append(delivery.Parts, s.takePart())
	}
	if len(delivery.Parts) > 0 && s.outbox.ReadAgeClock != nil {
		delivery.ClockMs = s.outbox.ReadAgeClock()
	}
	if len(delivery.Parts) > 0 || delivery.TrimmedSequence != 0 || delivery.IsFinal && !delivery.NeedsProgress {
		s.requiredCount = s.deliveryCount + 1
		delivery.NeedsProgress = delivery.NeedsProgress || s.hasCreditedMessage() && !s.hasSendableMessage()
	}
	return delivery
}

// computeDeliveryBytes keeps a delivery from delaying the replies of the logs behind it for seconds on a slow link.
func (s *session) computeDeliveryBytes() uint64 {
	return uint64(flowcontrol.ScaleToLink(deliveryBytes, s.outbox.proxy.env.Network.MeasureUplink().MaxBytesPerSecond))
}

// takePart returns the next part of the feed's first message, and charges it to the credit.
func (s *session) takePart() *proxypb.Part {
	message := s.feed.queue[0]
	part := &proxypb.Part{Sequence: message.Sequence, Index: message.Index, Epoch: message.Epoch, IsControl: message.IsControl}
	part.IsReference = s.canSendReference(message)
	if part.IsReference {
		s.sentBytes += uint64(message.Size())
		s.feed.pop()
		return part
	}

	payloadBytes, rangeBytes := message.CountPayloadBytes(), s.fillRange(part, message)
	if s.payloadOffset == 0 {
		part.Key, part.Metadata = []byte(message.Key), message.Metadata
		s.sentBytes += uint64(message.Size() - payloadBytes)
	}
	if rangeBytes < payloadBytes && s.hasRanges() {
		part.Key, part.Metadata, part.PayloadBytes = []byte(message.Key), message.Metadata, uint32(payloadBytes)
	}
	part.PayloadOffset = uint64(s.payloadOffset)
	s.sentBytes += uint64(rangeBytes)
	s.payloadOffset += rangeBytes
	part.IsContinued = s.payloadOffset < payloadBytes
	if !part.IsContinued {
		s.payloadOffset = 0
		s.feed.pop()
	}
	return part
}

func (s *session) sendDelivery(delivery *proxypb.Delivery) {
	delivery.Subscription, delivery.Generation, delivery.Ordinal = s.id, s.generation, s.deliveryCount
	s.deliveryCount++
	if delivery.NeedsProgress {
		s.requestedCount = s.deliveryCount
	}
	s.outbox.proxy.env.Network.SendOnFlow(s.routeDelivery(delivery), SelectService(s.edge.id), platform.ClassData, s.getFlow(), &proxypb.Envelope{
		Task:  uint64(s.outbox.task),
		Epoch: s.outbox.epoch,
		Body:  &proxypb.Envelope_Delivery{Delivery: delivery},
	})
}
