package replog

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/replog/replica"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

// localDisk accounts for the space on this node's disk, which its own logs share with those that it follows.
type localDisk struct {
	env      platform.Env
	control  Control
	outbox   *outbox
	replicas *replica.Store

	ledger flowcontrol.Ledger
	// logCount is valid until logCountDeadline.
	logCount         int64
	logCountDeadline time.Duration
	nextEvictionTime time.Duration
}

func (d *localDisk) measure() flowcontrol.Disk {
	now := d.env.Clock.Now()
	if now >= d.logCountDeadline {
		d.logCount, d.logCountDeadline = int64(len(d.replicas.ListTasksWithEntries())), now+diskPollInterval
	}
	disk := flowcontrol.MeasureDisk(d.env.Store).WithBytes(d.ledger.CountReservedBytes(now))
	disk.LogCount = d.logCount
	return disk
}

// measureFor counts the reservation of task as free, because it is for the writes of task.
func (d *localDisk) measureFor(task ident.TaskID) flowcontrol.Disk {
	disk := d.measure()
	return disk.WithBytes(-d.ledger.GetReservedBytes(task))
}

func (d *localDisk) reserveSpace(task ident.TaskID, epoch uint64, request *replogpb.Reservation) (isGranted bool) {
	id := flowcontrol.RequestID{Epoch: epoch, Number: request.GetId()}
	return d.ledger.Reserve(flowcontrol.MeasureDisk(d.env.Store), task, id, request.GetByteCount(), request.GetSpareBytes(), d.env.Clock.Now())
}

func (d *localDisk) recordWrite(task ident.TaskID, byteCount int) {
	d.ledger.RecordWrite(task, int64(byteCount), d.env.Clock.Now())
}

// requestEviction asks the owner of one followed log to replace this node, at most once per diskPollInterval. A follower
// can be any node, whereas the owner's replica must be here. The log is random, because some fit on no other disk.
func (d *localDisk) requestEviction() {
	if d.env.Clock.Now() < d.nextEvictionTime {
		return
	}
	d.nextEvictionTime = d.env.Clock.Now() + diskPollInterval
	followed := slices.DeleteFunc(d.replicas.ListTasksWithEntries(), func(id ident.TaskID) bool {
		task, found := d.control.State().Task(id)
		return !found || task.Owner.Name == d.env.Self.Name || !d.control.State().IsLive(task.Owner)
	})
	if len(followed) > 0 {
		task, _ := d.control.State().Task(followed[d.env.Random.IntN(len(followed))])
		eviction := &replogpb.Message_Eviction{Eviction: &replogpb.Eviction{}}
		d.outbox.queueMessage(task.Owner.Name, platform.ClassData, &replogpb.Message{Task: uint64(task.ID), Epoch: task.Epoch, Body: eviction})
	}
}
