package sim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/transport"
	"furrow.example/furrow/internal/platform"
)

// Packet is a message on its way.
type Packet struct {
	From    ident.Member
	To      string
	Service platform.Service
	Class   platform.Class
	Flow    ident.Flow
	Payload []byte
}

// Traffic summarizes the messages that have been sent.
type Traffic struct {
	MessageCount int64
	ByteCount    int64
	// WireByteCount counts the packets of Link.HasTransport, with their headers, copies and retransmissions.
	WireByteCount int64
	// Digest covers the time, receiver and size of every message. Two runs of one seed have the same digest.
	Digest uint64
}

// Traffic returns the totals since the start of the world.
func (w *World) Traffic() Traffic { return w.traffic }

// carrier is what the ideal link and the transport have in common.
type carrier interface {
	EnsureSession(name string)
	ScheduleHandshake(name string)
	HasSession(name string) bool
	RoundTripTime(name string) time.Duration
	QueueDelay() time.Duration
	InboxDelay() time.Duration
	CountTransferredBytes() (sent, received int64)
	CountSilentPeers(minSilence, maxSilence time.Duration) int
	MeasureUplink() platform.Uplink
	MeasureDelivery(name string) platform.Delivery
	MeasureProgress(name string, class platform.Class) platform.Progress
	QueuedBytes(name string) int
	IsCongested(name string, flow ident.Flow) bool
	ThrottleInboundBulk(duration time.Duration)
}

// network implements platform.Network for one process. It records the messages, and passes them to the carrier that
// World.Link selects at that moment.
type network struct {
	world              *World
	process            *process
	handlers           map[platform.Service]func(ident.Member, []byte)
	reconnectListeners []func(string)
	peers              map[string]*peer
	timeScale          timescale.Scale
	ideal              *idealLink
	// transport and socket are nil until Link.HasTransport needs them.
	transport *transport.Transport
	socket    *socket
}

// peer is what a sender tracks per receiver.
type peer struct {
	path path
	idealPeer
	isRevoked bool
	// hasAddress means that the transport knows the peer's address.
	hasAddress bool
	// lastArrivalTime keeps jitter from reordering the packets of the transport.
	lastArrivalTime time.Duration
}

func newNetwork(owner *process) *network {
	n := &network{world: owner.host.world, process: owner, handlers: map[platform.Service]func(ident.Member, []byte){}, peers: map[string]*peer{}}
	n.ideal = newIdealLink(n)
	return n
}

func (n *network) getPeer(name string) *peer {
	found := n.peers[name]
	if found == nil {
		found = &peer{path: path{from: n.process.host, to: &Host{Name: name, world: n.world}}}
		n.peers[name] = found
	}
	if found.path.to.process == nil { // The host may be added after the first message to it.
		found.path.to = cmp.Or(n.world.hosts[name], found.path.to)
	}
	return found
}

func (n *network) getCarrier() carrier {
	if n.world.Link.HasTransport {
		return n.getTransport()
	}
	return n.ideal
}

// prepareCarrier is getCarrier for a call that may dial the named host. A simulated host needs no SetAddress.
func (n *network) prepareCarrier(name string) carrier {
	if p := n.getPeer(name); n.world.Link.HasTransport && !p.hasAddress {
		p.hasAddress = true
		n.SetAddress(name, name)
	}
	return n.getCarrier()
}

func (n *network) Send(to string, service platform.Service, class platform.Class, message platform.Message) {
	n.SendOnFlow(to, service, class, ident.Flow{}, message)
}

func (n *network) SendOnFlow(to string, service platform.Service, class platform.Class, flow ident.Flow, message platform.Message) {
	world := n.world
	packet := Packet{From: n.process.env.Self, To: to, Service: service, Class: class, Flow: flow, Payload: platform.Encode(message)}
	size := len(packet.Payload)
	if size > platform.MaxMessageBytes || class == platform.ClassHeartbeat && size > platform.MaxHeartbeatBytes {
		panic(fmt.Sprintf("send: message of %d bytes exceeds the limit of class %d", size, class))
	}
	if n.process.hasEnded || n.getPeer(to).isRevoked {
		return
	}
	if world.Intercept != nil && !world.Intercept(packet) {
		if class != platform.ClassHeartbeat {
			n.getPeer(to).startSilence(world.now) // A lost message has no acknowledgement.
		}
		return
	}
	if to == packet.From.Name {
		n.process.AfterFunc(0, func() { n.ideal.receiveMessage(packet.From, service, packet.Payload) })
		return
	}
	n.process.processor.chargeMessage(size)
	world.traffic.MessageCount++
	world.traffic.ByteCount += int64(size)
	world.traffic.Digest = world.traffic.Digest*31 + xxhash.Sum64String(to) + uint64(world.now) + uint64(size)

	if isLate := world.DrawChance(world.Link.Reordering); isLate || !world.Link.HasTransport {
		n.ideal.startTransmission(packet, isLate)
	} else {
		n.prepareCarrier(to)
		n.transport.SendEncoded(to, service, class, flow, packet.Payload)
	}
	if world.DrawChance(world.Link.Duplication) {
		n.ideal.startTransmission(packet, true)
	}
}

func (n *network) SendToAddress(address string, service platform.Service, message platform.Message) {
	n.Send(address, service, platform.ClassUrgent, message)
}

func (n *network) Handle(service platform.Service, handler func(ident.Member, []byte)) {
	n.handlers[service] = handler
}

func (n *network) handleMessage(from ident.Member, service platform.Service, payload []byte) {
	if handler := n.handlers[service]; handler != nil && !n.process.hasEnded {
		handler(from, payload)
	}
}

func (n *network) OnReconnect(listener func(string)) {
	n.reconnectListeners = append(n.reconnectListeners, listener)
}

func (n *network) reportReconnect(name string) {
	for _, listener := range n.reconnectListeners {
		listener(name)
	}
}

// SetAddress ignores the address, because each host has a fixed one.
func (n *network) SetAddress(name, _ string) {
	if n.world.Link.HasTransport {
		n.getTransport().SetAddress(name, n.world.addresses.getEntry(name).text)
	}
}

func (*network) Forget(string) {}

func (n *network) Revoke(name string) {
	if n.getPeer(name).isRevoked = true; n.transport != nil {
		n.transport.Revoke(name)
	}
}

func (n *network) TimeScale() timescale.Scale { return n.timeScale }

func (n *network) SetSharedChannel(isShared bool) {
	if n.transport != nil {
		n.transport.SetSharedChannel(isShared)
	}
}

func (n *network) MeasureChannelDelay() time.Duration {
	if n.transport == nil {
		return 0
	}
	return n.transport.MeasureChannelDelay()
}

func (n *network) SetTimeScale(scale timescale.Scale) {
	if n.timeScale = scale; n.transport != nil {
		n.transport.SetTimeScale(scale)
	}
}

func (n *network) IsCongested(name string, flow ident.Flow) bool {
	return n.world.DrawChance(n.world.CongestionChance) || n.getCarrier().IsCongested(name, flow)
}

func (n *network) EnsureSession(name string)               { n.prepareCarrier(name).EnsureSession(name) }
func (n *network) ScheduleHandshake(name string)           { n.prepareCarrier(name).ScheduleHandshake(name) }
func (n *network) HasSession(name string) bool             { return n.getCarrier().HasSession(name) }
func (n *network) RoundTripTime(name string) time.Duration { return n.getCarrier().RoundTripTime(name) }
func (n *network) QueueDelay() time.Duration               { return n.getCarrier().QueueDelay() }
func (n *network) InboxDelay() time.Duration               { return n.getCarrier().InboxDelay() }
func (n *network) CountTransferredBytes() (sent, received int64) {
	return n.getCarrier().CountTransferredBytes()
}

func (n *network) MeasureUplink() platform.Uplink {
	uplink := n.getCarrier().MeasureUplink()
	if n.world.ReportsSaturation {
		uplink.Outbound.IsSaturated, uplink.Inbound.IsSaturated = true, true
	}
	return uplink
}

func (n *network) MeasureDelivery(name string) platform.Delivery {
	return n.getCarrier().MeasureDelivery(name)
}
func (n *network) QueuedBytes(name string) int { return n.getCarrier().QueuedBytes(name) }
func (n *network) ThrottleInboundBulk(duration time.Duration) {
	n.getCarrier().ThrottleInboundBulk(duration)
}

func (n *network) CountSilentPeers(minSilence, maxSilence time.Duration) int {
	return n.getCarrier().CountSilentPeers(minSilence, maxSilence)
}

func (n *network) MeasureProgress(name string, class platform.Class) platform.Progress {
	return n.getCarrier().MeasureProgress(name, class)
}
