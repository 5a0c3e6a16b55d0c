package sim

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/network/congestion"
)

const (
	// queueTimeout is how long messages wait for a peer that acknowledges nothing.
	queueTimeout = 5 * time.Second
	// At pauseInboxBytes of unhandled messages, a receiver's acknowledgements ask its peers to pause.
	pauseInboxBytes    = 4 << 20
	typicalRTTInterval = time.Second
)

// train is consecutive packets of one message, which share their events.
type train struct {
	span
	lostBytes  int
	sendTime   time.Duration
	receiver   *process
	generation int
	isAckLost  bool
}

// flight is a sender's state for the unacknowledged trains to one peer.
type flight struct {
	window congestion.Path
	// overdueTrains wait for the answer to a probe.
	overdueTrains []*train
	isProbing     bool
	// generation counts the calls of discardMessages.
	generation int
	// progressTime is the time of the last acknowledgement, or of the first message after an idle period.
	progressTime time.Duration
	// isPaused and isBulkThrottled are the flags of the last acknowledgement.
	isPaused, isBulkThrottled bool
	// smoothedRTT was last updated at sampleTime.
	smoothedRTT, sampleTime time.Duration
}

func (p *peer) receiveTrain(sent *train) {
	if sent.generation != p.generation {
		return
	}
	if !p.canDecrypt(sent.receiver) {
		sent.lostBytes = sent.byteCount
	}
	// An acknowledgement waits in the queues of the reverse path, but takes airtime only in a mesh.
	queueDelay := max(0, max(p.path.to.radio.uplinkEndTime, p.path.from.radio.downlinkEndTime)-p.world.now)
	if sent.lostBytes < sent.byteCount {
		meshDelay, hasArrived := p.path.reverse().transmitAckOverMesh()
		queueDelay, sent.isAckLost = queueDelay+meshDelay, !hasArrived
	}
	forwardRTT := p.world.now - sent.sendTime + p.path.drawDelay()
	p.world.After(sent.sendTime+forwardRTT+queueDelay-p.world.now, func() { p.receiveAck(sent, forwardRTT) })
	if sent.lostBytes < sent.byteCount {
		p.recordProgress(sent.message)
	}
	if sent.message.missingBytes -= sent.byteCount - sent.lostBytes; sent.message.missingBytes == 0 {
		p.network.settleTransmission(sent.message)
	}
}

// drawAnswer reports whether a request that is due to be answered now gets its answer.
func (p *peer) drawAnswer() bool {
	return p.path.to.IsRunning() && !p.path.to.IsPaused() && !p.network.process.isPaused &&
		p.path.isOpen() && p.path.reverse().isOpen() && !p.path.drawLoss()
}

// receiveAck runs when the acknowledgement of sent is due. forwardRTT omits the time that it spent in queues.
func (p *peer) receiveAck(sent *train, forwardRTT time.Duration) {
	if sent.generation != p.generation || p.network.process.hasEnded {
		return
	}
	p.overdueTrains = append(p.overdueTrains, sent)
	if sent.lostBytes == sent.byteCount || sent.isAckLost || !p.drawAnswer() {
		p.scheduleProbe()
		return
	}
	p.recordRTT(p.world.now - sent.sendTime)
	ackedBytes := 0
	for _, acked := range p.overdueTrains {
		ackedBytes += acked.byteCount - acked.lostBytes
	}
	p.window.RecordAck(p.world.getControllerTime(), ackedBytes, forwardRTT, p.smoothedRTT)
	p.releaseOverdueTrains(forwardRTT)
}

// releaseOverdueTrains handles an answer, which tells the sender the outcome of all overdue trains.
func (p *peer) releaseOverdueTrains(roundTripTime time.Duration) {
	for _, released := range slices.Backward(p.overdueTrains) {
		p.window.SetBytesInFlight(p.window.BytesInFlight() - released.byteCount)
		p.lanes[released.message.packet.Class].queuedBytes -= released.byteCount - released.lostBytes
		if released.lostBytes > 0 {
			p.window.RecordLoss(released.lostBytes, roundTripTime)
			p.insertSpan(0, span{released.message, released.lostBytes})
		}
	}
	p.overdueTrains, p.progressTime = slices.Delete(p.overdueTrains, 0, len(p.overdueTrains)), p.world.now
	p.window.SetStalled(false)
	receiver := p.path.to.process.network
	p.isBulkThrottled = p.world.now < receiver.bulkThrottleEndTime
	if p.isPaused = receiver.processor.regularBytes >= pauseInboxBytes; p.isPaused {
		p.scheduleProbe()
	}
	p.network.flush()
}

func (p *peer) scheduleProbe() {
	if !p.isProbing {
		p.isProbing = true
		interval := congestion.ComputeProbeInterval(p.world.now - p.progressTime)
		if p.world.Mesh != nil { // Probes take airtime there, so they need the lower bound of package transport.
			interval = max(interval, p.estimateRTT()/3)
		}
		p.world.After(interval, p.finishProbe)
	}
}

func (p *peer) finishProbe() {
	p.isProbing = false
	switch {
	case p.network.process.hasEnded, len(p.overdueTrains) == 0 && !p.isPaused:
	case (p.world.Mesh == nil || p.path.exchangeProbeOverMesh()) && !p.path.drawLoss() && p.drawAnswer():
		p.dropStaleSession()
		p.releaseOverdueTrains(p.estimateRTT())
		p.dialIfNeeded()
	default:
		p.window.SetStalled(true)
		p.expireMessages()
		p.scheduleProbe()
	}
}

func (p *peer) expireMessages() {
	if p.world.now-p.progressTime >= queueTimeout {
		p.hasDropped = p.hasDropped || !p.isIdle()
		p.discardMessages()
	}
}

func (p *peer) discardMessages() {
	for class := range p.lanes {
		p.lanes[class], p.inFlight[class] = lane{isScheduled: p.lanes[class].isScheduled}, nil
	}
	p.generation++
	p.overdueTrains, p.isPaused = nil, false
	p.window.SetBytesInFlight(0)
	p.window.SetStalled(false)
}

func (p *peer) recordRTT(sample time.Duration) {
	p.smoothedRTT = cmp.Or(p.smoothedRTT, sample)
	p.smoothedRTT, p.sampleTime = p.smoothedRTT+(sample-p.smoothedRTT)/4, p.world.now
}

func (p *peer) estimateRTT() time.Duration {
	if p.smoothedRTT > 0 {
		return p.smoothedRTT
	}
	return p.network.estimateTypicalRTT()
}

// estimateTypicalRTT returns the median of the recently measured peers.
func (n *network) estimateTypicalRTT() time.Duration {
	if now := n.world.now; now >= n.typicalRTTExpiry {
		var recentRTTs []time.Duration
		for _, p := range n.peers {
			if p.smoothedRTT > 0 && now-p.sampleTime < 2*typicalRTTInterval {
				recentRTTs = append(recentRTTs, p.smoothedRTT)
			}
		}
		n.typicalRTT, n.typicalRTTExpiry = 0, now+typicalRTTInterval
		if slices.Sort(recentRTTs); len(recentRTTs) > 0 {
			n.typicalRTT = recentRTTs[len(recentRTTs)/2]
		}
	}
	return cmp.Or(n.typicalRTT, path{from: n.process.host, to: n.process.host}.getIdleRoundTripTime())
}
