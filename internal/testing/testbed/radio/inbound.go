package radio

import (
	"container/heap"
	"math"
	"net/netip"
	"slices"
	"time"

	"furrow.example/furrow/internal/network/udpbatch"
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
	// setSystemTimer, if set, replaces timer.
	setSystemTimer func(delay time.Duration)
}

// The methods in this file, except handleTimer, need the radio's mutex.

// propagateDatagram starts the path delay of each packet in a datagram that reached the underlying socket at receiveTime.
func (r *Radio) propagateDatagram(destination *port, datagram udpbatch.Packet, receiveTime time.Duration) {
	var previous *packet
	data := datagram.Data
	for sender, ok := parseHeader(data); ok; sender, ok = parseHeader(data) {
		payload := data[headerBytes : headerBytes+sender.payloadBytes]
		data = data[headerBytes+sender.payloadBytes:]
		if sender.isLocal {
			r.isLocalPeer[datagram.Source] = true
			if p := newPacket(payload, datagram.Source); !destination.offer(p) {
				p.release()
			}
			continue
		}
		delete(r.isLocalPeer, datagram.Source) // Another client may have the port now.
		if r.mesh != nil {
			r.mesh.peerCells[datagram.Source] = sender.cell
		}
		if r.random.Float64() < max(sender.loss, r.conditions.Loss) {
			r.stats.DroppedPackets++
			continue
		}
		delay := sender.queueDelay + max(sender.roundTripTime, r.conditions.RoundTripTime)/2 +
			drawDuration(r.random, max(sender.jitter, r.conditions.Jitter))
		p := newPacket(payload, datagram.Source)
		p.port, p.due = destination, max(receiveTime+delay, r.inbound.lastArrivals[p.source]+1)
		r.inbound.lastArrivals[p.source] = p.due
		heap.Push(&r.inbound.propagating, p)
		if previous != nil {
			previous.isFollowed = true
		}
		previous = p
	}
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

func (r *Radio) timerSlack() time.Duration {
	roundTripTime := r.conditions.RoundTripTime
	if r.mesh != nil {
		roundTripTime = max(roundTripTime, 2*r.mesh.meanPath.Delay)
	}
	return min(maxTimerSlack, roundTripTime/40)
}

// computePollInterval returns how long a packet can stay in the underlying socket and still be delivered in time.
func (r *Radio) computePollInterval() time.Duration {
	interval := r.conditions.RoundTripTime / 2
	if r.mesh != nil {
		interval = max(interval, r.mesh.Cell.Delay+r.timerSlack())
	}
	return min(max(interval, minPollInterval), maxPollInterval)
}

// predictDelivery returns the next time at which the last packet of a train may be due.
func (r *Radio) predictDelivery() time.Duration {
	path, earliest := &r.inbound, never
	if index := slices.IndexFunc(path.queued, func(p *packet) bool { return !p.isFollowed }); index >= 0 {
		return path.queued[index].due + r.timerSlack()
	}
	for _, p := range path.propagating {
		if !p.isFollowed {
			earliest = min(earliest, path.downlink.predictFinish(p.due, p.wireSize(), r.conditions.BitsPerSecond)+r.timerSlack())
		}
	}
	if len(path.queued) > 0 { // The rest of their train may have been dropped.
		earliest = min(earliest, path.queued[len(path.queued)-1].due+2*r.timerSlack())
	}
	return earliest
}

func (r *Radio) scheduleWakeup(now time.Duration) {
	path := &r.inbound
	wakeTime := r.predictDelivery()
	if slices.ContainsFunc(r.ports, (*port).isPolled) {
		wakeTime = min(wakeTime, now+r.computePollInterval())
	}
	if wakeTime >= path.wakeTime {
		return
	}
	path.wakeTime = wakeTime
	if path.setSystemTimer != nil {
		path.setSystemTimer(wakeTime - now)
	} else if path.timer == nil {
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
		for datagram, receiveTime := port.poll(); datagram.Data != nil; datagram, receiveTime = port.poll() {
			r.propagateDatagram(port, datagram, now-max(0, wallTime.Sub(receiveTime)))
		}
	}
	r.deliverDuePackets(now)
}
