package replog

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

const (
	// A repair window holds at least minRepairWindowBytes, and at least one round trip at minRepairBytesPerSecond.
	minRepairWindowBytes    = 48 << 10
	minRepairBytesPerSecond = 1 << 20
	// repairPromotionDelay is how long a repair yields to appends. Repair time decides durability, so a full link must
	// not prolong it without limit.
	repairPromotionDelay = 3 * time.Second
	maxRepairWindowBytes = 1 << 20
	// repairQueueDelay is the delay beyond the fastest write from which a link counts as full.
	repairQueueDelay = 20 * time.Millisecond
	// maxRepairWriteBytes spreads a window over several writes, so that each reply releases a short burst.
	maxRepairWriteBytes = 16 << 10
	// repairDelayRoundTrips is how long after a change of followers the repair starts. The failure that caused the
	// change also causes failovers, which need the same links until then.
	repairDelayRoundTrips = 11
	// repairTimeout is the time without progress after which repair bytes count as lost.
	repairTimeout = time.Second
)

// repairWindow bounds the repair bytes in flight to one follower by what the links carry without a queue. A queue would
// delay every append and failover on both nodes.
type repairWindow struct {
	extraBytes int
	// minLatency includes the appends before the repair, because even its first writes queue behind other repairs.
	minLatency time.Duration
}

func (w *repairWindow) getLimitBytes(roundTripTime time.Duration) int {
	roundTripTime = min(roundTripTime, cmp.Or(w.minLatency, roundTripTime), time.Second) // A queue must not raise the limit.
	return max(minRepairWindowBytes, int(roundTripTime.Seconds()*minRepairBytesPerSecond)) + w.extraBytes
}

func (w *repairWindow) recordLatency(latency time.Duration) {
	w.minLatency = min(cmp.Or(w.minLatency, latency), latency)
}

func (w *repairWindow) recordReply(byteCount int, latency time.Duration) {
	w.recordLatency(latency)
	if latency > w.minLatency+max(repairQueueDelay, w.minLatency/3) {
		byteCount = -byteCount
	}
	w.extraBytes = min(max(0, w.extraBytes+byteCount), maxRepairWindowBytes)
}

// repairQueue shares a node's repair window among its logs, those with the fewest copies first.
type repairQueue struct {
	repairs []queuedRepair
	// hasChanged is set if any of the logs has advanced since sendRepairs.
	hasChanged bool
}

type queuedRepair struct {
	log       *Log
	copyCount int
}

func (q *repairQueue) update(log *Log, copyCount int) {
	q.hasChanged = true
	if position := q.find(log); position >= 0 {
		q.repairs[position].copyCount = copyCount
	} else {
		q.repairs = append(q.repairs, queuedRepair{log: log, copyCount: copyCount})
	}
}

func (q *repairQueue) remove(log *Log) {
	if position := q.find(log); position >= 0 {
		q.repairs, q.hasChanged = slices.Delete(q.repairs, position, position+1), true
		log.service.flushAlarm.FireWithin(0)
	}
}

func (q *repairQueue) find(log *Log) int {
	return slices.IndexFunc(q.repairs, func(queued queuedRepair) bool { return queued.log == log })
}

func (q *repairQueue) sendRepairs() {
	if !q.hasChanged {
		return
	}
	q.hasChanged = false
	slices.SortStableFunc(q.repairs, func(a, b queuedRepair) int { return cmp.Compare(a.copyCount, b.copyCount) })
	// All repairs share this node's uplink, so together they get little more than the largest window.
	windowBytes, usedBytes := 0, 0
	for _, queued := range q.repairs {
		usedBytes += queued.log.countRepairBytes()
		for _, f := range queued.log.followers {
			windowBytes = max(windowBytes, f.repairWindow.getLimitBytes(queued.log.env.Network.RoundTripTime("")))
		}
	}
	budgetBytes := windowBytes + minRepairWindowBytes - usedBytes
	for _, queued := range q.repairs {
		if budgetBytes <= 0 {
			return
		}
		previousBytes := queued.log.countRepairBytes()
		queued.log.sendRepair(budgetBytes)
		budgetBytes -= queued.log.countRepairBytes() - previousBytes
	}
}

// advanceRepair records the closed segments that all three current replicas have fsynced in a new manifest. When that
// is durable, it releases the nodes that no longer hold a needed copy.
func (l *Log) advanceRepair() {
	if l.phase != phaseOpen || l.isRepairReported {
		return
	}
	// A repair must not supersede the manifest that commits wait for, nor trade a working copy for a broken one.
	if l.witnesses.isLatestDurable() && !slices.ContainsFunc(l.followers, l.isBroken) {
		l.holders = slices.DeleteFunc(l.holders, l.releaseIfUnused)
		if repaired := l.layout.WithRepairs(l.isCopied); repaired != l.layout {
			l.publishManifest(repaired)
		}
	}
	if len(l.layout.Segments) > 1 {
		if !l.hasPassed(l.repairStartTime) {
			return
		}
		l.expireRepairWrites()
		l.service.repairs.update(l, l.countCopies())
		return
	}
	l.service.repairs.remove(l)
	if !l.isUnderReplicated() {
		l.isRepairReported = true
		l.logEvent("log repaired", "replicas", l.listReplicaNames())
		l.service.reviewAlarm.FireWithin(reviewDelay)
	}
}

func (l *Log) isUnderReplicated() bool {
	return l.phase != phaseOpen || len(l.layout.Segments) > 1 || !l.witnesses.isLatestDurable() ||
		slices.ContainsFunc(l.followers, func(f *follower) bool { return !f.hasAnswered || l.isBroken(f) })
}

// lacksClosedEntries reports whether the repair of f is incomplete.
func (l *Log) lacksClosedEntries(f *follower) bool {
	return l.layout.FindMissing(f.held, l.firstIndex) < l.layout.LastSegment().FirstIndex
}

func (l *Log) isCopied(firstIndex, lastIndex uint64) bool {
	holdsAll := func(held manifest.Extents) bool {
		return l.layout.FindMissing(held, max(firstIndex, l.firstIndex)) > lastIndex
	}
	return holdsAll(l.synced) && holdsAll(l.followers[0].held) && holdsAll(l.followers[1].held)
}

// countCopies returns the least number of live replicas of any segment.
func (l *Log) countCopies() int {
	least := manifest.ReplicaCount
	for _, segment := range l.layout.Segments {
		count := 0
		for _, member := range segment.Replicas {
			if l.detector.Health(member.Name) != detector.Failed && l.peers.findLatestRun(member) == member {
				count++
			}
		}
		least = min(least, count)
	}
	return least
}

// sendRepair fetches the closed entries that this node lacks, and sends each follower those that it lacks.
func (l *Log) sendRepair(budgetBytes int) {
	closedEnd := l.layout.LastSegment().FirstIndex - 1
	// Each segment has its own fetch, so that one without a reachable replica does not block the others.
	for index := l.layout.FindMissing(l.localExtents(), l.firstIndex); index <= closedEnd; {
		_, segmentEnd := l.layout.FindSegment(index)
		if !l.fetcher.canStore(0) {
			l.disks.local.requestEviction()
			l.alarm.FireWithin(diskPollInterval)
		} else if !l.fetcher.isFetchingAny(index, segmentEnd) {
			l.fetcher.startFetch(&fetch{index: index, lastIndex: segmentEnd, maxBytes: maxWriteBytes, isRepair: true})
		}
		index = l.layout.FindMissing(l.localExtents(), segmentEnd+1)
	}
	l.fetcher.sendRequests()
	for _, f := range l.followers {
		if f.hasAnswered && f.stall.attemptCount == 0 {
			f.isRepairWaitingForDisk = l.sendEntries(f, nil, platform.ClassBulk, l.firstIndex, closedEnd, min(budgetBytes, f.repairWindow.getLimitBytes(l.env.Network.RoundTripTime(""))-f.repair.byteCount))
		}
	}
}

func (l *Log) expireRepairWrites() {
	for _, f := range l.followers {
		if len(f.repair.writes) > 0 && l.env.Network.QueuedBytes(f.member.Name) > 0 && l.hasAnsweredRecently(f.member.Name) {
			f.repair.progressTime = l.env.Clock.Now() // The writes wait for traffic of higher priority. Repeating them would add to it.
		}
		if len(f.repair.writes) > 0 && l.hasPassed(f.repair.progressTime+repairTimeout+l.computeTransferAllowance(f)) {
			f.rewindWrites()
			f.needsWrite = true // An idle log has no other write to which the follower timeout applies.
		}
	}
}

// countRepairBytes returns this log's use of the node's repair window.
func (l *Log) countRepairBytes() int {
	return l.followers[0].repair.byteCount + l.followers[1].repair.byteCount + l.fetcher.countRepairBytes()
}

func (l *Log) addHolder(name string) {
	if !slices.Contains(l.holders, name) {
		l.holders = append(l.holders, name)
	}
}

// releaseIfUnused lets the named node delete its entries, if the latest manifest is durable and does not name it. A
// failed node is sent nothing; it asks when it returns.
func (l *Log) releaseIfUnused(name string) (isUnused bool) {
	isUnused = l.phase == phaseOpen && l.witnesses.isLatestDurable() && !l.layout.NamesNode(name)
	if isUnused && l.detector.Health(name) != detector.Failed {
		release := &replogpb.Release{Counter: l.layout.Version.Counter}
		l.sendMessage(name, platform.ClassData, &replogpb.Message{Body: &replogpb.Message_Release{Release: release}})
	}
	return isUnused
}
