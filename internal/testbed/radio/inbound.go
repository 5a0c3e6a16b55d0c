package radio

import (
	"container/heap"
	"math"
	"net/netip"
	"slices"
	"time"
)

const (
	never = time.Duration(math.MaxInt64)
	// maxTimerSlack is how early or late a packet may be delivered, so that consecutive packets share one wakeup.
	maxTimerSlack   = time.Millisecond
	minPollInterval = time.Millisecond
	maxPollInterval = 20 * time.Millisecond
)

// inboundPath holds the packets that the sockets have received and whose emulated delay has not passed yet.
type inboundPath struct {
	propagating packetHeap
	// lastArrivals has the due time of each source's last propagating packet.
	lastArrivals map[netip.AddrPort]time.Duration
	downlink     linkQueue
	queued       []*packet // in the downlink queue, earliest first
	timer        *time.Timer
	wakeTime     time.Duration
}

// The methods in this file, except handleTimer, need the radio's mutex.

// propagate starts the path delay of a packet that reached the underlying socket at receiveTime.
func (r *Radio) propagate(p *packet, receiveTime time.Duration) {
	sender, ok := parseHeader(p.buffer[:p.length])
	if !ok || r.random.Float64() < max(sender.loss, r.conditions.Loss) {
		r.dropPacket(p)
		return
	}
	delay := sender.uplinkDelay + max(sender.roundTripTime, r.conditions.RoundTripTime)/2 +
		drawDuration(r.random, max(sender.jitter, r.conditions.Jitter))
	p.due = max(receiveTime+delay, r.inbound.lastArrivals[p.source]+1)
	r.inbound.lastArrivals[p.source] = p.due
	heap.Push(&r.inbound.propagating, p)
}

// deliverDuePackets advances all packets to now, and schedules the next wakeup.
func (r *Radio) deliverDuePackets(now time.Duration) {
	path := &r.inbound
	horizon := now + r.timerSlack()
	for len(path.propagating) > 0 && path.propagating[0].due <= horizon {
		r.enterDownlink(heap.Pop(&path.propagating).(*packet))
	}
	dueCount := 0
	for ; dueCount < len(path.queued) && path.queued[dueCount].due <= horizon; dueCount++ {
		r.deliverPacket(path.queued[dueCount])
	}
	path.queued = slices.Delete(path.queued, 0, dueCount)
	r.scheduleWakeup(now)
}

func (r *Radio) enterDownlink(p *packet) {
	path := &r.inbound
	if path.lastArrivals[p.source] == p.due {
		delete(path.lastArrivals, p.source)
	}
	if r.isDisconnected || r.blockedInbound[p.source] || r.fades.isFaded(p.due, p.due) {
		r.dropPacket(p)
		return
	}
	var ok bool
	if p.due, ok = path.downlink.enqueue(p.due, p.wireSize(), r.conditions.BitsPerSecond); !ok {
		r.stats.OverflowPackets++
		r.dropPacket(p)
		return
	}
	path.queued = append(path.queued, p)
}

func (r *Radio) deliverPacket(p *packet) {
	size := p.wireSize()
	if !p.port.offer(p) {
		r.stats.OverflowPackets++
		r.dropPacket(p)
		return
	}
	r.stats.ReceivedPackets++
	r.stats.ReceivedBytes += uint64(size)
}

func (r *Radio) dropPacket(p *packet) {
	r.stats.DroppedPackets++
	p.release()
}

func (r *Radio) timerSlack() time.Duration { return min(maxTimerSlack, r.conditions.RoundTripTime/40) }

func (r *Radio) scheduleWakeup(now time.Duration) {
	path := &r.inbound
	wakeTime := never
	if len(path.queued) > 0 {
		wakeTime = path.queued[0].due + r.timerSlack()
	} else if len(path.propagating) > 0 {
		next := path.propagating[0]
		wakeTime = path.downlink.predictFinish(next.due, next.wireSize(), r.conditions.BitsPerSecond) + r.timerSlack()
	}
	if slices.ContainsFunc(r.ports, (*port).isPolled) {
		// No packet that reaches a socket after this poll is due sooner than one path delay from now.
		wakeTime = min(wakeTime, now+min(max(r.conditions.RoundTripTime/2, minPollInterval), maxPollInterval))
	}
	if wakeTime >= path.wakeTime {
		return
	}
	path.wakeTime = wakeTime
	if path.timer == nil {
		path.timer = time.AfterFunc(wakeTime-now, r.handleTimer)
	} else {
		path.timer.Reset(wakeTime - now)
	}
}

func (r *Radio) handleTimer() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.inbound.wakeTime = never
	wallTime := time.Now()
	now := wallTime.Sub(r.origin)
	for _, port := range r.ports {
		if !port.isPolled() {
			continue
		}
		for p, receiveTime := port.poll(); p != nil; p, receiveTime = port.poll() {
			p.port = port
			r.propagate(p, now-max(0, wallTime.Sub(receiveTime)))
		}
	}
	r.deliverDuePackets(now)
}
