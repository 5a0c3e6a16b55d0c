package replog

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

const (
	// maxWriteBytes bounds the entries of one write, unless it has only one. It also bounds what a follower is sent
	// before its first reply says which entries it has.
	maxWriteBytes = 64 << 10
	// writeOverheadBytes is what a write counts against follower.urgentBytes besides its entries.
	writeOverheadBytes = 2 << 10

	// noticeDelay is how long a new first index or commit index waits for a write that can carry it.
	noticeDelay = 500 * time.Millisecond
	// maxUnannouncedBytes bounds the committed entries that followers of an idle log do not know to be committed. A
	// failover copies them before it can commit.
	maxUnannouncedBytes = 16 << 10

	// maxQueuedBytes and maxQueuedBulkBytes keep the network from dropping writes, and repair from filling its queue.
	maxQueuedBytes     = 8 << 20
	maxQueuedBulkBytes = 4 << 20
)

// advanceCommit commits what this node and all required followers have fsynced.
func (l *Log) advanceCommit() {
	if l.phase != phaseOpen {
		return
	}
	if index := l.findCommittableIndex(); index > l.commitIndex {
		l.commitEntries(index)
	}
}

func (l *Log) findCommittableIndex() uint64 {
	index := min(l.lastIndex, l.findEnd(l.synced))
	for _, f := range l.listRequiredFollowers() {
		index = min(index, l.findEnd(f.held))
	}
	return index
}

func (l *Log) commitEntries(commitIndex uint64) {
	l.assertCommittable(commitIndex)
	byteCount := l.markCommitted(commitIndex)
	l.addUncommittedBytes(-byteCount)
	l.service.server.pacer.recordBytes(byteCount)
	l.window.RecordCommit(byteCount, l.env.Clock.Now())
	l.local.NoteCommit(l.epoch, commitIndex)
	l.observer.OnCommit(commitIndex)
}

func (l *Log) handleWriteReply(from ident.Member, reply *replogpb.WriteReply) {
	holdings, isValid := manifest.DecodeHoldings(reply.GetHoldings())
	if !isValid {
		return
	}
	l.peers.noteAnswer(from.Name)
	if f := findByName(l.listRequiredFollowers(), from.Name); f != nil && f.member == from && reply.Counter >= f.joinCounter {
		previousLossTime := f.lossTime
		l.discardOvertakenPoll(f, reply)
		f.recordReply(holdings, reply, l.env.Clock.Now())
		if f.lossTime != previousLossTime {
			l.rewindForwardedWrites() // f has not passed on what it never received.
		}
		if reply.RepairWindowBytes > 0 {
			f.repairWindowBytes = int(min(reply.RepairWindowBytes, maxQueuedBulkBytes))
			f.storedBytes = min(reply.StoredBytes, flowcontrol.MaxDiskBytes)
		} else if reply.IsRefused && l.disks.reservation.isGranted() {
			l.disks.releaseReservation() // The follower no longer has that space.
		}
		l.noteTrim(holdings.FirstIndex)
	}
}

// replicateTail fsyncs the local replica and, concurrently, sends each follower what it lacks of the last segment.
func (l *Log) replicateTail() {
	if l.needsSync {
		l.needsSync = false
		l.marks.NoteWrite()
		stored := slices.Clone(l.localExtents())
		l.env.Store.SyncWithin(l.chooseSyncDelay(), func() {
			l.synced = stored
			l.scheduleAdvance()
		})
	}
	written := l.listWrittenFollowers()
	for _, f := range written {
		if !f.isAwaited() {
			f.progressTime = l.env.Clock.Now()
		}
		if l.uncommittedBytes > maxForwarderBytes { // The recovery waits for the end of a large record, which a chain reaches sooner.
			f.urgentBytes = 0
		}
	}
	forwarder, target := l.chooseForwarder()
	if forwarder != nil {
		l.sendChainedTail(forwarder, target)
	}
	for _, f := range written {
		if f != forwarder && f != target || l.hasOversizedWrite(forwarder) {
			f.isWaitingForDisk = l.sendEntries(f, nil, platform.ClassData, l.commitIndex+1, l.lastIndex, l.countTailBudget(f))
		}
		if l.isNoticeDue(f) {
			l.sendEmptyWrite(f)
		}
		l.watchProgress(f)
	}
}

// countTailBudget returns the size of the uncommitted entries that still fit in the window of f.
func (l *Log) countTailBudget(f *follower) int {
	if !f.hasAnswered {
		return maxWriteBytes - f.tail.byteCount
	}
	return 2*int(l.window.ComputeLimitBytes(flowcontrol.LinkUsage{})) - f.tail.byteCount
}

// sendEntries sends the local entries from firstIndex to lastIndex that f neither holds nor has been sent, until
// budgetBytes is used up. It reports whether it stopped at a full disk. f passes those that target needs next on to it,
// unless target is nil.
func (l *Log) sendEntries(f, target *follower, class platform.Class, firstIndex, lastIndex uint64, budgetBytes int) (isWaitingForDisk bool) {
	name, queue, maxBytes := f.member.Name, &f.tail, maxWriteBytes
	if class == platform.ClassBulk {
		queue, maxBytes = &f.repair, maxRepairWriteBytes
	}
	for index := max(firstIndex, f.acknowledgedNotice.firstIndex); budgetBytes > 0; {
		if index = l.layout.FindMissing(f.sent, index); index > lastIndex {
			break
		}
		if !l.isStoredLocally(index) {
			index = l.layout.FindHeld(l.localExtents(), index)
			continue
		}
		// One write is always allowed, so that other senders on the path cannot starve this log.
		mayWait := class == platform.ClassData && f.urgentBytes == 0 && len(queue.writes) > 0
		if isQueueFull(l.env, name, class) || mayWait && l.env.Network.IsCongested(name, l.outbox.state.GetFlow(l.task)) {
			l.alarm.FireWithin(platform.CongestionPollInterval)
			break
		}
		entries := l.loadEntries(index, min(lastIndex, l.layout.FindHeld(f.sent, index)-1), flowcontrol.ScaleToLink(maxBytes, l.service.measureLinkRate()))
		extent, byteCount, _ := measureEntries(entries)
		if byteCount == 0 {
			continue // The entry is damaged, and no longer stored locally.
		}
		// The reported usage includes this log's own reservation.
		isReserved := class == platform.ClassData && l.disks.reservation.isGranted()
		if !isReserved && !l.disks.admitsWrite(f, class, queue.byteCount+byteCount) {
			l.RefreshDiskUsage()
			return true
		}
		write, sent := &replogpb.Write{Entries: entries}, sentWrite{extent: extent, byteCount: byteCount, counter: l.counter}
		if target != nil && l.canForward(target, extent, byteCount) {
			write.ForwardTo = target.member.Encode()
			l.recordForwardedWrite(target, sent)
		}
		l.sendWrite(f, class, write, byteCount)
		f.recordEntries(queue, sent, l.env.Clock.Now())
		budgetBytes -= byteCount
	}
	return false
}

// isNoticeDue reports whether f needs a write although there is no entry to send.
func (l *Log) isNoticeDue(f *follower) bool {
	current := l.buildNotice()
	if f.needsWrite || f.sentNotice.manifestCounter < current.manifestCounter {
		return true
	}
	hasTrim := f.sentNotice.firstIndex < current.firstIndex
	if hasTrim && l.peers.get(f.member.Name).usage.IsFilling() {
		return true
	}
	if !hasTrim && l.committedBytes-f.announcedBytes < maxUnannouncedBytes {
		return false
	}
	if f.noticeDeadline == 0 {
		f.noticeDeadline = l.env.Clock.Now() + scaleInterval(l.env, noticeDelay)
	}
	return l.hasPassed(f.noticeDeadline)
}

func (l *Log) buildNotice() notice {
	if l.phase < phasePublishing {
		return notice{firstIndex: l.firstIndex}
	}
	return notice{manifestCounter: l.layout.Version.Counter, firstIndex: l.firstIndex}
}

func (l *Log) sendEmptyWrite(f *follower) { l.sendWrite(f, platform.ClassData, &replogpb.Write{}, 0) }

// sendWrite adds the state of the log to write, whose entries have byteCount bytes.
func (l *Log) sendWrite(f *follower, class platform.Class, write *replogpb.Write, byteCount int) {
	write.Ballot, write.Counter, write.Incarnation = l.encodeBallot(l.ballot), l.counter, f.member.Incarnation
	write.IsPreparation, write.ReplacesEarlierBounds = l.isPreparing(), controlstate.GenerationOf(l.epoch) > 0
	write.CommitIndex, write.FirstIndex = l.commitIndex, l.firstIndex
	l.hasWrittenFormerFollower = l.hasWrittenFormerFollower || slices.Contains(l.formerFollowers, f)
	write.BacklogWeight = uint32(l.getBacklogWeight())
	l.service.ownedBacklogs.SetWeight(l.task, int64(write.BacklogWeight), l.env.Clock.Now())
	if class != platform.ClassBulk {
		current := l.buildNotice()
		if f.sentNotice.manifestCounter < current.manifestCounter {
			write.Manifest = l.layout.Encode()
		}
		if f.urgentBytes = max(f.urgentBytes-byteCount-writeOverheadBytes, 0); f.urgentBytes > 0 && l.priority != ident.PriorityBulk {
			class = platform.ClassUrgent
		}
		f.recordNotice(current, l.committedBytes)
	}
	write.Class, write.IsMove = uint32(class), class == platform.ClassBulk && l.isMove()
	if class == platform.ClassBulk {
		class = l.getRepairClass()
	}
	l.sendMessage(f.member.Name, class, &replogpb.Message{Body: &replogpb.Message_Write{Write: write}})
}

func isQueueFull(env platform.Env, name string, class platform.Class) bool {
	if class == platform.ClassBulk {
		return env.Network.QueuedBytes(name) > maxQueuedBulkBytes
	}
	return env.Network.QueuedBytes(name) > maxQueuedBytes
}
