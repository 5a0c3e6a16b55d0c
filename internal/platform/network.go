package platform

import (
	"time"

	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/model/ident"
)

const (
	// MaxMessageBytes bounds the encoded size of a message: the largest user payload of protocol version 3, and its metadata.
	MaxMessageBytes = 17 << 20
	// MaxHeartbeatBytes bounds the encoded size of a ClassHeartbeat message.
	MaxHeartbeatBytes = 1000
)

// Service selects the handler of a message. The values are part of the wire format.
type Service uint8

// The services of a node.
const (
	ServiceDetector Service = iota + 1
	ServiceConsensus
	ServiceControl
	ServiceScheduler
	ServiceLog
	ServiceDelivery
	ServiceGateway
	ServiceQuery
	ServiceArtifact
	ServiceDiskMark
	ServiceRelay
	ServiceDegradation
	ServiceChunk
	ServiceSecret
	ServiceLocality
)

// ServiceNames has the name of each service in metrics and reports.
var ServiceNames = map[Service]string{
	ServiceDetector:    "detector",
	ServiceConsensus:   "consensus",
	ServiceControl:     "control",
	ServiceScheduler:   "scheduler",
	ServiceLog:         "log",
	ServiceDelivery:    "delivery",
	ServiceGateway:     "gateway",
	ServiceQuery:       "query",
	ServiceArtifact:    "artifact",
	ServiceDiskMark:    "disk_mark",
	ServiceRelay:       "relay",
	ServiceDegradation: "degradation",
	ServiceChunk:       "chunk",
	ServiceLocality:    "locality",
	ServiceSecret:      "secret",
}

// Class is the priority of a message. Lower values are sent first.
type Class uint8

const (
	// ClassHeartbeat is one datagram that is never retransmitted.
	ClassHeartbeat Class = iota
	// ClassUrgent is for consensus and failover. The transport spends extra bytes to shorten its worst latency.
	ClassUrgent
	// ClassData is for appends, deliveries and their acknowledgements.
	ClassData
	// ClassBulk is for repair, snapshots and artifacts.
	ClassBulk
)

// CongestionPollInterval is how often a waiting sender calls IsCongested. A congested path stays busy for longer.
const CongestionPollInterval = 20 * time.Millisecond

// HandshakeSpacing is the mean time between the handshakes at a node for which the whole cluster calls ScheduleHandshake.
// A handshake takes a 32-bit processor about half of it.
const HandshakeSpacing = 12 * time.Millisecond

// Message is a generated protobuf message.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// Network carries messages between the nodes of one cluster.
//
// For safety, assume that it loses, duplicates and reorders messages. For speed, assume what holds while a peer is
// reachable: lost packets are retransmitted, and ClassData or ClassBulk messages of up to 512 KiB to one peer
// and on one flow arrive in order.
type Network interface {
	// Send encodes message and queues it for the named node, which may be this node. It never blocks: it drops the
	// message if the peer's bounded queue is full.
	Send(to string, service Service, class Class, message Message)
	// SendOnFlow is Send for the payloads of a task, and for whatever must not overtake them. A message of ClassData or ClassBulk
	// then stays in order only with those of the same flow and class, and waits for no other flow of its priority for more than
	// a turn. flow must come from controlstate.State.GetFlow.
	SendOnFlow(to string, service Service, class Class, flow ident.Flow, message Message)
	// SendToAddress sends to whichever node of the cluster listens on address. A joining node knows no names yet.
	SendToAddress(address string, service Service, message Message)
	// Handle registers the handler of service. from is authenticated, and the handler may retain payload.
	Handle(service Service, handler func(from ident.Member, payload []byte))
	// OnReconnect adds a listener that runs when a peer is reachable again after messages to it were dropped.
	OnReconnect(listener func(name string))

	// SetAddress records where the named node listens. A node that has sent a message can be answered without it.
	SetAddress(name, address string)
	// Forget lets the network discard the address and sessions of the named node after minutes without traffic.
	Forget(name string)
	// Revoke discards the sessions of the named node, and refuses its handshakes.
	Revoke(name string)
	// ScheduleHandshake is EnsureSession after a random delay of up to a few seconds, for a node that the whole cluster
	// may contact at once.
	ScheduleHandshake(name string)
	// EnsureSession obtains session keys for the named node, or checks that it still holds them, so that a later
	// message needs no handshake. A session has no keepalive, and lasts until either node restarts.
	EnsureSession(name string)
	// HasSession reports whether a message to the named node needs no handshake.
	HasSession(name string) bool
	// TimeScale returns the scale from which the network and the state machines derive their intervals.
	TimeScale() timescale.Scale
	// SetTimeScale replaces that scale. Only the detector calls it.
	SetTimeScale(scale timescale.Scale)
	// SetSharedChannel states whether this node shares the airtime of a cell with others. Only package locality calls it.
	SetSharedChannel(isShared bool)
	// MeasureChannelDelay returns what the queues of shared cells now add to this node's round trips. It is 0 while they have
	// spare airtime, and on a flat network.
	MeasureChannelDelay() time.Duration
	// RoundTripTime returns the smoothed round-trip time to the named node. For "" or an unmeasured node it returns
	// the typical value over all peers.
	RoundTripTime(name string) time.Duration
	// QueueDelay returns how long received urgent messages have recently waited for the event loop.
	QueueDelay() time.Duration
	// InboxDelay returns how long the oldest received message of ClassData or ClassBulk has been waiting for the event
	// loop, or 0 if there is none.
	InboxDelay() time.Duration
	// CountTransferredBytes returns the running totals of the bytes that peers have acknowledged, and of the bytes that
	// the event loop has received.
	CountTransferredBytes() (sent, received int64)
	// MeasureUplink returns the capacity and the backlog of this node's own link.
	MeasureUplink() Uplink
	// MeasureDelivery returns what the network still holds for the named node, and how long that node has been silent.
	MeasureDelivery(name string) Delivery
	// QueuedBytes returns the size of the messages to the named node that have not been transmitted yet.
	QueuedBytes(name string) int
	// MeasureProgress describes the ordered messages of ClassData or ClassBulk to and from the named node, over all flows.
	MeasureProgress(name string, class Class) Progress
	// IsCongested reports whether flow has queued enough ClassData to use its share of the path to the named node. A queued
	// message cannot be withdrawn, so senders keep further payloads in their logs, and ask again after CongestionPollInterval.
	IsCongested(name string, flow ident.Flow) bool
	// ThrottleInboundBulk asks all peers to send this node ClassBulk at a minimal rate, from now until duration has passed.
	ThrottleInboundBulk(duration time.Duration)
}

// HandleMessages registers a handler for the decoded messages of service. Malformed messages are logged and dropped.
func HandleMessages[M any, P interface {
	*M
	UnmarshalVT(payload []byte) error
}](env Env, service Service, handler func(from ident.Member, message P)) {
	env.Network.Handle(service, func(from ident.Member, payload []byte) {
		message := P(new(M))
		if err := message.UnmarshalVT(payload); err != nil {
			env.Logger.Warn("malformed message", "service", service, "from", from, "error", err)
			return
		}
		handler(from, message)
	})
}

// Encode returns the encoding of message.
func Encode(message Message) []byte {
	buffer := make([]byte, message.SizeVT())
	if _, err := message.MarshalToSizedBufferVT(buffer); err != nil {
		panic(err) // Generated proto3 encoders have no failure case.
	}
	return buffer
}
