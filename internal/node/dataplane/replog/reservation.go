package replog

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

// reservation is the space that a log holds or requests on its three disks. It asks them in the order of their names and
// releases all when one refuses, so that of two logs that compete for the last space, one gets it everywhere.
type reservation struct {
	// request is nil if there is no reservation. lastID is its id, or that of the previous one.
	request *replogpb.Reservation
	lastID  uint64
	// followers is the replica set for which the request was made.
	followers []*follower
	// The first grantCount of nodes have granted the request.
	nodes      []string
	grantCount int
	attempts   retry

	remainingBytes int64
	// idleDeadline is when an unused reservation is released.
	idleDeadline time.Duration
}

func (r *reservation) isGranted() bool { return r.request != nil && r.grantCount == len(r.nodes) }

// hasSpareBytes distinguishes the request of a step from that of work which frees space, such as a checkpoint.
func (r *reservation) hasSpareBytes() bool { return r.request.GetSpareBytes() > 0 }

// ReserveSpace reports whether entries of byteCount may be appended because all three disks have space for all of them,
// and spareBytes beyond that. It ignores the quota. If byteCount exceeds DiskSpace.UnreservedBytes, the disks must grant
// it first; Observer.OnWritable announces that. A caller for which the space does not exist must ask again later.
func (l *Log) ReserveSpace(byteCount, spareBytes int64) bool {
	held, space := &l.disks.reservation, l.disks.measureSpace()
	isSameKind := held.hasSpareBytes() == (spareBytes > 0)
	switch {
	case held.isGranted() && byteCount <= held.remainingBytes && (isSameKind || byteCount+spareBytes <= space.FreeBytes+held.remainingBytes):
		held.idleDeadline = l.env.Clock.Now() + diskPollInterval
		return true
	case byteCount <= space.UnreservedBytes && byteCount+spareBytes <= space.FreeBytes:
		return true
	case l.IsReservationPending():
	case addFraming(byteCount)+spareBytes <= space.FreeBytes+held.remainingBytes:
		l.disks.requestReservation(addFraming(byteCount), spareBytes)
		l.alarm.FireWithin(0)
	default:
		if isSameKind { // Otherwise its requester has yet to use it.
			l.disks.releaseReservation()
		}
		l.RefreshDiskUsage()
	}
	return false
}

// IsReservationPending reports whether a request of ReserveSpace awaits a reply. Observer.OnWritable announces the end.
func (l *Log) IsReservationPending() bool {
	return l.disks.reservation.request != nil && !l.disks.reservation.isGranted()
}

// CountReservedBytes returns the space that the disks have granted, and appends have not used yet.
func (l *Log) CountReservedBytes() int64 { return l.disks.reservation.remainingBytes }

// CountReservedStepBytes is CountReservedBytes for a reservation with spare bytes of which at least half is unused, and
// otherwise 0. Each step leaves a small remainder of its reservation, which must not admit the next one.
func (l *Log) CountReservedStepBytes() int64 {
	if held := &l.disks.reservation; !held.hasSpareBytes() || 2*held.remainingBytes < held.request.ByteCount {
		return 0
	}
	return l.CountReservedBytes()
}

// addFraming bounds the size of the entries that hold byteCount.
func addFraming(byteCount int64) int64 { return byteCount + byteCount/256 + 256 }

func (d *diskAdmission) requestReservation(byteCount, spareBytes int64) {
	nodes := []string{d.session.env.Self.Name}
	for _, f := range d.listFollowers() {
		nodes = append(nodes, f.member.Name)
	}
	slices.Sort(nodes)
	id := d.reservation.lastID + 1
	request := &replogpb.Reservation{Id: id, ByteCount: byteCount, SpareBytes: spareBytes}
	d.reservation = reservation{request: request, lastID: id, followers: slices.Clone(d.listFollowers()), nodes: nodes}
}

func (d *diskAdmission) releaseReservation() {
	for _, name := range d.reservation.nodes {
		d.askNode(name, &replogpb.Reservation{Id: d.reservation.lastID})
	}
	d.reservation = reservation{lastID: d.reservation.lastID}
}

// askNode returns true if name is this node, and it has granted request. Another node's answer goes to handleReply.
func (d *diskAdmission) askNode(name string, request *replogpb.Reservation) (isGranted bool) {
	if name == d.session.env.Self.Name {
		return d.local.reserveSpace(d.session.task, d.session.epoch, request)
	}
	d.session.sendMessage(name, platform.ClassUrgent, &replogpb.Message{Body: &replogpb.Message_Probe{Probe: &replogpb.Probe{Reservation: request}}})
	return false
}

func (d *diskAdmission) handleReply(from string, reply *replogpb.ProbeReply) {
	r := &d.reservation
	if r.request == nil || r.isGranted() || r.nodes[r.grantCount] != from || reply.ReservationId != r.lastID {
		return
	}
	d.recordAnswer(!reply.IsRefused)
}

func (d *diskAdmission) recordAnswer(isGranted bool) {
	r := &d.reservation
	r.grantCount, r.attempts = r.grantCount+1, retry{}
	if !isGranted {
		d.releaseReservation()
	} else if r.isGranted() {
		r.remainingBytes, r.idleDeadline = r.request.ByteCount, d.session.env.Clock.Now()+diskPollInterval
	}
	d.hasNewAnswer = !isGranted || r.isGranted()
}

func (d *diskAdmission) recordAppend(byteCount int) {
	d.reservation.remainingBytes = max(0, d.reservation.remainingBytes-int64(byteCount))
	d.local.recordWrite(d.session.task, byteCount)
}

// advanceReservation sends the next request of a reservation, or releases one that is idle or predates a new follower.
func (l *Log) advanceReservation() {
	d, r := &l.disks, &l.disks.reservation
	if l.uncommittedBytes > 0 {
		r.idleDeadline = l.env.Clock.Now() + diskPollInterval
	}
	if r.request != nil && !slices.Equal(r.followers, d.listFollowers()) || r.isGranted() && l.hasPassed(r.idleDeadline) {
		d.releaseReservation()
		d.hasNewAnswer = true
	}
	for l.IsReservationPending() && l.startAttempt(&r.attempts) {
		name := r.nodes[r.grantCount]
		if isGranted := d.askNode(name, r.request); name == l.env.Self.Name {
			d.recordAnswer(isGranted)
		}
	}
	if d.hasNewAnswer {
		d.hasNewAnswer = false
		l.observer.OnWritable()
	}
}
