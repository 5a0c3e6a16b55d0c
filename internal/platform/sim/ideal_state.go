package sim

import (
	"cmp"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
)

// This file has the methods of carrier for an idealLink.

// unlimitedBytesPerSecond is the capacity that an ideal link without Link.BytesPerSecond reports.
const unlimitedBytesPerSecond = 20e6 / 8

func (*idealLink) EnsureSession(string)                {}
func (*idealLink) ScheduleHandshake(string)            {}
func (*idealLink) ThrottleInboundBulk(time.Duration)   {}
func (*idealLink) HasSession(string) bool              { return true }
func (*idealLink) IsCongested(string, ident.Flow) bool { return false }

func (n *idealLink) RoundTripTime(string) time.Duration {
	return path{from: n.process.host, to: n.process.host}.getIdleRoundTripTime()
}

func (n *idealLink) QueueDelay() time.Duration {
	if n.hasFreeMessages() {
		return 0
	}
	return n.inbox.GetUrgentDelay()
}

func (n *idealLink) InboxDelay() time.Duration { return n.inbox.MeasureRegularDelay() }

func (n *idealLink) CountTransferredBytes() (sent, received int64) {
	waitingBytes := max(0, n.bulkEndTime-n.world.now).Seconds() * float64(n.process.host.getBytesPerSecond())
	return n.sentBytes - int64(waitingBytes), n.receivedBytes
}

func (n *idealLink) QueuedBytes(name string) (byteCount int) {
	for _, queue := range n.getPeer(name).inFlight {
		for _, sent := range queue {
			if sent.departureTime > n.world.now {
				byteCount += len(sent.packet.Payload)
			}
		}
	}
	return byteCount
}

func (n *idealLink) MeasureUplink() platform.Uplink {
	rate := cmp.Or(n.process.host.getBytesPerSecond(), unlimitedBytesPerSecond)
	return platform.Uplink{BytesPerSecond: rate, MaxBytesPerSecond: rate, Backlog: max(n.process.host.ReportedBacklog, n.dataEndTime-n.world.now)}
}

func (n *idealLink) MeasureDelivery(name string) (delivery platform.Delivery) {
	p := n.network.peers[name]
	if p == nil {
		return delivery
	}
	for class, queue := range p.inFlight {
		for _, sent := range queue {
			delivery.HeldBytes[class] += max(1, len(sent.packet.Payload))
		}
	}
	if p.isSilent {
		delivery.Silence = n.world.now - p.silenceStart
	}
	return delivery
}

func (n *idealLink) CountSilentPeers(minSilence, maxSilence time.Duration) (count int) {
	for _, p := range n.network.peers {
		if silence := n.world.now - p.silenceStart; p.isSilent && silence >= minSilence && silence < maxSilence {
			count++
		}
	}
	return count
}

func (n *idealLink) MeasureProgress(name string, class platform.Class) platform.Progress {
	progress := platform.Progress{SendIdleTime: platform.MaxIdleTime, ReceiveIdleTime: platform.MaxIdleTime}
	if outgoing := n.network.peers[name]; outgoing != nil {
		progress.SendIdleTime, progress.IsSending = n.measureIdleTime(outgoing, class), outgoing.findOldestLargeMessage(class) != nil
	}
	if host := n.world.hosts[name]; host != nil && host.process != nil {
		if sender := host.process.network; sender.peers[n.process.host.Name] != nil {
			progress.ReceiveIdleTime = sender.ideal.measureIdleTime(sender.peers[n.process.host.Name], class)
		}
	}
	return progress
}

// findOldestLargeMessage returns the oldest message of class if it has platform.MinProgressBytes, and otherwise nil.
func (p *idealPeer) findOldestLargeMessage(class platform.Class) *transmission {
	if queue := p.inFlight[class]; len(queue) > 0 && len(queue[0].packet.Payload) >= platform.MinProgressBytes {
		return queue[0]
	}
	return nil
}

// measureIdleTime counts a message that waits for the bandwidth of an open link as progressing.
func (n *idealLink) measureIdleTime(p *peer, class platform.Class) time.Duration {
	oldest := p.findOldestLargeMessage(class)
	if oldest != nil && oldest.departureTime > n.world.now && p.path.isOpen() && !n.process.hasEnded && p.path.to.IsRunning() {
		return 0
	}
	return platform.MaxIdleTime
}
