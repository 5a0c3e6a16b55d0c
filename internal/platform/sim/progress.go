package sim

import (
	"time"

	"furrow.example/furrow/internal/platform"
)

func (n *network) MeasureProgress(name string, class platform.Class) platform.Progress {
	progress := platform.Progress{SendIdleTime: platform.MaxIdleTime, ReceiveIdleTime: platform.MaxIdleTime}
	if outgoing := n.peers[name]; outgoing != nil {
		progress.SendIdleTime, progress.IsSending = outgoing.measureIdleTime(class), outgoing.findOldestLargeMessage(class) != nil
	}
	if host := n.world.hosts[name]; host != nil && host.process != nil {
		if incoming := host.process.network.peers[n.process.host.Name]; incoming != nil {
			progress.ReceiveIdleTime = incoming.measureIdleTime(class)
		}
	}
	return progress
}

// findOldestLargeMessage returns the oldest message of class if it has platform.MinProgressBytes, and otherwise nil.
func (p *peer) findOldestLargeMessage(class platform.Class) *transmission {
	if queue := p.inFlight[class]; len(queue) > 0 && len(queue[0].packet.Payload) >= platform.MinProgressBytes {
		return queue[0]
	}
	return nil
}

// recordProgress records that a part of sent has arrived.
func (p *peer) recordProgress(sent *transmission) {
	if class := sent.packet.Class; sent == p.findOldestLargeMessage(class) {
		p.partArrivalTimes[class] = p.world.now
	}
}

// measureIdleTime counts a message that waits for the bandwidth of an open ideal link as progressing.
func (p *peer) measureIdleTime(class platform.Class) time.Duration {
	switch oldest := p.findOldestLargeMessage(class); {
	case oldest != nil && oldest.departureTime > p.world.now && p.path.isOpen() && !p.network.process.hasEnded && p.path.to.IsRunning():
		return 0
	case p.partArrivalTimes[class] == 0:
		return platform.MaxIdleTime
	}
	return min(p.world.now-p.partArrivalTimes[class], platform.MaxIdleTime)
}
