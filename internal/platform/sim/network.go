package sim

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
)

// lateDelayFactor is the largest extra delay of a duplicated or reordered message, in multiples of Link.Delay.
const lateDelayFactor = 30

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
	// dataEndTime and bulkEndTime are when the queued messages of each class will have been sent.
	dataEndTime, bulkEndTime time.Duration
}

// peer is what a sender tracks per receiver.
type peer struct {
	hasDropped bool
	isRevoked  bool
	// inFlight holds the ordered messages of each class. A message waits for those before it.
	inFlight [platform.ClassBulk + 1][]*transmission
}

type transmission struct {
	packet                  Packet
	departureTime, deadline time.Duration
	isOrdered               bool
	isSettled               bool
	isLost                  bool
}

func newNetwork(owner *process) *network {
	return &network{
		world:     owner.host.world,
		process:   owner,
		processor: processor{process: owner},
		handlers:  map[platform.Service]func(ident.Member, []byte){},
		peers:     map[string]*peer{},
	}
}

func (n *network) getPeer(name string) *peer {
	found := n.peers[name]
	if found == nil {
		found = &peer{}
		n.peers[name] = found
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
	if n.process.hasEnded || n.getPeer(to).isRevoked || world.Intercept != nil && !world.Intercept(packet) {
		return
	}
	if to == packet.From.Name {
		n.process.AfterFunc(0, func() { n.receivePacket(packet) })
		return
	}
	n.processor.chargeMessage()
	world.traffic.MessageCount++
	world.traffic.ByteCount += int64(size)
	world.traffic.Digest = world.traffic.Digest*31 + xxhash.Sum64String(to) + uint64(world.now) + uint64(size)

	n.startTransmission(packet, world.DrawChance(world.Link.Reordering))
	if world.DrawChance(world.Link.Duplication) {
		n.startTransmission(packet, true)
	}
}

func (n *network) startTransmission(packet Packet, isLate bool) {
	world := n.world
	sent := &transmission{packet: packet}
	if packet.Class != platform.ClassHeartbeat {
		sent.deadline = world.now + world.Link.RetransmitFor
		sent.isOrdered = !isLate
	}
	if sent.isOrdered {
		queue := &n.getPeer(packet.To).inFlight[packet.Class]
		*queue = append(*queue, sent)
	}
	var extraDelay time.Duration
	if isLate {
		extraDelay = world.DrawDuration(lateDelayFactor * world.Link.Delay)
	}
	queueDelay := n.reserveBandwidth(packet)
	sent.departureTime = world.now + queueDelay
	n.attemptTransmission(sent, extraDelay+queueDelay)
}

// reserveBandwidth returns the time until packet has left the sender.
func (n *network) reserveBandwidth(packet Packet) time.Duration {
	now, rate := n.world.now, n.world.Link.BytesPerSecond
	if rate == 0 || packet.Class < platform.ClassData {
		return 0
	}
	duration := time.Duration(len(packet.Payload)) * time.Second / time.Duration(rate)
	n.bulkEndTime = max(now, n.bulkEndTime) + duration
	if packet.Class == platform.ClassBulk {
		return n.bulkEndTime - now
	}
	n.dataEndTime = max(now, n.dataEndTime) + duration
	return n.dataEndTime - now
}

// attemptTransmission makes one attempt. A link that is cut afterwards does not stop a message that is already on its way.
func (n *network) attemptTransmission(sent *transmission, extraDelay time.Duration) {
	world, link := n.world, n.world.Link
	isReachable := world.CanReach(sent.packet.From.Name, sent.packet.To) && !n.process.hasEnded
	sent.isLost = !isReachable || world.DrawChance(link.Loss)
	if sent.isLost && world.now < sent.deadline && !n.process.hasEnded {
		world.After(n.RoundTripTime(""), func() { n.attemptTransmission(sent, 0) })
		return
	}
	if !isReachable && sent.packet.Class != platform.ClassHeartbeat {
		n.getPeer(sent.packet.To).hasDropped = true
	}
	world.After(link.Delay+world.DrawDuration(link.Jitter)+extraDelay, func() { n.settleTransmission(sent) })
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
		target.processor.queueMessage(sent.packet.Class, func() { target.receivePacket(sent.packet) })
	case sent.packet.Class != platform.ClassHeartbeat:
		n.getPeer(sent.packet.To).hasDropped = true
	}
}

func (n *network) receivePacket(packet Packet) {
	sender := n.getPeer(packet.From.Name)
	if sender.isRevoked {
		return
	}
	if sender.hasDropped && n.world.CanReach(packet.To, packet.From.Name) {
		sender.hasDropped = false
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

func (n *network) QueueDelay() time.Duration { return n.processor.urgentDelay }

func (n *network) RoundTripTime(string) time.Duration {
	return max(time.Millisecond, 2*n.world.Link.Delay+n.world.Link.Jitter)
}

func (n *network) IsCongested(string) bool { return n.world.DrawChance(n.world.CongestionChance) }

func (n *network) QueuedBytes(name string) (byteCount int) {
	for _, queue := range n.getPeer(name).inFlight {
		for _, sent := range queue {
			if sent.departureTime > n.world.now {
				byteCount += len(sent.packet.Payload)
			}
		}
	}
	return byteCount
}

// Simulated links have no addresses or handshakes.

func (*network) Forget(string)            {}
func (*network) SetAddress(_, _ string)   {}
func (*network) ScheduleHandshake(string) {}

// ThrottleInboundBulk has no effect, because simulated downlinks have no bandwidth limit.
func (*network) ThrottleInboundBulk(time.Duration) {}
func (*network) EnsureSession(string)              {}
func (*network) HasSession(string) bool            { return true }
