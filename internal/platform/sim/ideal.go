package sim

import (
	"time"

	"furrow.example/furrow/internal/platform"
)

// lateDelayFactor is the largest extra delay of a duplicated or reordered message, in multiples of Link.Delay.
const lateDelayFactor = 30

// startTransmission sends packet as a whole, without the model of the transport.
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
	n.idealSentBytes += int64(len(packet.Payload))
	queueDelay := n.reserveBandwidth(packet)
	sent.departureTime = world.now + queueDelay
	n.attemptTransmission(sent, extraDelay+queueDelay)
}

// reserveBandwidth returns the time until packet has left the sender.
func (n *network) reserveBandwidth(packet Packet) time.Duration {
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
func (n *network) attemptTransmission(sent *transmission, extraDelay time.Duration) {
	world, link := n.world, n.getPeer(sent.packet.To).path
	isReachable := link.isOpen() && !n.process.hasEnded
	switch {
	case sent.packet.Class == platform.ClassHeartbeat:
	case isReachable && link.reverse().isOpen() && link.to.IsRunning() && !link.to.IsPaused():
		n.getPeer(sent.packet.To).endSilence()
	default:
		n.getPeer(sent.packet.To).startSilence()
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

func (p *peer) countBytesBeforeDeparture() (byteCount int) {
	for _, queue := range p.inFlight {
		for _, sent := range queue {
			if sent.departureTime > p.world.now {
				byteCount += len(sent.packet.Payload)
			}
		}
	}
	return byteCount
}
