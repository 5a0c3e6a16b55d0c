package sim

import (
	"bytes"
	"slices"
	"time"

	"furrow.example/furrow/internal/network/congestion"
	"furrow.example/furrow/internal/platform"
)

// This file, recovery.go and session.go model package transport: they move byte counts instead of bytes, and share its
// congestion controller. The constants have the values and the meaning that they have there.
const (
	maxExpressBytes      = 5600
	shortLaneBytes       = 32 << 10
	maxTrainBytes        = 4 * packetPayloadBytes
	pacingBurst          = 5 * time.Millisecond
	minQueuedWindowCount = 2
	minQueueDuration     = 5 * platform.CongestionPollInterval
	duplicateSearchCount = 128
	classCount           = platform.ClassBulk + 1
)

var maxLaneBytes = [classCount]int{platform.ClassUrgent: 4 << 20, platform.ClassData: 16 << 20, platform.ClassBulk: 16 << 20}

// controllerTimeOrigin is later than any reading of the system clock, with which the congestion controller starts. So
// its first RecordIdleEnd replaces that reading, and the run is deterministic.
var controllerTimeOrigin = time.Date(9000, time.January, 1, 0, 0, 0, 0, time.UTC)

func (w *World) getControllerTime() time.Time { return controllerTimeOrigin.Add(w.now) }

// span is a part of a message.
type span struct {
	message   *transmission
	byteCount int
}

// lane holds the unsent spans of one class for one peer.
type lane struct {
	spans []span
	// queuedBytes also counts what has been sent and is not acknowledged.
	unsentBytes, queuedBytes int
	// isScheduled means that scheduler.waitingPeers lists the peer.
	isScheduled bool
}

// scheduler decides which peer of a process sends next: by class, and in turns within a class.
type scheduler struct {
	uplink       *congestion.Uplink
	waitingPeers [classCount][]*peer
	// pacedUntil is when the packets sent so far would have left at the pacing rate.
	pacedUntil time.Duration
	// flushTime is the time of the earliest scheduled flush, or 0.
	flushTime time.Duration
	budget    congestion.Budget
}

// enqueueMessage drops packet if its lane is full.
func (p *peer) enqueueMessage(packet Packet) {
	queue := &p.lanes[packet.Class]
	if queue.queuedBytes >= maxLaneBytes[packet.Class] {
		p.hasDropped = true
		return
	}
	if packet.Class == platform.ClassUrgent && p.isDuplicate(packet) {
		return
	}
	if p.isIdle() {
		p.progressTime = p.world.now
		p.window.RecordIdleEnd(p.world.getControllerTime())
	}
	message := &transmission{packet: packet, isOrdered: true, missingBytes: max(1, len(packet.Payload))}
	p.inFlight[packet.Class] = append(p.inFlight[packet.Class], message)
	queue.queuedBytes += message.missingBytes
	message.isExpress = packet.Class == platform.ClassUrgent && message.missingBytes <= maxExpressBytes && queue.queuedBytes < shortLaneBytes
	p.startSilence()
	p.insertSpan(len(queue.spans), span{message, message.missingBytes})
	p.dialIfNeeded()
	p.network.flush()
}

// isDuplicate reports whether an equal message has yet to be sent, or to be retransmitted after a stall.
func (p *peer) isDuplicate(packet Packet) bool {
	queue := p.inFlight[packet.Class]
	return slices.ContainsFunc(queue[max(0, len(queue)-duplicateSearchCount):], func(held *transmission) bool {
		isWaiting := !held.isSettled && (p.window.IsStalled() || !held.isStarted)
		return isWaiting && held.packet.Service == packet.Service && bytes.Equal(held.packet.Payload, packet.Payload)
	})
}

func (p *peer) insertSpan(index int, inserted span) {
	class := inserted.message.packet.Class
	queue, waiting := &p.lanes[class], &p.network.waitingPeers[class]
	queue.spans = slices.Insert(queue.spans, index, inserted)
	queue.unsentBytes += inserted.byteCount
	if !queue.isScheduled {
		queue.isScheduled, *waiting = true, append(*waiting, p)
	}
}

func (p *peer) countUnsentBytes() (byteCount int) {
	for class := range p.lanes {
		byteCount += p.lanes[class].unsentBytes
	}
	return byteCount
}

func (p *peer) isIdle() bool { return p.window.BytesInFlight() == 0 && p.countUnsentBytes() == 0 }

func (p *peer) hasDataBacklog() bool {
	unsentBytes := p.lanes[platform.ClassData].unsentBytes
	return unsentBytes > 0 && unsentBytes > max(minQueuedWindowCount, int(minQueueDuration/p.estimateRTT()))*p.window.CountUsableWindowBytes()
}

func (p *peer) hasAlmostFullLane() bool {
	for class, limit := range maxLaneBytes {
		if p.lanes[class].queuedBytes > limit*3/4 {
			return true
		}
	}
	return false
}

// flush sends everything that the windows and the pacer allow.
func (n *network) flush() {
	for class := platform.ClassUrgent; class < classCount && !n.process.hasEnded; class++ {
		waiting := &n.waitingPeers[class]
		for index := 0; index < len(*waiting); {
			switch next := (*waiting)[index]; {
			case len(next.lanes[class].spans) == 0:
				next.lanes[class].isScheduled = false
				*waiting = slices.Delete(*waiting, index, index+1)
			case next.canSend(class):
				next.sendTrain(class)
				*waiting = append(slices.Delete(*waiting, index, index+1), next)
			default:
				index++
			}
		}
	}
}

func (p *peer) canSend(class platform.Class) bool {
	queue, isBulk, bytesInFlight := &p.lanes[class], class == platform.ClassBulk, p.window.BytesInFlight()
	switch {
	case !p.hasSession(), p.window.IsStalled() && (class != platform.ClassUrgent || !p.hasSpareCapacity()), !p.requestRateBudget(class):
		return false
	case class == platform.ClassUrgent && (queue.queuedBytes <= shortLaneBytes || queue.spans[0].message.isExpress) &&
		queue.queuedBytes-queue.unsentBytes < p.window.WindowBytes():
		return true
	case isBulk && p.isBulkThrottled && bytesInFlight > 0, p.isPaused && class != platform.ClassUrgent, !p.window.CanSend(isBulk):
		return false
	default:
		return bytesInFlight == 0 || p.window.IsLight() && !isBulk || p.network.requestPacingBudget()
	}
}

// requestPacingBudget reports whether the pacer admits a train. If not, it schedules a flush for when it does.
func (n *network) requestPacingBudget() bool {
	debt := n.pacedUntil - n.world.now
	if debt >= pacingBurst {
		n.scheduleFlush(debt - pacingBurst/4)
	}
	return debt < pacingBurst
}

// requestRateBudget is requestPacingBudget for the measured rates.
func (p *peer) requestRateBudget(class platform.Class) bool {
	delay := p.window.ComputeRateDelay(p.world.getControllerTime(), class == platform.ClassUrgent)
	if delay > 0 {
		p.network.scheduleFlush(delay)
	}
	return delay == 0
}

func (n *network) scheduleFlush(delay time.Duration) {
	flushTime := n.world.now + delay
	if n.flushTime != 0 && n.flushTime <= flushTime {
		return
	}
	n.flushTime = flushTime
	n.world.After(delay, func() {
		if n.flushTime == flushTime {
			n.flushTime = 0
			n.flush()
		}
	})
}

func (p *peer) hasSpareCapacity() bool {
	now := p.world.getControllerTime()
	return p.network.budget.HasSpare(now, p.network.timeScale) && !p.window.IsBusy(now)
}

func (n *network) chargeBudget(payloadBytes int) {
	now := n.world.getControllerTime()
	n.budget.Charge(now, n.timeScale, payloadBytes, n.uplink.EstimateRate(now, n.estimateTypicalRTT()))
}

// sendTrain transmits the next few packets of a lane.
func (p *peer) sendTrain(class platform.Class) {
	queue, n, now := &p.lanes[class], p.network, p.world.now
	sent := &train{span: queue.spans[0], sendTime: now, receiver: p.session, generation: p.generation}
	sent.byteCount = min(sent.byteCount, maxTrainBytes)
	if class == platform.ClassBulk && p.isBulkThrottled || p.window.IsBusy(p.world.getControllerTime()) {
		sent.byteCount = min(sent.byteCount, packetPayloadBytes)
	}
	isCopied := sent.message.isExpress && !p.window.IsStalled() && congestion.IsCopyUseful(&p.window, n.timeScale) && p.hasSpareCapacity()
	if isCopied || p.window.IsStalled() {
		n.chargeBudget(sent.byteCount)
	}
	p.window.RecordSent(p.world.getControllerTime(), sent.byteCount)
	sent.message.isStarted = true
	queue.unsentBytes -= sent.byteCount
	if queue.spans[0].byteCount -= sent.byteCount; queue.spans[0].byteCount == 0 {
		queue.spans[0], queue.spans = span{}, queue.spans[1:]
	}
	p.window.SetBytesInFlight(p.window.BytesInFlight() + sent.byteCount)
	roundTripTime := p.estimateRTT()
	debt := max(0, n.pacedUntil-now) + n.uplink.ComputePacingDelay(sent.byteCount, roundTripTime)
	n.pacedUntil = now + min(debt, pacingBurst+roundTripTime/2)

	var queueDelay time.Duration
	for offset := 0; offset < sent.byteCount; offset += packetPayloadBytes {
		size := min(packetPayloadBytes, sent.byteCount-offset)
		var isLost bool
		queueDelay, isLost = p.path.transmitPacket(size)
		if isCopied {
			_, isCopyLost := p.path.transmitPacket(size)
			isLost = isLost && isCopyLost
		}
		if isLost {
			sent.lostBytes += size
		}
	}
	p.world.After(queueDelay+p.path.drawDelay(), func() { p.receiveTrain(sent) })
}

// sendHeartbeat bypasses the lanes and the windows, but not the queues of the radios.
func (p *peer) sendHeartbeat(packet Packet) {
	if !p.hasSession() {
		p.requireSession()
		return
	}
	if queueDelay, isLost := p.path.transmitPacket(len(packet.Payload)); !isLost {
		receiver := p.session
		p.world.After(queueDelay+p.path.drawDelay(), func() {
			if p.canDecrypt(receiver) {
				p.network.deliverTransmission(&transmission{packet: packet})
			} else {
				p.requireSession()
			}
		})
	}
}
