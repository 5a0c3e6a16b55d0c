package sim

import (
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/inbox"
	"furrow.example/furrow/internal/platform"
)

// lateDelayFactor is the largest extra delay of a duplicated or reordered message, in multiples of Link.Delay.
const lateDelayFactor = 30

// idealLink carries the messages of one process as a whole, without packets, windows or sessions.
type idealLink struct {
	network *network
	world   *World
	process *process
	// inbox holds the messages of a host with a MessageTime.
	inbox *inbox.Inbox
	// dataEndTime and bulkEndTime are when the queued messages of each class will have been sent.
	dataEndTime, bulkEndTime time.Duration
	// sentBytes includes what still waits for the bandwidth.
	sentBytes, receivedBytes int64
}

// idealPeer is the state of an idealLink for one receiver.
type idealPeer struct {
	hasDropped bool
	// isSilent means that something has awaited an acknowledgement since silenceStart.
	isSilent     bool
	silenceStart time.Duration
	// inFlight holds the ordered messages of each class. A message waits for those before it.
	inFlight [platform.ClassBulk + 1][]*transmission
}

// startSilence records that something awaits the peer's acknowledgement.
func (p *idealPeer) startSilence(now time.Duration) {
	if !p.isSilent {
		p.isSilent, p.silenceStart = true, now
	}
}

type transmission struct {
	packet                       Packet
	departureTime, deadline      time.Duration
	isOrdered, isSettled, isLost bool
}

func newIdealLink(owner *network) *idealLink {
	n := &idealLink{network: owner, world: owner.world, process: owner.process}
	n.inbox = inbox.New(n.process, func(message inbox.Message) {
		n.process.processor.chargeMessage(len(message.Payload))
		n.receiveMessage(message.From, message.Service, message.Payload)
	})
	return n
}

func (n *idealLink) getPeer(name string) *peer { return n.network.getPeer(name) }

func (n *idealLink) startTransmission(packet Packet, isLate bool) {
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
	n.sentBytes += int64(len(packet.Payload))
	queueDelay := n.reserveBandwidth(packet)
	sent.departureTime = world.now + queueDelay
	n.attemptTransmission(sent, extraDelay+queueDelay)
}

// reserveBandwidth returns the time until packet has left the sender.
func (n *idealLink) reserveBandwidth(packet Packet) time.Duration {
	now, rate := n.world.now, n.process.host.getBytesPerSecond()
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
func (n *idealLink) attemptTransmission(sent *transmission, extraDelay time.Duration) {
	world, link := n.world, n.getPeer(sent.packet.To).path
	isReachable := link.isOpen() && !n.process.hasEnded
	switch {
	case sent.packet.Class == platform.ClassHeartbeat:
	case isReachable && link.reverse().isOpen() && link.to.IsRunning() && !link.to.IsPaused():
		n.getPeer(sent.packet.To).isSilent = false
	default:
		n.getPeer(sent.packet.To).startSilence(world.now)
	}
	sent.isLost = !isReachable || link.drawLoss()
	if sent.isLost && world.now < sent.deadline && !n.process.hasEnded {
		world.After(link.getIdleRoundTripTime(), func() { n.attemptTransmission(sent, 0) })
		return
	}
	if !isReachable && sent.packet.Class != platform.ClassHeartbeat {
		n.getPeer(sent.packet.To).hasDropped = true
	}
	world.After(link.drawDelay()+extraDelay, func() { n.settleTransmission(sent) })
}

// settleTransmission ends a transmission, and delivers every message that no longer waits for an earlier one.
func (n *idealLink) settleTransmission(sent *transmission) {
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

func (n *idealLink) deliverTransmission(sent *transmission) {
	switch receiver := n.world.hosts[sent.packet.To]; {
	case sent.isLost:
	case receiver != nil && receiver.IsRunning():
		receiver.process.network.ideal.queueMessage(&sent.packet)
	case sent.packet.Class != platform.ClassHeartbeat:
		n.getPeer(sent.packet.To).hasDropped = true
	}
}

func (n *idealLink) queueMessage(packet *Packet) {
	if n.hasFreeMessages() {
		n.process.dispatchEvent(func() { n.receiveMessage(packet.From, packet.Service, packet.Payload) })
	} else {
		n.inbox.Push(inbox.Message{From: packet.From, Service: packet.Service, Payload: packet.Payload}, packet.Class)
	}
}

// hasFreeMessages reports whether a message takes no CPU time, and has none to wait for.
func (n *idealLink) hasFreeMessages() bool {
	return n.process.host.MessageTime == 0 && n.inbox.IsEmpty()
}

func (n *idealLink) receiveMessage(from ident.Member, service platform.Service, payload []byte) {
	sender := n.getPeer(from.Name)
	if sender.isRevoked {
		return
	}
	n.receivedBytes += int64(len(payload))
	if sender.hasDropped && n.world.CanReach(n.process.host.Name, from.Name) {
		sender.hasDropped, sender.isSilent = false, false
		n.network.reportReconnect(from.Name)
	}
	n.network.handleMessage(from, service, payload)
}
