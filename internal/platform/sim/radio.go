package sim

import (
	"cmp"
	"time"

	"furrow.example/furrow/internal/network/pathmtu"
)

// maxRadioQueueDelay bounds the queue in each direction of a host's link.
const maxRadioQueueDelay = 100 * time.Millisecond

// HostLink degrades the link of one host. A path has the largest Delay, Jitter and Loss of World.Link and its two ends.
type HostLink struct {
	Delay, Jitter time.Duration
	Loss          float64
	// BytesPerSecond, if not zero, replaces that of World.Link.
	BytesPerSecond int64
}

// radio is the tail-drop queues of one host, which know no priorities.
type radio struct {
	// uplinkEndTime and downlinkEndTime are when each queue will be empty.
	uplinkEndTime, downlinkEndTime time.Duration
	fadeEndTime                    time.Duration
	// The last channel access in a mesh was for accessReceiver, at accessTime.
	accessReceiver *Host
	accessTime     time.Duration
}

// Fade loses all packets to and from the host for duration. It is independent of Isolate.
func (h *Host) Fade(duration time.Duration) { h.radio.fadeEndTime = h.world.now + duration }

func (h *Host) getBytesPerSecond() int64 {
	return cmp.Or(h.Link.BytesPerSecond, h.world.Link.BytesPerSecond)
}

func (h *Host) computeAirtime(byteCount int) time.Duration {
	if rate := h.getBytesPerSecond(); rate > 0 {
		return time.Duration(byteCount) * time.Second / time.Duration(rate)
	}
	return 0
}

// path is one direction between two hosts.
type path struct{ from, to *Host }

func (p path) reverse() path { return path{from: p.to, to: p.from} }

func (p path) isOpen() bool {
	world := p.from.world
	return world.now >= max(p.from.radio.fadeEndTime, p.to.radio.fadeEndTime) && world.CanReach(p.from.Name, p.to.Name) && p.hasOpenRoute()
}

func (p path) getDelay() time.Duration {
	return max(p.from.world.Link.Delay, p.from.Link.Delay, p.to.Link.Delay, p.findRoute().Delay)
}

func (p path) getJitter() time.Duration {
	return max(p.from.world.Link.Jitter, p.from.Link.Jitter, p.to.Link.Jitter, p.findRoute().Jitter)
}

func (p path) getIdleRoundTripTime() time.Duration {
	return max(time.Millisecond, 2*p.getDelay()+p.getJitter())
}

func (p path) drawDelay() time.Duration {
	return p.getDelay() + p.from.world.DrawDuration(p.getJitter())
}

func (p path) drawLoss() bool {
	return p.from.world.DrawChance(max(p.from.world.Link.Loss, p.from.Link.Loss, p.to.Link.Loss, p.findRoute().Loss))
}

// transmitPacket passes one packet through the sender's uplink and the receiver's downlink. It enters both queues at
// once, which saves an event, and is delayed by the longer one and by those of a mesh.
func (p path) transmitPacket(payloadBytes int) (queueDelay time.Duration, isLost bool) {
	world, size := p.from.world, payloadBytes+pathmtu.IPv4HeaderBytes
	world.traffic.WireByteCount += int64(size)
	enqueue := func(endTime *time.Duration, airtime time.Duration) (hasCapacity bool) {
		if hasCapacity = *endTime-world.now <= maxRadioQueueDelay; hasCapacity {
			*endTime = max(*endTime, world.now) + airtime
		}
		queueDelay = max(queueDelay, *endTime-world.now)
		return hasCapacity
	}
	if !enqueue(&p.from.radio.uplinkEndTime, p.from.computeAirtime(size)) {
		return queueDelay, true
	}
	p.from.UplinkBytes += int64(size)
	meshDelay, hasArrived := p.transmitOverMesh(size)
	isLost = !hasArrived || !p.isOpen() || p.drawLoss() || !enqueue(&p.to.radio.downlinkEndTime, p.to.computeAirtime(size))
	if !isLost {
		p.to.DownlinkBytes += int64(size)
	}
	return queueDelay + meshDelay, isLost
}
