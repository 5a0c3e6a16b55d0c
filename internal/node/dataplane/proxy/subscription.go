package proxy

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/platform"
)

const (
	// minSubscribeTimeout is the floor of the wait for a subscription's first delivery, or for a missing one.
	minSubscribeTimeout = 150 * time.Millisecond
	// maxReorderDistance bounds the number of deliveries that wait for an earlier one. Credit bounds their bytes.
	maxReorderDistance = 1024
	// largeWindowBytes is the further credit for the rest of a message that exceeds the window, whose memory is reserved.
	largeWindowBytes = 4 << 20
)

// Batch is what one delivery adds to a subscription. The first batch may be empty.
type Batch struct {
	// TrimmedSequence, if not 0, means that the messages up to it no longer exist, and that Messages follows it.
	TrimmedSequence uint64
	// Messages continues the earlier batches without a gap.
	Messages []steplog.Message
	// Clock, if not 0, is the present value of the clock to which the origins of the messages refer.
	Clock time.Duration
	// Retention is not nil if the producing task waits for a release.
	Retention *proxypb.Retention
	// Err means that the owner has refused the subscription. The task's next owner is asked again.
	Err error
}

// SubscriptionConfig selects the messages of a Subscription.
type SubscriptionConfig struct {
	Task ident.TaskID
	Edge steplog.Edge
	// After is the last message that the subscriber already has.
	After steplog.Position
	// WindowBytes bounds the messages that are in transit or unconsumed. One message may exceed it.
	WindowBytes int
	// MaxCount, if not 0, is the number of messages that the subscriber needs. More may arrive before protocol version 4.
	MaxCount int
	// ConsumerEpoch is the epoch of the consuming task, if this node owns it.
	ConsumerEpoch uint64
	// Released is the position up to which the consuming task never needs a message again.
	Released steplog.Position
	// CheckpointIntervalBytes is how much the consuming task prefers to read between two releases.
	CheckpointIntervalBytes uint32
	// AcceptsRanges lets a large message arrive as several ranges, each of which counts against WindowBytes. The first
	// PayloadOffset bytes of the message that follows After may then be omitted.
	AcceptsRanges bool
	// MaxWholeBytes is the largest payload that arrives whole nevertheless.
	MaxWholeBytes int
	PayloadOffset int
	// needsAdmission means that a message exceeds WindowBytes only after admitMessage.
	needsAdmission bool
	Receive        func(Batch)
}

// Subscription receives the messages of one edge in order. Each resubscription starts a new generation, in which
// deliveries and credit count from zero.
type Subscription struct {
	proxy  *Proxy
	config SubscriptionConfig
	id     uint64
	// clusterGeneration is that of this node when the subscription started.
	clusterGeneration uint64
	// assembler holds the last message that was passed to Receive.
	assembler       assembler
	endSequence     uint64
	isEndKnown      bool
	isEndFinal      bool
	unconsumedBytes int
	// admittedSequence is the last message that may exceed the window. progressTime is when that was admitted, or last grew.
	admittedSequence uint64
	progressTime     time.Duration
	// payloadIndex is the last record that this node was wrongly assumed to hold.
	payloadIndex uint64
	// forwardingTime is from when deliveries may pass through a follower.
	forwardingTime time.Duration
	// alarm is pending while the generation has no delivery, or lacks one.
	alarm    *platform.Alarm
	isClosed bool

	generation    uint64
	location      Location
	retryCount    int
	subscribeTime time.Duration
	deliveryCount uint64
	receivedBytes uint64
	grantedBytes  uint64
	reordered     map[uint64]*proxypb.Delivery
}

// Subscribe starts a subscription. config.Receive never runs from within a call to the Subscription.
func (p *Proxy) Subscribe(config SubscriptionConfig) *Subscription {
	s := &Subscription{proxy: p, config: config, id: p.env.Random.Uint64(), reordered: map[uint64]*proxypb.Delivery{}}
	s.clusterGeneration = p.config.Control.State().Generation()
	s.assembler = assembler{
		replica:  steplog.LocalReplica{Replicas: p.config.Replicas, Task: config.Task},
		edge:     config.Edge,
		position: config.After,

		acceptsRanges: config.AcceptsRanges,
		maxWholeBytes: config.MaxWholeBytes,
		payloadOffset: config.PayloadOffset,
	}
	s.alarm = platform.NewAlarm(p.env.Clock, s.handleTimeout)
	p.subscriptions[config.Task] = append(p.subscriptions[config.Task], s)
	s.resubscribe()
	return s
}

// EndSequence returns the highest sequence number of the edge that is known to be committed.
func (s *Subscription) EndSequence() uint64 { return max(s.endSequence, s.assembler.position.Sequence) }

// HasEnded reports whether the last message that a client edge will ever have was passed to Receive.
func (s *Subscription) HasEnded() bool {
	return s.isEndFinal && s.assembler.position.Sequence >= s.endSequence
}

func (s *Subscription) isReceiving() bool {
	return s.deliveryCount == 0 || s.assembler.position.Sequence < s.endSequence && s.receivedBytes < s.grantedBytes
}

// GrantCredit reports that messages of the given total Size have been consumed.
func (s *Subscription) GrantCredit(bytes int) {
	s.unconsumedBytes = max(0, s.unconsumedBytes-bytes)
	if !s.isClosed && s.getCreditLimit() >= s.grantedBytes+uint64(s.config.WindowBytes/2) {
		s.sendProgress()
	}
}

// Close ends the subscription. Receive does not run afterwards.
func (s *Subscription) Close() {
	if s.isClosed {
		return
	}
	s.isClosed = true
	s.alarm.Stop()
	task := s.config.Task
	s.proxy.subscriptions[task] = slices.DeleteFunc(s.proxy.subscriptions[task], func(other *Subscription) bool { return other == s })
	if len(s.proxy.subscriptions[task]) == 0 {
		delete(s.proxy.subscriptions, task)
	}
	s.proxy.sendUnsubscribe(task, s.location, s.id)
}

func (s *Subscription) resubscribe() {
	s.generation++
	s.location = s.proxy.Locate(s.config.Task)
	s.retryCount, s.deliveryCount, s.receivedBytes, s.grantedBytes = 0, 0, 0, 0
	clear(s.reordered)
	if !s.proxy.config.Control.State().HasProtocol4() {
		s.assembler.discardPartial()
	}
	s.sendSubscribe()
}

func (s *Subscription) sendSubscribe() {
	// A forced recovery discards the tasks of earlier generations, whose positions the recovered log may lack.
	isDiscarded := !s.config.Edge.IsClientEdge() && s.clusterGeneration < controlstate.GenerationOf(s.location.Epoch)
	if s.location.Node == "" || isDiscarded {
		s.alarm.Stop()
		return
	}
	subscribe := &proxypb.Subscribe{
		Edge:          uint32(s.config.Edge),
		After:         s.assembler.position.Encode(),
		PayloadIndex:  s.payloadIndex,
		PayloadOffset: uint64(s.assembler.payloadOffset),
		Progress:      s.buildProgress(),
	}
	if s.config.MaxCount > 0 && s.proxy.config.Control.State().HasProtocol4() {
		subscribe.LastSequence = s.config.After.Sequence + uint64(s.config.MaxCount)
	}
	envelope := &proxypb.Envelope{Body: &proxypb.Envelope_Subscribe{Subscribe: subscribe}}
	s.proxy.SendToOwner(s.config.Task, s.location, platform.ClassUrgent, envelope)
	s.subscribeTime = s.proxy.env.Clock.Now()
	s.awaitDelivery()
}

func (s *Subscription) awaitDelivery() {
	s.alarm.ResetTimeout(s.proxy.env.Network, func() time.Duration { return BackOff(s.getTimeout(), s.retryCount) })
}

func (s *Subscription) getTimeout() time.Duration {
	return platform.ComputeTimeout(s.proxy.env.Network, s.location.Node, 3, minSubscribeTimeout)
}

func (s *Subscription) handleTimeout() {
	s.forwardingTime = s.proxy.env.Clock.Now() + forwardingRetryDelay
	if len(s.reordered) > 0 {
		s.resubscribe()
		return
	}
	s.retryCount++
	if env := s.proxy.env; platform.IsRepetitionRedundant(env.Network, s.location.Node, env.Clock.Now()-s.subscribeTime) {
		s.awaitDelivery()
	} else {
		s.sendSubscribe() // A node discards it until it has learned that it owns the task.
	}
}

// getCreditLimit ignores the parts of an incomplete message, so that a message may be larger than the window.
func (s *Subscription) getCreditLimit() uint64 {
	if s.awaitsAdmission() {
		return s.grantedBytes
	}
	freeBytes := max(0, s.config.WindowBytes-s.unconsumedBytes)
	if a := &s.assembler; a.payloadBytes > s.config.WindowBytes && !a.yieldsRanges() && (freeBytes > 0 || s.config.needsAdmission) {
		freeBytes += min(a.payloadBytes-a.payloadOffset, largeWindowBytes)
	}
	return s.receivedBytes + uint64(freeBytes)
}

func (s *Subscription) buildProgress() *proxypb.Progress {
	s.grantedBytes = max(s.grantedBytes, s.getCreditLimit())
	return &proxypb.Progress{
		Subscription:  s.id,
		Generation:    s.generation,
		DeliveryCount: s.deliveryCount,
		CreditLimit:   s.grantedBytes,
		Released:      s.config.Released.Encode(),
		ConsumerEpoch: s.config.ConsumerEpoch,

		AcceptsForwarding:       s.acceptsForwarding(),
		CheckpointIntervalBytes: s.config.CheckpointIntervalBytes,
	}
}

func (s *Subscription) sendProgress() {
	envelope := &proxypb.Envelope{Body: &proxypb.Envelope_Progress{Progress: s.buildProgress()}}
	s.proxy.SendToOwner(s.config.Task, s.location, platform.ClassData, envelope)
}

func (s *Subscription) handleDelivery(delivery *proxypb.Delivery) {
	isInWindow := delivery.Ordinal >= s.deliveryCount && delivery.Ordinal-s.deliveryCount < maxReorderDistance
	if delivery.Generation != s.generation || !isInWindow {
		return
	}
	s.reordered[delivery.Ordinal] = delivery
	for next := s.reordered[s.deliveryCount]; next != nil && !s.isClosed; next = s.reordered[s.deliveryCount] {
		delete(s.reordered, s.deliveryCount)
		s.deliveryCount++
		s.alarm.Stop()
		s.acceptDelivery(next)
	}
	if len(s.reordered) > 0 && !s.isClosed {
		s.alarm.FireWithin(s.getReorderTimeout(delivery))
	}
}

func (s *Subscription) acceptDelivery(delivery *proxypb.Delivery) {
	batch := Batch{Retention: delivery.Retention, Err: DecodeError(delivery.Error), Clock: time.Duration(delivery.ClockMs) * time.Millisecond}
	s.endSequence, s.isEndKnown = max(s.endSequence, delivery.GetEndSequence()), delivery.EndSequence != nil
	s.isEndFinal = s.isEndFinal || delivery.IsFinal
	if delivery.TrimmedSequence > s.assembler.position.Sequence {
		batch.TrimmedSequence = delivery.TrimmedSequence
		s.assembler.position = steplog.Position{Sequence: delivery.TrimmedSequence}
		s.assembler.discardPartial()
	}
	if len(delivery.Parts) > 0 {
		if s.progressTime = s.proxy.env.Clock.Now(); !s.awaitsAdmission() {
			s.assembler.reservePayload()
		}
	}

	messages, creditBytes, isIntact := s.assembler.addParts(delivery.Parts)
	batch.Messages = messages
	s.receivedBytes += uint64(creditBytes)
	for _, message := range messages {
		s.unconsumedBytes += message.Size()
	}
	switch {
	case !isIntact:
		s.payloadIndex = delivery.Parts[len(delivery.Parts)-1].Index
		s.resubscribe()
	case delivery.NeedsProgress:
		s.sendProgress()
	default:
		s.GrantCredit(0)
	}
	s.config.Receive(batch)
}
