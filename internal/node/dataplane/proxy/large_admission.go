package proxy

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/platform"
)

const (
	// maxAdmittedBytes bounds the large messages that an Inbox receives or buffers. One message may exceed it.
	maxAdmittedBytes = 8 << 20
	// minEvictionTimeout is how long an admitted message may make no progress while others wait, at the base time scale.
	minEvictionTimeout = 2 * time.Second
)

// largeAdmission decides which messages may exceed the windows of their edges. The others wait in their senders' logs.
//
// It cannot deadlock: an edge that TakeFrom waits for is always admitted, unreadable edges do not count against readable
// ones, and a message whose sender has stopped is evicted.
type largeAdmission struct {
	env   platform.Env
	alarm *platform.Alarm
	// waiting is in order of arrival.
	waiting  []*input
	admitted []admittedMessage
	// awaited is the input for which TakeFrom has last found no message, or nil.
	awaited *input
	// evictionCount doubles the timeout until a message is complete, so that slow senders cannot evict each other forever.
	evictionCount int
}

type admittedMessage struct {
	input        *input
	subscription *Subscription
	sequence     uint64
	byteCount    int
}

// isHeld is false once the message has been taken or discarded.
func (m admittedMessage) isHeld() bool {
	return m.input.subscription == m.subscription && m.input.position.Sequence < m.sequence && m.subscription.admittedSequence == m.sequence
}

func (m admittedMessage) isComplete() bool {
	return m.subscription.assembler.position.Sequence >= m.sequence
}

func newLargeAdmission(env platform.Env) *largeAdmission {
	a := &largeAdmission{env: env}
	a.alarm = platform.NewAlarm(env.Clock, a.evictStalledMessages)
	return a
}

// followDelivery queues in if its next message needs an admission.
func (a *largeAdmission) followDelivery(in *input) {
	if in.subscription.awaitsAdmission() && !slices.Contains(a.waiting, in) {
		a.waiting = append(a.waiting, in)
	}
	a.admitMessages()
}

func (a *largeAdmission) admitMessages() {
	if len(a.waiting) == 0 {
		return
	}
	a.admitted = slices.DeleteFunc(a.admitted, func(message admittedMessage) bool {
		if message.isComplete() {
			a.evictionCount = 0
		}
		return !message.isHeld()
	})
	hasBlockedReadable := false
	a.waiting = slices.DeleteFunc(a.waiting, func(in *input) bool {
		if in.subscription == nil || !in.subscription.awaitsAdmission() {
			return true
		}
		byteCount, heldBytes := in.subscription.assembler.payloadBytes, 0
		for _, message := range a.admitted {
			if message.input == in {
				return false
			} else if message.input.isReadable || !in.isReadable {
				heldBytes += message.byteCount
			}
		}
		if in != a.awaited && (hasBlockedReadable || heldBytes > 0 && heldBytes+byteCount > maxAdmittedBytes) {
			hasBlockedReadable = hasBlockedReadable || in.isReadable
			return false
		}
		in.subscription.admitMessage()
		a.admitted = append(a.admitted, admittedMessage{in, in.subscription, in.subscription.admittedSequence, byteCount})
		return true
	})
	if len(a.waiting) > 0 && slices.ContainsFunc(a.admitted, func(message admittedMessage) bool { return !message.isComplete() }) {
		a.alarm.FireWithin(a.getEvictionTimeout() / 2)
	}
}

func (a *largeAdmission) getEvictionTimeout() time.Duration {
	return a.env.Network.TimeScale().ScaleInterval(minEvictionTimeout) << min(a.evictionCount, 8)
}

func (a *largeAdmission) evictStalledMessages() {
	for _, message := range a.admitted {
		hasRival := slices.ContainsFunc(a.waiting, func(in *input) bool { return in != message.input })
		if hasRival && message.isHeld() && !message.isComplete() && a.env.Clock.Now()-message.subscription.progressTime >= a.getEvictionTimeout() {
			a.evictionCount++
			message.subscription.discardMessage()
		}
	}
	a.admitMessages()
}

// HoldsLargeMessage reports whether the inbox is receiving or buffering a message that exceeds the window of its edge.
func (b *Inbox) HoldsLargeMessage() bool {
	return slices.ContainsFunc(b.large.admitted, admittedMessage.isHeld)
}

// awaitsAdmission reports whether the incomplete message exceeds the window, and gets no further credit.
func (s *Subscription) awaitsAdmission() bool {
	return s.config.needsAdmission && s.assembler.payloadBytes > s.config.WindowBytes && s.admittedSequence != s.assembler.partial.Sequence
}

func (s *Subscription) admitMessage() {
	s.admittedSequence, s.progressTime = s.assembler.partial.Sequence, s.proxy.env.Clock.Now()
	s.sendProgress()
}

func (s *Subscription) discardMessage() {
	s.admittedSequence = 0
	s.assembler.discardPartial()
	s.resubscribe()
}
