package sim

import (
	"cmp"
	"time"

	"furrow.example/furrow/internal/platform"
)

// unlimitedBytesPerSecond is the capacity that an ideal link without Link.BytesPerSecond reports.
const unlimitedBytesPerSecond = 20e6 / 8

func (n *network) MeasureUplink() platform.Uplink {
	if !n.world.Link.HasTransport {
		rate := cmp.Or(n.process.host.getBytesPerSecond(), unlimitedBytesPerSecond)
		return platform.Uplink{BytesPerSecond: rate, MaxBytesPerSecond: rate, Backlog: max(n.process.host.ReportedBacklog, n.dataEndTime-n.world.now)}
	}
	now, roundTripTime, unsentBytes := n.world.getControllerTime(), n.estimateTypicalRTT(), 0
	uplink := platform.Uplink{BytesPerSecond: n.uplink.EstimateRate(now, roundTripTime), MaxBytesPerSecond: n.uplink.EstimateRateBound(now, roundTripTime)}
	for _, class := range []platform.Class{platform.ClassUrgent, platform.ClassData} {
		for _, p := range n.waitingPeers[class] {
			if !p.window.IsStalled() && !p.isPaused && p.hasSession() {
				unsentBytes += p.window.AttributeToUplink(p.lanes[class].unsentBytes)
			}
		}
	}
	uplink.Backlog = uplink.ComputeSendTime(int64(unsentBytes))
	return uplink
}

func (n *network) MeasureDelivery(name string) (delivery platform.Delivery) {
	p := n.peers[name]
	if p == nil {
		return delivery
	}
	for class, queue := range p.inFlight {
		delivery.HeldBytes[class] = p.lanes[class].queuedBytes
		if n.world.Link.HasTransport {
			continue
		}
		for _, sent := range queue {
			delivery.HeldBytes[class] += max(1, len(sent.packet.Payload))
		}
	}
	if p.isSilent {
		delivery.Silence = n.world.now - p.silenceStart
	}
	return delivery
}

// startSilence records that something awaits the peer's acknowledgement.
func (p *peer) startSilence() {
	if !p.isSilent {
		p.isSilent, p.silenceStart = true, p.world.now
	}
}

// endSilence records an acknowledgement.
func (p *peer) endSilence() {
	p.isSilent, p.silenceStart = !p.isIdle(), p.world.now
}

func (n *network) CountSilentPeers(minSilence, maxSilence time.Duration) (count int) {
	for _, p := range n.peers {
		if silence := n.world.now - p.silenceStart; p.isSilent && silence >= minSilence && silence < maxSilence {
			count++
		}
	}
	return count
}
