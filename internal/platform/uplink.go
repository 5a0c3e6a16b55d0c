package platform

import "time"

// usualUplinkBacklog is the longest Uplink.Backlog of a burst that a link with spare capacity absorbs.
const usualUplinkBacklog = 200 * time.Millisecond

// Uplink describes what this node can send to all peers together.
type Uplink struct {
	// BytesPerSecond is the estimated capacity. It is positive: a link that has never limited the node is assumed to be fast.
	BytesPerSecond int64
	// MaxBytesPerSecond is at least BytesPerSecond, and is not lowered by a long round trip alone. Whatever limits the
	// node's own traffic is sized by it, because BytesPerSecond only grows with that traffic.
	MaxBytesPerSecond int64
	// Backlog is how long the link needs for the unsent ClassUrgent and ClassData messages to peers that acknowledge.
	// It omits those of bulk pipelines, which delay no others.
	Backlog time.Duration
	// Outbound and Inbound follow the queues of the radio itself, which Backlog does not include.
	Outbound, Inbound LinkLoad
}

// LinkLoad describes one direction of the node's own link. On a mesh, that includes its cell.
type LinkLoad struct {
	// IsFull means that a queue has stood in the last second, as it does when about 85% of the link are used.
	IsFull bool
	// IsSaturated is set when the link has been full for seconds, until it has been below about 70% for as long.
	IsSaturated bool
}

// IsBehind reports whether the node offers more than its link carries. Delays are then no evidence against a peer.
func (u Uplink) IsBehind() bool { return u.Backlog > usualUplinkBacklog }

// ComputeSendTime returns how long the link needs for byteCount bytes.
func (u Uplink) ComputeSendTime(byteCount int64) time.Duration {
	return time.Duration(float64(byteCount) / float64(u.BytesPerSecond) * float64(time.Second))
}

// Delivery describes the messages to one peer that the network still holds. It retransmits them until they are
// acknowledged, or until it drops them and calls the OnReconnect listeners later. So a protocol need not repeat them.
type Delivery struct {
	// Silence is how long the peer has acknowledged nothing although something awaited its acknowledgement, or 0 if
	// nothing does. It includes the round trip, and keeps growing after the messages have been dropped.
	Silence time.Duration
	// HeldBytes is the size of the messages that the peer has yet to acknowledge, sent or not, indexed by Class.
	HeldBytes [ClassBulk + 1]int
}

// IsHolding reports whether a message of class has yet to be acknowledged.
func (d Delivery) IsHolding(class Class) bool { return d.HeldBytes[class] > 0 }

// IsRepetitionRedundant reports whether the network may still hold an urgent request to the named node that was first sent
// age ago, so that a copy would only queue behind it. The held bytes may be those of other messages. So after the failure
// timeout, a request to a peer that acknowledges is repeated anyway, unless the node's own link is behind.
func IsRepetitionRedundant(network Network, name string, age time.Duration) bool {
	delivery := network.MeasureDelivery(name)
	return delivery.IsHolding(ClassUrgent) && (age < network.TimeScale().FailureTimeout() ||
		delivery.Silence > 2*network.RoundTripTime(name) || network.MeasureUplink().IsBehind())
}
