package flowcontrol

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
)

// reservationLease is how long a reservation outlives its last write. It frees the space of an owner that has failed.
const reservationLease = 10 * time.Second

// Ledger holds the reservations of one disk, at most one per log. It is not durable: an owner whose follower restarts
// replaces it. The zero value is empty.
type Ledger struct{ reservations []reservation }

// RequestID orders the requests and releases of one log, which the network may reorder.
type RequestID struct{ Epoch, Number uint64 }

func (id RequestID) isAfter(other RequestID) bool {
	return cmp.Or(cmp.Compare(id.Epoch, other.Epoch), cmp.Compare(id.Number, other.Number)) > 0
}

type reservation struct {
	task      ident.TaskID
	id        RequestID
	byteCount int64
	deadline  time.Duration
}

// Reserve replaces the reservation of task by one of byteCount, and reports whether that leaves spareBytes of disk
// free. If not, task has no reservation afterwards. disk must not include the reservations of this Ledger.
//
// A request that precedes the current reservation has no effect. A late release would free space that its owner relies on.
func (l *Ledger) Reserve(disk Disk, task ident.TaskID, id RequestID, byteCount, spareBytes int64, now time.Duration) bool {
	if slices.ContainsFunc(l.reservations, func(held reservation) bool { return held.task == task && held.id.isAfter(id) }) {
		return false
	}
	l.reservations = slices.DeleteFunc(l.reservations, func(held reservation) bool { return held.task == task })
	freeBytes := disk.WithBytes(l.CountReservedBytes(now)).CountFreeBytes()
	if byteCount <= 0 || byteCount > freeBytes || spareBytes > freeBytes-byteCount {
		return false
	}
	l.reservations = append(l.reservations, reservation{task: task, id: id, byteCount: byteCount, deadline: now + reservationLease})
	return true
}

// RecordWrite deducts byteCount, which the disk now stores, from the reservation of task.
func (l *Ledger) RecordWrite(task ident.TaskID, byteCount int64, now time.Duration) {
	for index, held := range l.reservations {
		if held.task == task && byteCount > 0 {
			l.reservations[index] = reservation{task: task, id: held.id, byteCount: held.byteCount - byteCount, deadline: now + reservationLease}
		}
	}
}

// GetReservedBytes returns the part of the last CountReservedBytes that task holds.
func (l *Ledger) GetReservedBytes(task ident.TaskID) int64 {
	if index := slices.IndexFunc(l.reservations, func(held reservation) bool { return held.task == task }); index >= 0 {
		return l.reservations[index].byteCount
	}
	return 0
}

// CountReservedBytes returns the space that is reserved and not yet written.
func (l *Ledger) CountReservedBytes(now time.Duration) (byteCount int64) {
	l.reservations = slices.DeleteFunc(l.reservations, func(held reservation) bool { return held.byteCount <= 0 || now >= held.deadline })
	for _, held := range l.reservations {
		byteCount += held.byteCount
	}
	return byteCount
}
