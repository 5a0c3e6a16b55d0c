package transport

import (
	"time"

	"furrow.example/furrow/internal/network/congestion"
)

const (
	// A packet is lost when one that is reorderingThreshold numbers later is acknowledged, or when any later one is
	// and a little more than a round trip has passed. These are the rules of RFC 9002.
	reorderingThreshold = 3
	minAckTimeoutMargin = 5 * time.Millisecond

	// secondCopyDelay keeps the two copies of an express message out of the same burst of loss.
	secondCopyDelay = 5 * time.Millisecond

	// A probe repeats up to maxProbeBytes, and those to all silent peers together repeat probeBytesPerSecond.
	// So the loss of a whole zone does not saturate the links of the survivors.
	maxProbeBytes       = maxExpressBytes
	probeBytesPerSecond = 512 << 10
	probeBurstBytes     = 32 << 10
	// A short urgent lane is repeated too, for urgentProbeRoundTrips, from a second budget of the same size.
	urgentProbeRoundTrips = 8
	// smallMessageBytes covers the replies of the protocols, which cost little to repeat in every probe.
	smallMessageBytes = 256
)

// sentSpan is a span in an unacknowledged packet. Its message is nil if the packet only requested an ack.
type sentSpan struct {
	span
	packetNumber uint64
	sendTime     time.Time
	// ipPacketBytes is set when the packet is sealed.
	ipPacketBytes int
	// isReply means that the packet could have had flagAckDeferred, and isAckDeferred that it had.
	isReply, isAckDeferred bool
}

// isOriginal reports whether s must be retransmitted if it is lost. It counts as in flight unless its ack is deferred.
func (s *sentSpan) isOriginal() bool { return s.message != nil && !s.isCopy }

// flight is what has been sent to one peer and is not acknowledged yet.
type flight struct {
	// spans is in the order of transmission.
	spans []sentSpan
	// uncopied are the express spans that await their second copy.
	uncopied []sentSpan
	// ackedEnd is one more than the highest acknowledged packet number.
	ackedEnd uint64
	// progressTime is the time of the last ack of anything new, or of the first message after an idle period.
	progressTime  time.Time
	lastProbeTime time.Time
	backlog       backlogPacer
	deferral      deferral
	// isPaused and isBulkThrottled are the flags of the last ack.
	isPaused, isBulkThrottled bool
}

func (p *peer) recordSent(sent sentSpan) {
	p.flight.spans = append(p.flight.spans, sent)
	if !sent.isOriginal() {
		return
	}
	if sent.isAckDeferred {
		p.flight.deferral.queuedBytes += sent.message.size()
		return
	}
	p.path.SetBytesInFlight(p.path.BytesInFlight() + sent.length())
	if sent.message.lane == laneExpress {
		p.flight.uncopied = append(p.flight.uncopied, sent)
	}
}

func (p *peer) handleAck(c *content, now time.Time) {
	received, flags := c.ack, c.flags
	f, ackedEnd := &p.flight, received.packets.end()
	if ackedEnd > p.nextPacketNumber || ackedEnd < f.ackedEnd {
		return
	}
	var newest sentSpan
	ackedBytes := p.removeSpans(ackedEnd, func(sent *sentSpan) bool {
		if !received.packets.contains(sent.packetNumber) {
			return false
		}
		p.mtuSearch.RecordAck(sent.ipPacketBytes)
		if sent.isReply {
			p.recordReplyAck(sent, len(c.fragments) > 0, now)
		}
		if newest = *sent; sent.message != nil {
			p.lanes[sent.message.lane].recordAck(sent.span, now)
		}
		return true
	})
	hasProgress := !newest.sendTime.IsZero()
	if hasProgress && newest.packetNumber >= f.ackedEnd {
		p.recordRTT(now.Sub(newest.sendTime) - received.delay)
		p.forwardRTT = p.path.DiscountReverseDelay(p.latestRTT, received.sendTime, now)
	}
	f.ackedEnd, f.isPaused, f.isBulkThrottled = ackedEnd, flags&flagPaused != 0, flags&flagBulkThrottled != 0
	p.detectLosses(now)
	if !hasProgress {
		return
	}
	for id := range laneCount {
		p.addQueuedBytes(-p.lanes[id].releaseAcked())
	}
	if silence := now.Sub(f.progressTime); p.path.IsStalled() && silence > 3*p.estimateRTT() {
		f.backlog = newBacklogPacer(now, silence, p.queuedBytes)
	}
	f.progressTime = now
	p.path.SetStalled(false)
	if p.forwardRTT > 0 {
		p.path.RecordAck(now, ackedBytes, p.forwardRTT, p.smoothedRTT)
	}
	p.recordReachable()
}

// removeSpans removes the selected spans of the packets below packetEnd, and returns how many bytes have left the flight.
func (p *peer) removeSpans(packetEnd uint64, isSelected func(*sentSpan) bool) (removedBytes int) {
	spans, keptCount, visitedCount := p.flight.spans, 0, 0
	for ; visitedCount < len(spans) && spans[visitedCount].packetNumber < packetEnd; visitedCount++ {
		if sent := &spans[visitedCount]; !isSelected(sent) {
			spans[keptCount] = *sent
			keptCount++
		} else if sent.isAckDeferred {
			p.flight.deferral.queuedBytes -= sent.message.size()
		} else if sent.isOriginal() {
			removedBytes += sent.length()
		}
	}
	copy(spans[visitedCount-keptCount:], spans[:keptCount])
	p.flight.spans = dropPrefix(spans, visitedCount-keptCount)
	p.path.SetBytesInFlight(p.path.BytesInFlight() - removedBytes)
	return removedBytes
}

func (p *peer) computeLossDelay() time.Duration {
	return max(p.latestRTT, p.estimateRTT())*9/8 + time.Millisecond
}

func (p *peer) detectLosses(now time.Time) {
	lostBytes := p.removeSpans(p.flight.ackedEnd, func(sent *sentSpan) bool {
		isLost := p.flight.ackedEnd-sent.packetNumber > reorderingThreshold || now.Sub(sent.sendTime) >= p.computeLossDelay()
		if isLost {
			p.mtuSearch.RecordLoss(sent.ipPacketBytes, sent.packetNumber, p.nextPacketNumber)
		}
		if isLost && sent.isOriginal() {
			p.repeatSpan(sent.span, false)
		}
		return isLost
	})
	p.path.RecordLoss(lostBytes, p.forwardRTT)
}

func (p *peer) repeatSpan(repeated span, isCopy bool) {
	repeated.isCopy = isCopy
	l := &p.lanes[repeated.message.lane]
	l.repeats = append(l.repeats, repeated)
}

// retransmitFlight takes all unacknowledged packets for lost.
func (p *peer) retransmitFlight() {
	for _, sent := range p.flight.spans {
		if sent.isOriginal() {
			p.repeatSpan(sent.span, false)
		}
	}
	p.resetFlight()
}

func (p *peer) resetFlight() {
	p.flight = flight{progressTime: p.flight.progressTime}
	p.path.SetBytesInFlight(0)
	p.path.SetStalled(false)
}

// computeProbeTime returns when an ack is overdue, or zero if no message depends on one.
func (p *peer) computeProbeTime() time.Time {
	f, roundTripTime := &p.flight, p.estimateRTT()
	ackTimeout := roundTripTime + max(3*p.rttVariation, minAckTimeoutMargin) + computeAckDelay(roundTripTime)
	switch {
	case p.queuedBytes == 0:
		return time.Time{}
	case p.path.IsStalled():
		return f.lastProbeTime.Add(max(roundTripTime/3, congestion.ComputeProbeInterval(f.lastProbeTime.Sub(f.progressTime))))
	}
	var deferredTime time.Time
	for index := range f.spans {
		if sent := &f.spans[index]; sent.isAckDeferred {
			deferredTime = selectEarlier(deferredTime, sent.sendTime.Add(deferredAckDelay+ackTimeout))
		} else if sent.isOriginal() {
			// While acks arrive, a late one means only that a queue is growing.
			return f.progressTime.Add(ackTimeout + max(sent.sendTime.Sub(f.progressTime), -roundTripTime/2))
		}
	}
	if f.isPaused && !p.isIdle() {
		return f.progressTime.Add(ackTimeout)
	}
	return deferredTime
}

// computeRecoveryTime returns when runRecovery next has work, or zero.
func (p *peer) computeRecoveryTime() time.Time {
	f, deadline := &p.flight, selectEarlier(p.computeProbeTime(), p.flight.backlog.nextBurstTime)
	if len(f.uncopied) > 0 {
		deadline = selectEarlier(deadline, f.uncopied[0].sendTime.Add(secondCopyDelay))
	}
	if len(f.spans) > 0 && f.spans[0].packetNumber < f.ackedEnd {
		deadline = selectEarlier(deadline, f.spans[0].sendTime.Add(p.computeLossDelay()))
	}
	return deadline
}

// runRecovery queues the retransmissions and copies that are due, and probes the peer if its ack is overdue.
func (p *peer) runRecovery(now time.Time) {
	f := &p.flight
	f.backlog.advance(now)
	for ; len(f.uncopied) > 0 && now.Sub(f.uncopied[0].sendTime) >= secondCopyDelay; f.uncopied = dropPrefix(f.uncopied, 1) {
		p.repeatSpan(f.uncopied[0].span, true)
	}
	p.detectLosses(now)
	if probeTime := p.computeProbeTime(); !probeTime.IsZero() && !now.Before(probeTime) {
		p.sendProbe(append(p.selectProbeSpans(now), p.selectUrgentProbeSpans(now)...), now)
		p.path.SetStalled(true)
		f.lastProbeTime = now
	}
}

// isWorthProbing reports whether a probe should repeat m. The first probe assumes that the last packets were lost, and
// the later ones assume a fade. The ack of any probe reveals all other losses.
func (m *outgoingMessage) isWorthProbing(isFirstProbe bool) bool {
	return m.lane == laneExpress || len(m.payload) <= smallMessageBytes || isFirstProbe && m.lane < laneBulk
}

// iterateUnackedCopies yields a copy of each span in flight that no other packet has delivered.
func (f *flight) iterateUnackedCopies(yield func(span) bool) {
	for _, sent := range f.spans {
		if sent.isOriginal() && !sent.isAcked() && !yield(span{message: sent.message, interval: sent.interval, isCopy: true}) {
			return
		}
	}
}

func (p *peer) selectProbeSpans(now time.Time) (copies []span) {
	probeBytes := 0
	for copied := range p.flight.iterateUnackedCopies {
		if !copied.message.isWorthProbing(!p.path.IsStalled()) {
			continue
		}
		size := copied.length() + maxFragmentHeaderBytes
		if probeBytes >= maxProbeBytes || !p.transport.probeBudget.take(now, size) {
			break
		}
		probeBytes += size
		copies = append(copies, copied)
	}
	return copies
}

// selectUrgentProbeSpans returns all or none of the urgent lane, because a part of a message is of no use. Its budget is
// separate, so that it cannot displace express messages.
func (p *peer) selectUrgentProbeSpans(now time.Time) (copies []span) {
	urgent := &p.lanes[laneUrgent]
	mayBeFade := p.path.IsStalled() && now.Sub(p.flight.progressTime) < urgentProbeRoundTrips*p.estimateRTT()
	if !mayBeFade || !p.hasShortUrgentLane() || !p.transport.urgentProbeBudget.take(now, urgent.sentBytes) {
		return nil
	}
	for copied := range p.flight.iterateUnackedCopies {
		if copied.message.lane == laneUrgent {
			copies = append(copies, copied)
		}
	}
	return copies
}

// tokenBucket admits probeBytesPerSecond, in bursts of about probeBurstBytes.
type tokenBucket struct {
	// fullTime is when the bucket will be full again.
	fullTime time.Time
}

func (b *tokenBucket) take(now time.Time, size int) bool {
	debt := max(0, b.fullTime.Sub(now))
	if debt > probeBurstBytes*time.Second/probeBytesPerSecond {
		return false
	}
	b.fullTime = now.Add(debt + time.Duration(size)*time.Second/probeBytesPerSecond)
	return true
}
