package proxy

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/platform"
)

// An owner with a full uplink sends references to a follower, which passes the messages on to the subscriber. The owner still
// decides what is committed, and a reference names an entry by its index and epoch. The follower keeps no state, so a
// forwarded delivery is equivalent to one that the network has delayed or lost.

const (
	// forwardingRetryDelay follows a missing delivery, because the follower may not reach the subscriber.
	forwardingRetryDelay = 30 * time.Second
	// A forwarded delivery overtakes those that wait for the owner's uplink, by up to overtakingFactor times the usual timeout.
	overtakingFactor = 4
)

// acceptsForwarding is false for a standby. The follower may be its owner, whose failure would lose the inputs of the takeover.
func (s *Subscription) acceptsForwarding() bool {
	return s.config.ConsumerEpoch != 0 && s.proxy.env.Clock.Now() >= s.forwardingTime && s.proxy.config.Control.State().HasProtocol4()
}

// getReorderTimeout returns how long the deliveries before received may be missing.
func (s *Subscription) getReorderTimeout(received *proxypb.Delivery) time.Duration {
	if received.Forwarding != nil {
		return overtakingFactor * s.getTimeout()
	}
	return s.getTimeout()
}

// chooseDeliverer leaves the messages of a subscriber that stores them, and the ranges of large ones, to the owner.
func (s *session) chooseDeliverer() {
	s.deliverer = ""
	log, queue := s.outbox.log, s.feed.queue
	if s.acceptsForwarding && s.hasCreditedMessage() && queue[0].Stored == nil && !log.HasReplica(s.subscriber.Name, log.CommitIndex()) {
		s.deliverer = log.ChooseDeliverer()
	}
}

// routeDelivery returns the node to which delivery is sent.
func (s *session) routeDelivery(delivery *proxypb.Delivery) (receiver string) {
	if s.deliverer == "" || !slices.ContainsFunc(delivery.Parts, (*proxypb.Part).GetIsReference) {
		return s.subscriber.Name
	}
	delivery.Forwarding = &proxypb.Forwarding{Subscriber: s.subscriber.Name, Edge: uint32(s.edge.id)}
	return s.deliverer
}

// forwardDelivery keeps a reference to a record that this node lacks. The subscriber then asks the owner for its payload.
func (p *Proxy) forwardDelivery(envelope *proxypb.Envelope) {
	task, delivery := ident.TaskID(envelope.Task), envelope.GetDelivery()
	target := delivery.Forwarding
	resolver := assembler{replica: steplog.LocalReplica{Replicas: p.config.Replicas, Task: task}, edge: steplog.Edge(target.Edge)}
	byteCount := 0
	for _, part := range delivery.Parts {
		if !part.IsReference {
			continue
		}
		// The bound is for a malformed delivery: a valid one ends with the message that reaches deliveryBytes.
		if message, found := resolver.resolvePart(part); found && byteCount < deliveryBytes && len(message.Payload) <= steplog.LargePayloadBytes {
			part.IsReference, part.Key, part.Payload, part.Metadata = false, []byte(message.Key), message.Payload, message.Metadata
			byteCount += message.Size()
		}
	}
	delivery.Forwarding = &proxypb.Forwarding{}
	p.env.Network.SendOnFlow(target.Subscriber, platform.ServiceDelivery, platform.ClassData, p.config.Control.State().GetFlow(task), envelope)
}
