package transport

import (
	"math"
	"time"
)

// How long the record of a peer outlives its last use: initially, after SetAddress, and after Forget.
const (
	initialRetention   = 24 * time.Hour
	memberRetention    = time.Duration(math.MaxInt64)
	forgottenRetention = 2 * contactDuration
)

// sendCounters are the first packet number and message sequence of a new peer record.
//
// A node may still run after its record was deleted, and would discard lower numbers as replays. So each new record
// continues after the highest numbers of all deleted ones.
type sendCounters struct{ packetNumber, sequence uint64 }

// Forget implements platform.Network.
func (t *Transport) Forget(name string) {
	t.updatePeer(name, func(p *peer) { p.retention = forgottenRetention })
	delete(t.addresses, name)
}

func (t *Transport) newPeer(name string) *peer {
	p := &peer{transport: t, name: name, path: t.scheduler.uplink.NewPath(t.now()), retention: initialRetention}
	if address, found := t.addresses[name]; found {
		p.setAddress(address)
	}
	p.nextPacketNumber = t.firstCounters.packetNumber
	for id := range fixedLaneCount {
		p.addLane(id)
	}
	return p
}

// deleteIfExpired must run once in each maintenanceInterval.
func (p *peer) deleteIfExpired(now time.Time) (isDeleted bool) {
	p.unusedDuration += maintenanceInterval
	if p.isRevoked || p.isActive || p.dialer.cancel != nil || min(p.unusedDuration, now.Sub(p.lastHeardTime)) < p.retention {
		return false
	}
	p.revoke() // releases sessions and queues, and disables any remaining reference to this record
	counters := &p.transport.firstCounters
	counters.packetNumber = max(counters.packetNumber, p.nextPacketNumber)
	for _, l := range p.lanes {
		counters.sequence = max(counters.sequence, l.firstSequence)
	}
	delete(p.transport.peers, p.name)
	return true
}
