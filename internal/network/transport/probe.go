package transport

import (
	"time"

	"furrow.example/furrow/internal/platform"
)

// A path is stalled from the first overdue ack until the next ack. Its peer is silent once the first probe is overdue too.
// A silent peer gets empty probes, and anything else only from the spare part of the node's congestion.Budget.

const (
	minAckTimeoutMargin = 5 * time.Millisecond
	// secondCopyDelay keeps the two copies of an express message out of the same burst of loss.
	secondCopyDelay = 5 * time.Millisecond
	// onePacketBytes of messages fit in a packet of the smallest MTU.
	onePacketBytes = platform.MaxHeartbeatBytes
	// smallMessageBytes covers the replies of the protocols, which cost little to repeat in every probe.
	smallMessageBytes = 256
)

// stall is the state of the probes of a stalled path. It outlasts the messages that have expired.
type stall struct {
	// startTime is the start of the silence.
	startTime                     time.Time
	firstProbeTime, nextProbeTime time.Time
	// hasFadeEnded means that the next probe is as likely to arrive as the first one.
	hasFadeEnded bool
}

// computeAckTimeout returns the time in which a probe is answered.
func (p *peer) computeAckTimeout() time.Duration {
	timeout := p.estimateRTT() + max(3*p.rttVariation, minAckTimeoutMargin)
	if delay := p.transport.MeasureChannelDelay(); delay > 0 {
		return max(timeout, p.path.GetMinRTT()+channelTimeoutFactor*delay)
	}
	return timeout
}

func (p *peer) isSilent(now time.Time) bool {
	return p.path.IsStalled() && min(now.Sub(p.stall.firstProbeTime), now.Sub(p.lastHeardTime)) > p.computeAckTimeout()
}

// measureSilence returns platform.Delivery.Silence.
func (p *peer) measureSilence(now time.Time) time.Duration {
	switch {
	case p.path.IsStalled():
		return now.Sub(p.stall.startTime)
	case p.isIdle():
		return 0
	default:
		return now.Sub(p.flight.progressTime)
	}
}

func (p *peer) startStall(now time.Time) {
	if !p.path.IsStalled() {
		p.stall = stall{startTime: p.flight.progressTime, firstProbeTime: now, nextProbeTime: now}
		p.path.SetStalled(true)
	}
}

func (p *peer) endStall() {
	p.stall = stall{}
	p.path.SetStalled(false)
}

// computeProbeTime returns when an ack is overdue, or zero if no message depends on one.
func (p *peer) computeProbeTime() time.Time {
	f, roundTripTime := &p.flight, p.estimateRTT()
	ackTimeout := p.computeAckTimeout()
	switch {
	case p.queuedBytes == 0 && !p.stall.hasFadeEnded || len(p.sessions) == 0:
		return time.Time{}
	case p.path.IsStalled():
		return p.stall.nextProbeTime
	}
	var deferredTime time.Time
	for index := range f.spans {
		if sent := &f.spans[index]; sent.isAckDeferred {
			deferredTime = selectEarlier(deferredTime, sent.sendTime.Add(sent.ackDelay+baseAckDelay+ackTimeout))
		} else if sent.isOriginal() {
			// While acks arrive, a late one means only that a queue is growing.
			return f.progressTime.Add(ackTimeout + sent.ackDelay + max(sent.sendTime.Sub(f.progressTime), -roundTripTime/2))
		}
	}
	if f.isPaused && !p.isIdle() {
		return f.progressTime.Add(ackTimeout + ackDelays[p.transport.selectPromptAckDelay()])
	}
	return deferredTime
}

func (p *peer) sendProbeIfDue(now time.Time) {
	if probeTime := p.computeProbeTime(); probeTime.IsZero() || now.Before(probeTime) {
		return
	}
	t := p.transport
	copies, copiedBytes := p.selectProbeSpans(now)
	p.sendProbe(copies, now)
	t.chargeBudget(now, copiedBytes)
	if p.isSilent(now) || p.stall.hasFadeEnded {
		p.path.RecordFade()
	}
	delay := t.budget.ComputeProbeDelay(now, t.TimeScale(), p.estimateRTT(), p.measureSilence(now))
	if !p.path.IsStalled() && !p.isCopyUseful() || t.isChannelFull() { // Most first probes are answered.
		delay = max(delay, p.computeAckTimeout())
	}
	p.startStall(now)
	p.stall.nextProbeTime, p.stall.hasFadeEnded = now.Add(delay), false
}

// selectProbeSpans returns the copies for the next probe. The first probe assumes that the last packets were lost, and the
// later ones assume a fade. The ack of any probe reveals all other losses.
func (p *peer) selectProbeSpans(now time.Time) (copies []span, copiedBytes int) {
	t, isFirstProbe := p.transport, !p.path.IsStalled()
	mayBeFade := p.measureSilence(now) < 2*t.TimeScale().FailureTimeout()
	var isAllowed bool
	switch {
	case isFirstProbe: // A small copy costs less than the retransmission and the second ack that it saves.
		isAllowed = p.path.BytesInFlight() <= onePacketBytes || p.hasSpareCapacity(now)
	case mayBeFade:
		isAllowed = p.stall.hasFadeEnded || p.hasSpareCapacity(now) && p.isCopyUseful()
	}
	if !isAllowed || p.path.ComputeRateDelay(now, true) > 0 {
		return nil, 0
	}
	for _, sent := range p.flight.spans {
		if !sent.isOriginal() || sent.isAcked() {
			continue
		}
		message := sent.message
		isWorthProbing := message.lane.id == laneExpress || len(message.payload) <= smallMessageBytes || isFirstProbe && message.lane.class != platform.ClassBulk
		// A part of an urgent message is of no use.
		if isWorthProbing && copiedBytes < maxExpressBytes || message.lane.id == laneUrgent && !isFirstProbe && p.hasShortUrgentLane() {
			copies = append(copies, span{message: message, interval: sent.interval, isCopy: true})
			copiedBytes += sent.length() + maxFragmentHeaderBytes
		}
	}
	return copies, copiedBytes
}

// queueSecondCopies queues the copies of express messages that are due, as far as the budget admits them.
func (p *peer) queueSecondCopies(now time.Time) {
	f, copiedBytes := &p.flight, 0
	for ; len(f.uncopied) > 0 && now.Sub(f.uncopied[0].sendTime) >= secondCopyDelay; f.uncopied = dropPrefix(f.uncopied, 1) {
		if !p.isSilent(now) && p.hasSpareCapacity(now) {
			p.repeatSpan(f.uncopied[0].span, true)
			copiedBytes += f.uncopied[0].length() + maxFragmentHeaderBytes
		}
	}
	if copiedBytes > 0 {
		p.transport.chargeBudget(now, copiedBytes)
	}
}

// isWithheld reports whether a message of class must wait for the ack of a probe.
func (p *peer) isWithheld(class platform.Class, now time.Time) bool {
	return p.isSilent(now) && (class != platform.ClassUrgent || !p.hasSpareCapacity(now))
}

// recordFadeEnd makes a silent peer's next probe due, because the path has probably returned.
func (p *peer) recordFadeEnd(now time.Time) {
	if p.isSilent(now) {
		p.stall.nextProbeTime, p.stall.hasFadeEnded = now, true
		p.markActive()
	}
}

// recordHeard notes authenticated traffic from any peer. If there was none for long, this node's own radio has faded.
func (t *Transport) recordHeard(now time.Time) {
	gap, timeout := now.Sub(t.lastHeardTime), t.TimeScale().FailureTimeout()
	if t.lastHeardTime = now; gap < timeout/4 {
		return
	}
	for _, p := range t.scheduler.activePeers {
		if p.measureSilence(now) < gap+timeout/4 {
			p.recordFadeEnd(now)
		}
	}
}

func (p *peer) hasSpareCapacity(now time.Time) bool {
	return p.transport.budget.HasSpare(now, p.transport.TimeScale()) && !p.path.IsBusy(now) && !p.transport.isChannelFull()
}

func (t *Transport) chargeBudget(now time.Time, payloadBytes int) {
	t.budget.Charge(now, t.TimeScale(), payloadBytes, t.estimateRate(now))
}
