package sim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/congestion"
	"furrow.example/furrow/internal/platform"
)

// Packet is a message on its way.
type Packet struct {
	From    ident.Member
	To      string
	Service platform.Service
	Class   platform.Class
	Payload []byte
}

// Traffic summarizes the messages that have been sent.
type Traffic struct {
	MessageCount int64
	ByteCount    int64
	// WireByteCount counts the packets of the transport model, with their headers, copies and retransmissions.
	WireByteCount int64
	// Digest covers the time, receiver and size of every message. Two runs of one seed have the same digest.
	Digest uint64
}

// Traffic returns the totals since the start of the world.
func (w *World) Traffic() Traffic { return w.traffic }

// network implements platform.Network for one process.
type network struct {
	world              *World
	process            *process
	processor          processor
	handlers           map[platform.Service]func(ident.Member, []byte)
	reconnectListeners []func(string)
	peers              map[string]*peer
	timeScale          timescale.Scale
	// Without Link.HasTransport, dataEndTime and bulkEndTime are when the queued messages of each class will have been sent.
	dataEndTime, bulkEndTime time.Duration
	// idealSentBytes counts what has been passed to an ideal link, including what still waits for its bandwidth.
	idealSentBytes, receivedBytes int64

	scheduler
	bulkThrottleEndTime time.Duration
	// typicalRTT is recomputed at typicalRTTExpiry.
	typicalRTT, typicalRTTExpiry time.Duration
}

// peer is what a sender tracks per receiver.
type peer struct {
	world   *World
	network *network
	path    path
	lanes   [classCount]lane
	flight
	dialer
	hasDropped bool
	isRevoked  bool
	// isSilent means that something has awaited an acknowledgement since silenceStart.
	isSilent     bool
	silenceStart time.Duration
	// inFlight holds the ordered messages of each class. A message waits for those before it.
	inFlight [classCount][]*transmission
	// partArrivalTimes holds the time of the last recordProgress of each class, or 0.
	partArrivalTimes [classCount]time.Duration
}

type transmission struct {
	packet                  Packet
	departureTime, deadline time.Duration
	// missingBytes is the part of a message in the transport model that has not arrived.
	missingBytes int
	// isExpress means that each packet is sent twice, if the budget allows.
	isExpress bool
	isStarted bool
	isOrdered bool
	isSettled bool
	isLost    bool
}

func newNetwork(owner *process) *network {
	return &network{
		world:     owner.host.world,
		process:   owner,
		processor: processor{process: owner},
		scheduler: scheduler{uplink: congestion.NewUplink(controllerTimeOrigin)},
		handlers:  map[platform.Service]func(ident.Member, []byte){},
		peers:     map[string]*peer{},
	}
}

func (n *network) getPeer(name string) *peer {
	found := n.peers[name]
	if found == nil {
		found = &peer{world: n.world, network: n, path: path{from: n.process.host, to: &Host{Name: name, world: n.world}}}
		found.window = n.uplink.NewPath(controllerTimeOrigin)
		n.peers[name] = found
	}
	if found.path.to.process == nil { // The host may be added after the first message to it.
		found.path.to = cmp.Or(n.world.hosts[name], found.path.to)
	}
	return found
}

func (n *network) Send(to string, service platform.Service, class platform.Class, message platform.Message) {
	world := n.world
	packet := Packet{From: n.process.env.Self, To: to, Service: service, Class: class, Payload: platform.Encode(message)}
	size := len(packet.Payload)
	if size > platform.MaxMessageBytes || class == platform.ClassHeartbeat && size > platform.MaxHeartbeatBytes {
		panic(fmt.Sprintf("send: message of %d bytes exceeds the limit of class %d", size, class))
	}
	if n.process.hasEnded || n.getPeer(to).isRevoked {
		return
	}
	if world.Intercept != nil && !world.Intercept(packet) {
		if class != platform.ClassHeartbeat {
			n.getPeer(to).startSilence() // A lost message has no acknowledgement.
		}
		return
	}
	if to == packet.From.Name {
		n.process.AfterFunc(0, func() { n.receivePacket(packet) })
		return
	}
	n.processor.chargeMessage(size)
	world.traffic.MessageCount++
	world.traffic.ByteCount += int64(size)
	world.traffic.Digest = world.traffic.Digest*31 + xxhash.Sum64String(to) + uint64(world.now) + uint64(size)

	switch isLate := world.DrawChance(world.Link.Reordering); {
	case isLate || !world.Link.HasTransport:
		n.startTransmission(packet, isLate)
	case class == platform.ClassHeartbeat:
		n.getPeer(to).sendHeartbeat(packet)
	default:
		n.getPeer(to).enqueueMessage(packet)
	}
	if world.DrawChance(world.Link.Duplication) {
		n.startTransmission(packet, true)
	}
}

// settleTransmission ends a transmission, and delivers every message that no longer waits for an earlier one.
func (n *network) settleTransmission(sent *transmission) {
	sent.isSettled = true
	if !sent.isOrdered {
		n.deliverTransmission(sent)
		return
	}
	queue := &n.getPeer(sent.packet.To).inFlight[sent.packet.Class]
	for len(*queue) > 0 && (*queue)[0].isSettled {
		next := (*queue)[0]
		*queue = (*queue)[1:]
		n.deliverTransmission(next)
	}
}

func (n *network) deliverTransmission(sent *transmission) {
	switch receiver := n.world.hosts[sent.packet.To]; {
	case sent.isLost:
	case receiver != nil && receiver.IsRunning():
		target := receiver.process.network
		target.processor.queueMessage(sent.packet.Class, len(sent.packet.Payload), func() { target.receivePacket(sent.packet) })
	case sent.packet.Class != platform.ClassHeartbeat:
		n.getPeer(sent.packet.To).hasDropped = true
	}
}

func (n *network) receivePacket(packet Packet) {
	sender := n.getPeer(packet.From.Name)
	if sender.isRevoked {
		return
	}
	n.receivedBytes += int64(len(packet.Payload))
	if sender.hasDropped && !sender.hasAlmostFullLane() && n.world.CanReach(packet.To, packet.From.Name) {
		sender.hasDropped = false
		sender.endSilence()
		for _, listener := range n.reconnectListeners {
			listener(packet.From.Name)
		}
	}
	if handler := n.handlers[packet.Service]; handler != nil {
		handler(packet.From, packet.Payload)
	}
}

func (n *network) SendToAddress(address string, service platform.Service, message platform.Message) {
	n.Send(address, service, platform.ClassUrgent, message)
}

func (n *network) Handle(service platform.Service, handler func(ident.Member, []byte)) {
	n.handlers[service] = handler
}

func (n *network) OnReconnect(listener func(string)) {
	n.reconnectListeners = append(n.reconnectListeners, listener)
}

func (n *network) Revoke(name string) { n.getPeer(name).isRevoked = true }

func (n *network) TimeScale() timescale.Scale { return n.timeScale }

func (n *network) SetTimeScale(scale timescale.Scale) { n.timeScale = scale }

func (n *network) QueueDelay() time.Duration { return n.processor.urgentDelay }

func (n *network) InboxDelay() time.Duration {
	if len(n.processor.regular) == 0 {
		return 0
	}
	return n.world.now - n.processor.regular[0].arrivalTime
}

func (n *network) CountTransferredBytes() (sent, received int64) {
	waitingBytes := max(0, n.bulkEndTime-n.world.now).Seconds() * float64(n.process.host.getBytesPerSecond())
	return n.uplink.CountAckedBytes() + n.idealSentBytes - int64(waitingBytes), n.receivedBytes
}

func (n *network) RoundTripTime(name string) time.Duration {
	if found := n.peers[name]; found != nil {
		return found.estimateRTT()
	}
	return n.estimateTypicalRTT()
}

func (n *network) IsCongested(name string) bool {
	return n.world.DrawChance(n.world.CongestionChance) || n.getPeer(name).hasDataBacklog()
}

func (n *network) QueuedBytes(name string) int {
	if n.world.Link.HasTransport {
		return n.getPeer(name).countUnsentBytes()
	}
	return n.getPeer(name).countBytesBeforeDeparture()
}

func (n *network) ThrottleInboundBulk(duration time.Duration) {
	n.bulkThrottleEndTime = n.world.now + duration
}

// Simulated hosts have no addresses.

func (*network) Forget(string)          {}
func (*network) SetAddress(_, _ string) {}
