package replog

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
)

// follower is what an owner tracks of one node for as long as it stays in the replica set.
type follower struct {
	member ident.Member
	// joinCounter is the version counter at which the node joined. Replies to earlier writes do not count, because the
	// node may have been released in between.
	joinCounter uint64
	hasAnswered bool
	// answeredCounter is the highest version counter of a write that the node has accepted.
	answeredCounter uint64

	// held is fsynced on the follower. sent is held and what is in flight.
	held, sent manifest.Extents
	// tail carries the entries of the last segment, and repair those of closed segments.
	tail, repair transfer
	// repairWindowBytes is the follower's last grant.
	repairWindowBytes int
	// sentNotice and acknowledgedNotice track what writes carry besides entries.
	sentNotice, acknowledgedNotice notice
	// announcedBytes is content.committedBytes at the last write.
	announcedBytes int64
	// noticeDeadline, if not zero, is when a write without entries is sent unless another write precedes it.
	noticeDeadline time.Duration
	// needsWrite forces a write, and awaitsReply is set from a write on the tail until the next reply.
	needsWrite, awaitsReply bool

	// progressTime is when the follower last acknowledged something new, or the owner began to wait.
	progressTime time.Duration
	// transferTime is the last result of Log.findTransferTime for a late reply.
	transferTime time.Duration
	// poll counts the empty writes that were sent since the follower timeout passed. pollCounter is the version counter
	// of the first that has no reply, or 0.
	poll        retry
	pollCounter uint64
	// isPollOvertaken means that a forwarded write has followed that poll.
	isPollOvertaken bool
	// stall counts the probes of possible successors since the follower timeout passed.
	stall retry
	// urgentBytes is how much more of the tail is sent as ClassUrgent, because a recovery waits for it.
	urgentBytes int
	// isWaitingForDisk is set while the tail is held back because the follower's disk would refuse it.
	isWaitingForDisk bool
	// isRepairWaitingForDisk is the same for closed segments. storedBytes is the replica's size after its last repair write.
	isRepairWaitingForDisk bool
	storedBytes            int64
	// evictionDeadline is until when the follower's request to be replaced holds.
	evictionDeadline time.Duration
	// lastForwardedIndex is the last entry that was sent through the other follower.
	lastForwardedIndex uint64
	// lossTime is when a poll last showed that writes were lost.
	lossTime time.Duration
	// firstLossTime, if not zero, is the first lossTime since the follower last acknowledged something new.
	firstLossTime time.Duration
}

// notice is the state that a follower must learn even if no entry follows.
type notice struct{ manifestCounter, firstIndex uint64 }

func newFollower(member ident.Member, joinCounter uint64) *follower {
	return &follower{member: member, joinCounter: joinCounter, repairWindowBytes: initialRepairWindowBytes, needsWrite: true, lossTime: never}
}

// recordNotice records that a write on the tail carries current, and the commit index at committedBytes.
func (f *follower) recordNotice(current notice, committedBytes int64) {
	f.sentNotice, f.announcedBytes, f.noticeDeadline = current, committedBytes, 0
	f.needsWrite, f.awaitsReply = false, true
}

// recordEntries records write on queue, which is f.tail or f.repair.
func (f *follower) recordEntries(queue *transfer, write sentWrite, now time.Duration) {
	f.sent.Add(write.extent)
	if len(queue.writes) == 0 {
		queue.progressTime = now
	}
	queue.writes = append(queue.writes, write)
	queue.byteCount += write.byteCount
}

// recordPoll records an empty write with a counter that no earlier write has.
func (f *follower) recordPoll(counter uint64) { f.pollCounter = cmp.Or(f.pollCounter, counter) }

// isAwaited reports whether a reply is outstanding for anything but repair, which may be slow on a working link.
func (f *follower) isAwaited() bool {
	return f.awaitsReply || len(f.tail.writes) > 0 ||
		f.acknowledgedNotice.manifestCounter < f.sentNotice.manifestCounter ||
		f.acknowledgedNotice.firstIndex < f.sentNotice.firstIndex
}

// hasTimedOut reports whether the follower missed the follower timeout and then one more reply timeout. The second
// keeps a pause of the owner from counting against the follower.
func (f *follower) hasTimedOut() bool { return f.stall.attemptCount > 1 }

// getStallStartTime returns since when the follower has been awaited without progress. Lost writes do not restart that.
func (f *follower) getStallStartTime() time.Duration {
	return max(cmp.Or(f.firstLossTime, f.progressTime), f.transferTime)
}

// hasRepeatedLosses reports whether writes were lost again without progress. The transfers on the link are then those of others.
func (f *follower) hasRepeatedLosses() bool {
	return f.firstLossTime != 0 && f.lossTime > f.firstLossTime
}

// recordReply records a reply.
func (f *follower) recordReply(holdings manifest.Holdings, reply *replogpb.WriteReply, now time.Duration) {
	f.answeredCounter = max(f.answeredCounter, reply.Counter)
	previous := f.acknowledgedNotice
	f.acknowledgedNotice = notice{
		manifestCounter: max(previous.manifestCounter, reply.ManifestCounter),
		firstIndex:      max(previous.firstIndex, holdings.FirstIndex),
	}
	firstIndex := f.acknowledgedNotice.firstIndex
	for _, extents := range [...]*manifest.Extents{&f.held, &f.sent} {
		extents.AddAll(holdings.Extents)
		extents.Trim(firstIndex)
	}
	f.repair.removeHeldWrites(f.held, firstIndex, now)
	hasProgressed := f.tail.removeHeldWrites(f.held, firstIndex, now) || len(f.tail.writes) == 0 && f.acknowledgedNotice != previous

	isLost := false
	if f.pollCounter != 0 && reply.Counter >= f.pollCounter {
		isLost, f.pollCounter = f.lacksWritesBefore(f.pollCounter), 0
	}
	if isLost {
		f.lossTime, f.firstLossTime = now, cmp.Or(f.firstLossTime, now)
	}
	if hasProgressed {
		f.firstLossTime, f.stall = 0, retry{}
	}
	if isLost || reply.IsRefused && reply.RepairWindowBytes == 0 {
		f.rewindTail()
	}
	if reply.IsRefused && reply.RepairWindowBytes > 0 {
		f.rewindRepair()
	}
	if isLost && now < f.getStallStartTime()+maxTransferTime {
		f.stall = retry{}
	}
	if isLost || hasProgressed {
		f.progressTime, f.poll = now, retry{}
	}
	f.hasAnswered, f.awaitsReply, f.needsWrite = true, false, false
}

// lacksWritesBefore reports whether a write on the tail that was sent before the version counter reached counter is unacknowledged.
func (f *follower) lacksWritesBefore(counter uint64) bool {
	if len(f.tail.writes) > 0 {
		return f.tail.writes[0].counter < counter
	}
	return f.acknowledgedNotice.manifestCounter < f.sentNotice.manifestCounter && f.sentNotice.manifestCounter < counter
}

// rewindTail treats the writes in flight on the tail as lost.
func (f *follower) rewindTail() {
	f.tail, f.sentNotice, f.lastForwardedIndex = transfer{}, f.acknowledgedNotice, 0
	f.needsWrite = f.needsWrite || f.awaitsReply
	f.resetSent()
}

// rewindRepair treats the repair writes in flight as lost.
func (f *follower) rewindRepair() {
	f.repair = transfer{}
	f.resetSent()
}

func (f *follower) resetSent() {
	f.sent = slices.Clone(f.held)
	for _, write := range slices.Concat(f.tail.writes, f.repair.writes) {
		f.sent.Add(write.extent)
	}
}

// transfer is a queue of unacknowledged writes.
type transfer struct {
	writes    []sentWrite
	byteCount int
	// progressTime is when the oldest write became the oldest.
	progressTime time.Duration
}

type sentWrite struct {
	extent    manifest.Extent
	byteCount int
	// counter is the log's version counter when the write was sent.
	counter uint64
}

// removeHeldWrites removes the oldest writes whose entries are all held or before firstIndex.
func (t *transfer) removeHeldWrites(held manifest.Extents, firstIndex uint64, now time.Duration) (hasProgressed bool) {
	count := 0
	for _, write := range t.writes {
		write.extent.First = max(write.extent.First, firstIndex)
		if write.extent.First <= write.extent.Last && !held.Covers(write.extent) {
			break
		}
		count++
		t.byteCount -= write.byteCount
		t.progressTime = now
	}
	t.writes = slices.Delete(t.writes, 0, count)
	return count > 0
}
