package transport

import (
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
)

const (
	// Above maxTotalQueuedBytes over all peers, a lane holds only reservedLaneBytes. So the backlog of unreachable
	// peers is bounded, and does not stop the traffic to the others.
	maxTotalQueuedBytes = 64 << 20
	reservedLaneBytes   = 64 << 10
	// A path is congested when its unsent data exceeds both minQueuedWindowCount windows and minQueueDuration.
	minQueuedWindowCount = 2
	minQueueDuration     = 5 * platform.CongestionPollInterval
)

// enqueueMessage reports whether the lane for message had room for it.
func (p *peer) enqueueMessage(class platform.Class, flow ident.Flow, message encodedMessage) bool {
	l, key := p.selectLane(class, flow, len(message.payload))
	limit := l.maxQueuedBytes
	if p.transport.stats.QueuedBytes >= maxTotalQueuedBytes {
		limit = reservedLaneBytes - len(message.payload)
	}
	if l.queuedBytes >= limit {
		return false
	}
	if l.rank == rankUrgent && l.isDuplicate(message, p.path.IsStalled()) {
		return true
	}
	if p.isIdle() {
		p.flight.progressTime = p.transport.now()
		p.path.RecordIdleEnd(p.flight.progressTime)
	}
	pushed := l.push(key, message)
	if key.task != 0 {
		if p.lastFlowMessages == nil {
			p.lastFlowMessages = map[flowKey]*outgoingMessage{}
		}
		p.lastFlowMessages[key] = pushed
	}
	p.addQueuedBytes(pushed.size())
	return true
}

// releaseAcked removes the messages that the peer has delivered.
func (p *peer) releaseAcked() {
	for _, l := range p.lanes {
		for l.nextIndex > 0 && l.messages[0].selectFrom(0).isAcked() {
			released := l.pop()
			if released.flow.task != 0 && p.lastFlowMessages[released.flow] == released {
				delete(p.lastFlowMessages, released.flow)
			}
			p.addQueuedBytes(-released.size())
		}
	}
}

func (p *peer) addQueuedBytes(delta int) {
	p.queuedBytes += delta
	p.transport.stats.QueuedBytes += delta
}

// hasDataBacklog reports whether the ClassData of flow has its share of the queue that keeps the path busy.
func (p *peer) hasDataBacklog(flow ident.Flow) bool {
	own := p.lanes[laneData]
	if flow.Task != 0 {
		last := p.lastFlowMessages[flowKey{flow.Task, computeRank(flow.Priority, platform.ClassData), flow.IsDelivery}]
		if last == nil {
			return false
		}
		own = last.lane
	}
	var sharingCount int64
	for _, l := range p.lanes {
		if l.class == platform.ClassData && l.rank <= own.rank && l.countUnsentBytes() > 0 {
			sharingCount++
		}
	}
	windowCount := max(minQueuedWindowCount, int(minQueueDuration/p.estimateRTT()))
	return int64(own.countUnsentBytes())*sharingCount > int64(windowCount)*int64(p.path.CountUsableWindowBytes())
}

// hasAlmostFullLane applies the limits of enqueueMessage with a margin.
func (p *peer) hasAlmostFullLane() bool {
	for _, l := range p.lanes[laneUrgent:] {
		limit := l.maxQueuedBytes
		if p.transport.stats.QueuedBytes > maxTotalQueuedBytes*3/4 {
			limit = reservedLaneBytes
		}
		if l.queuedBytes > limit*3/4 {
			return true
		}
	}
	return false
}

func (p *peer) discardLanes() {
	for _, l := range p.lanes {
		l.discard()
	}
	p.lastFlowMessages = nil
	p.addQueuedBytes(-p.queuedBytes)
	p.resetFlight()
}
