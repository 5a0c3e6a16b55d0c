package replog

import (
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replica"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

const (
	// restoreEpoch marks the reads of a restorer and their replies. No owner has it.
	restoreEpoch = 0
	// damageReportLifetime is how many intervals between the reads of a restorer an owner counts its replica as damaged.
	damageReportLifetime = 3
)

// computeRestoreInterval separates the reads of a restorer that no node has answered.
func computeRestoreInterval(env platform.Env) time.Duration {
	return min(computeRetryDelay(env, 1), maxTransferAllowance)
}

// restorer replaces the damaged entries of this node's replicas with copies from other nodes. Epoch and index name the
// content of an entry, so any node can be the source, and neither an owner nor a quorum is needed.
type restorer struct {
	env      platform.Env
	control  Control
	outbox   *outbox
	replicas *replica.Store
	// onChange runs when an entry of task was found damaged or was restored.
	onChange func(task ident.TaskID)

	alarm     *platform.Alarm
	isDamaged map[ident.TaskID]bool
}

func newRestorer(env platform.Env, control Control, outbox *outbox, replicas *replica.Store, onChange func(ident.TaskID)) *restorer {
	r := &restorer{env: env, control: control, outbox: outbox, replicas: replicas, onChange: onChange, isDamaged: map[ident.TaskID]bool{}}
	r.alarm = platform.NewAlarm(env.Clock, r.requestEntries)
	env.Store.WatchDamage(platform.SpaceEntries, r.handleDamage)
	return r
}

func (r *restorer) handleDamage(stream platform.Stream, index uint64) {
	task, epoch := replica.DecodeEntryStream(stream)
	r.replicas.GetOrCreate(task).MarkDamaged(epoch, index)
	r.isDamaged[task] = true
	r.alarm.FireWithin(0)
	r.onChange(task)
}

// requestEntries starts a sequence of reads for each damaged replica.
func (r *restorer) requestEntries() {
	for _, task := range slices.Sorted(maps.Keys(r.isDamaged)) {
		local, found := r.replicas.Find(task)
		if !found || len(local.Damaged()) == 0 {
			delete(r.isDamaged, task)
			r.env.Logger.Info("replica restored", "task", task.String())
			continue
		}
		extent := r.chooseExtent(local)
		for _, source := range r.listSources(task, local, extent.First) {
			r.sendRead(source, task, extent)
		}
		r.alarm.FireWithin(computeRestoreInterval(r.env))
	}
}

// chooseExtent returns the range from one damaged entry to the last of its epoch. It starts at a random one, because no
// node may have the first, and prefers those that belong to the log.
func (r *restorer) chooseExtent(local *replica.Replica) manifest.Extent {
	damaged := local.Damaged()
	chosen := damaged[r.env.Random.IntN(len(damaged))]
	chosen.First += r.env.Random.Uint64N(chosen.Last - chosen.First + 1)
	if known, _ := local.KnownManifest(); known != nil {
		for _, from := range []uint64{local.Holdings().FirstIndex, chosen.First} {
			if index := known.FindHeld(damaged, from); index < manifest.MaxIndex {
				epoch, _ := known.FindRun(index)
				chosen = manifest.Extent{Epoch: epoch, First: index}
			}
		}
	}
	for _, extent := range damaged {
		if extent.Epoch == chosen.Epoch {
			chosen.Last = extent.Last
		}
	}
	return chosen
}

func (r *restorer) listSources(task ident.TaskID, local *replica.Replica, index uint64) (names []string) {
	if record, found := r.control.State().Task(task); found {
		names = append(names, record.Owner.Name, record.Standby)
	}
	if known, _ := local.KnownManifest(); known != nil {
		holders, _ := known.FindSegment(index)
		for position, current := range known.LastSegment().Replicas {
			names = append(names, current.Name, holders[position].Name)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" || name == r.env.Self.Name })
}

func (r *restorer) sendRead(source string, task ident.TaskID, extent manifest.Extent) {
	read := &replogpb.Read{EntryEpoch: extent.Epoch, FirstIndex: extent.First, LastIndex: extent.Last, MaxBytes: maxWriteBytes}
	r.outbox.queueMessage(source, platform.ClassData, &replogpb.Message{Task: uint64(task), Epoch: restoreEpoch, Body: &replogpb.Message_Read{Read: read}})
}

// handleReply stores the entries that are still damaged, and then continues with the source that delivered them first.
func (r *restorer) handleReply(source string, task ident.TaskID, entries *replogpb.Entries) {
	local, found := r.replicas.Find(task)
	if _, _, isValid := measureEntries(entries); !found || !isValid {
		return
	}
	hasProgressed := false
	for offset, data := range entries.GetData() {
		if index := entries.FirstIndex + uint64(offset); local.Damaged().Contains(entries.Epoch, index) {
			local.Put(entries.Epoch, index, data)
			hasProgressed = true
		}
	}
	if !hasProgressed {
		return
	}
	r.onChange(task)
	r.env.Store.Sync(func() {
		if len(local.Damaged()) > 0 {
			r.sendRead(source, task, r.chooseExtent(local))
		}
	})
}

func (s *Service) handleDamageChange(task ident.TaskID) {
	if log, found := s.logs[task]; found {
		log.needsSync = true
		log.scheduleAdvance()
	}
}

// restoreTail keeps every uncommitted entry on the local replica, because no other node need have it. Appended entries
// are still in memory. An adopted one is not, so the epoch ends, and the next failover decides whether it is needed.
func (l *Log) restoreTail() {
	for l.isAdopted() && len(l.local.Damaged()) > 0 {
		index := l.layout.FindHeld(l.local.Damaged(), l.commitIndex+1)
		switch {
		case index > l.lastIndex:
			return
		case index <= l.failover.adoptedIndex:
			l.markFenced()
			return
		}
		storeEntries(l.local, l.loadEntries(index, index, 0))
		l.needsSync = true
	}
}

// noteDamageReport takes a read of the named node's restorer.
func (l *Log) noteDamageReport(from string, read *replogpb.Read) {
	if !l.isAdopted() || read.GetFirstIndex() < l.firstIndex {
		return
	}
	if epoch, _ := l.layout.FindRun(read.FirstIndex); epoch != read.EntryEpoch {
		return
	}
	l.damageReportDeadline = l.env.Clock.Now() + damageReportLifetime*computeRestoreInterval(l.env)
	// A restored entry causes no acknowledgement, but a repeated write does.
	if f := l.findFollower(from); f != nil && l.layout.FindMissing(f.held, read.FirstIndex) <= read.LastIndex {
		f.rewindTail()
		f.rewindRepair()
		l.scheduleAdvance()
	}
}

// hasDamagedReplica reports whether some node is known to have a damaged copy of an entry of the log.
func (l *Log) hasDamagedReplica() bool {
	return l.env.Clock.Now() < l.damageReportDeadline || l.isAdopted() && l.layout.FindHeld(l.local.Damaged(), l.firstIndex) <= l.lastIndex
}
