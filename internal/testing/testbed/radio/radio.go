// Package radio emulates a lossy radio link around UDP sockets, without privileges or a relay process.
//
// A packet passes the sender's uplink queue, the path, and the receiver's downlink queue. The sender never waits: it
// computes the packet's time in the uplink queue, writes that in a header and sends at once. The receiver holds the
// packet for the whole delay. So a packet costs one timer instead of three, and both ends must be radios.
//
// The packets of one write are lost, delayed and queued one by one, but share a system call and, like those of a device
// with receive offload, the wakeup of the last one.
package radio

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"furrow.example/furrow/internal/network/udpbatch"
)

// Stats count a radio's traffic. Sizes include IP and UDP headers.
type Stats struct {
	// SentBytes and SentPackets count everything that was written while connected, even if it was then lost.
	SentBytes, SentPackets         uint64
	ReceivedBytes, ReceivedPackets uint64
	// SmallPackets counts the SentPackets below SmallPacketBytes.
	SmallPackets uint64
	// DroppedPackets counts the losses at this radio, in both directions and for all reasons.
	DroppedPackets uint64
	// OverflowPackets counts the DroppedPackets that met a full queue.
	OverflowPackets uint64
	// FadeCount is the number of fades that have started.
	FadeCount uint64
	// UplinkTime and DownlinkTime are the times for which each direction was in use.
	UplinkTime, DownlinkTime time.Duration
}

// Radio is the link of one node or client. All its sockets share its bandwidth and its faults.
// It is safe for concurrent use.
type Radio struct {
	origin time.Time

	mutex           sync.Mutex
	conditions      Conditions
	random          *rand.Rand
	fades           fadeSchedule
	isDisconnected  bool
	blockedInbound  map[netip.AddrPort]bool
	blockedOutbound map[netip.AddrPort]bool
	// isLocalPeer holds whether the last packet from an address came from a local radio.
	isLocalPeer map[netip.AddrPort]bool
	ports       []*port
	uplink      linkQueue
	inbound     inboundPath
	stats       Stats
	// mesh is nil in a flat network.
	mesh *meshAccess
}

// New returns a connected radio. seed determines its fades, losses and jitter.
func New(seed uint64, conditions Conditions) *Radio {
	r := &Radio{
		origin:      time.Now(),
		isLocalPeer: map[netip.AddrPort]bool{},
		random:      rand.New(rand.NewPCG(seed, 1)),
		fades:       fadeSchedule{random: rand.New(rand.NewPCG(seed, 2))},
		inbound:     inboundPath{lastArrivals: map[netip.AddrPort]time.Duration{}, wakeTime: never},
	}
	r.SetConditions(conditions)
	return r
}

func (r *Radio) now() time.Duration { return time.Since(r.origin) }

// SetConditions replaces the radio's conditions.
func (r *Radio) SetConditions(conditions Conditions) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.conditions = conditions
	r.fades.configure(conditions.Fades, r.now())
	r.scheduleWakeup(r.now())
}

// SetConnected ends or starts a period in which all packets are lost silently.
func (r *Radio) SetConnected(isConnected bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deliverDuePackets(r.now()) // Packets that wait for the rest of their train meet the earlier state.
	r.isDisconnected = !isConnected
}

// SetBlocked replaces the lists of peers whose packets are lost: those from inbound, and those to outbound.
func (r *Radio) SetBlocked(inbound, outbound []netip.AddrPort) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deliverDuePackets(r.now())
	r.blockedInbound, r.blockedOutbound = buildAddressSet(inbound), buildAddressSet(outbound)
}

func buildAddressSet(addresses []netip.AddrPort) map[netip.AddrPort]bool {
	set := make(map[netip.AddrPort]bool, len(addresses))
	for _, address := range addresses {
		set[udpbatch.UnmapAddress(address)] = true
	}
	return set
}

// Stats returns the totals since New.
func (r *Radio) Stats() Stats {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stats.FadeCount = r.fades.countStarted(r.now())
	r.stats.UplinkTime, r.stats.DownlinkTime = r.uplink.busyTime, r.inbound.downlink.busyTime
	return r.stats
}

// Close closes all sockets of the radio.
func (r *Radio) Close() error {
	r.mutex.Lock()
	ports := slices.Clone(r.ports)
	r.mutex.Unlock()
	var err error
	for _, port := range ports {
		err = errors.Join(err, port.Close())
	}
	return err
}

// transmitPacket passes a packet through the uplink, and returns its header unless it is lost there.
func (r *Radio) transmitPacket(payloadSize int, destination netip.AddrPort) (sent header, ok bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	size := computeWireSize(payloadSize, destination)
	if size <= MTU && (r.conditions.IsLocal || r.isLocalPeer[destination]) {
		return header{payloadBytes: payloadSize, isLocal: true}, true
	}
	if r.isDisconnected || size > MTU {
		r.stats.DroppedPackets++
		return header{}, false
	}
	r.stats.SentPackets++
	if size < SmallPacketBytes {
		r.stats.SmallPackets++
	}
	r.stats.SentBytes += uint64(size)
	wallTime := time.Now()
	now := wallTime.Sub(r.origin)
	finish, ok := r.uplink.enqueue(now, size, r.conditions.BitsPerSecond)
	if !ok {
		r.stats.OverflowPackets++
	}
	if !ok || r.blockedOutbound[destination] || r.fades.isFaded(now, finish) {
		r.stats.DroppedPackets++
		return header{}, false
	}
	sent = header{
		cell:          r.conditions.Cell,
		queueDelay:    finish - now,
		roundTripTime: r.conditions.RoundTripTime,
		jitter:        r.conditions.Jitter,
		loss:          r.conditions.Loss,
		payloadBytes:  payloadSize,
	}
	if r.mesh != nil && !r.mesh.transmitPacket(&sent, destination, size, ConvertToMeshTime(wallTime)) {
		r.stats.DroppedPackets++
		return header{}, false
	}
	return sent, true
}
