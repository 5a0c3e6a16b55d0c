package replog

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

const (
	// initialRepairWindowBytes applies until a follower has granted a window.
	initialRepairWindowBytes = 3 * maxRepairWriteBytes
	// repairPromotionDelay is how long a repair yields to appends. Repair time decides durability, so a full link must
	// not prolong it without limit.
	repairPromotionDelay = 3 * time.Second
	// maxRepairWriteBytes spreads a window over several writes, so that each reply releases a short burst.
	maxRepairWriteBytes = 16 << 10
	// repairDelayRoundTrips is how long after a change of followers the repair starts. The failure that caused the
	// change also causes failovers, which need the same links until then.
	repairDelayRoundTrips = 11
	// repairTimeout is the time without progress after which repair bytes count as lost.
	repairTimeout = time.Second
)

// repairQueue shares a node's repair window among its logs, those with the fewest copies first, and then by priority.
type repairQueue struct {
	repairs []queuedRepair
	// window is that of this node's uplink. inFlightBytes is its use after the last sendRepairs.
	window        flowcontrol.RecoveryWindow
	inFlightBytes int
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

func (q *repairQueue) isEmpty() bool { return len(q.repairs) == 0 }

func (q *repairQueue) find(log *Log) int {
	return slices.IndexFunc(q.repairs, func(queued queuedRepair) bool { return queued.log == log })
}

func (q *repairQueue) countInFlightBytes() (byteCount int) {
	for _, queued := range q.repairs {
		byteCount += queued.log.countRepairBytes()
	}
	return byteCount
}

func (q *repairQueue) sendRepairs(env platform.Env) {
	if !q.hasChanged {
		return
	}
	q.hasChanged = false
	slices.SortStableFunc(q.repairs, func(a, b queuedRepair) int {
		return cmp.Or(cmp.Compare(a.copyCount, b.copyCount), cmp.Compare(a.log.priority.GetRank(), b.log.priority.GetRank()))
	})
	inFlightBytes := q.countInFlightBytes()
	windowBytes := recordDelivery(env, &q.window, max(0, q.inFlightBytes-inFlightBytes))
	q.inFlightBytes = inFlightBytes
	for _, queued := range q.repairs {
		if q.inFlightBytes >= windowBytes {
			return
		}
		log, previousBytes := queued.log, queued.log.countRepairBytes()
		if massFailure := &log.service.massFailure; massFailure.isPacingRepairs(queued.copyCount) {
			massFailure.sendPacedRepair(log)
		} else {
			log.sendRepair(windowBytes - q.inFlightBytes)
		}
		q.inFlightBytes += log.countRepairBytes() - previousBytes
	}
}

// advanceRepair records the closed segments that all three current replicas have fsynced in a new manifest. When that
// is durable, it releases the nodes that no longer hold a needed copy.
func (l *Log) advanceRepair() {
	if l.phase != phaseOpen || l.isRepairReported {
		return
	}
	// A repair must not supersede the manifest that commits wait for, nor trade a working copy for a broken one.
	if l.witnesses.isLatestDurable() && !slices.ContainsFunc(l.followers, l.selector.isUnavailable) {
		if !l.hasWrittenFormerFollower { // Only a newer manifest releases it.
			l.holders = slices.DeleteFunc(l.holders, l.releaseIfUnused)
		}
		if repaired := l.layout.WithRepairs(l.isCopied); repaired != l.layout || l.hasWrittenFormerFollower {
			l.hasWrittenFormerFollower = false
			l.publishManifest(repaired)
		}
	}
	if len(l.layout.Segments) > 1 {
		if !l.hasPassed(l.repairStartTime) {
			return
		}
		l.expireRepairWrites()
		if l.mayAwaitTrim() {
			l.service.repairs.remove(l)
			l.alarm.FireWithin(repairTimeout)
			return
		}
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
		slices.ContainsFunc(l.followers, func(f *follower) bool { return !f.hasAnswered || l.selector.isUnavailable(f) })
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

func (l *Log) getRepairClass() platform.Class {
	if l.env.Clock.Now() >= l.repairStartTime+scaleInterval(l.env, repairPromotionDelay) {
		return platform.ClassData
	}
	return platform.ClassBulk
}

func (l *Log) isMove() bool { return l.countCopies() == manifest.ReplicaCount }

// DeferRepair omits the entries before obsoleteIndex from repairs, until the next call. The caller must be about to trim them.
func (l *Log) DeferRepair(obsoleteIndex uint64) {
	if obsoleteIndex < l.obsoleteIndex {
		l.scheduleAdvance()
	}
	l.obsoleteIndex = obsoleteIndex
}

// findRepairStart returns the first index that a repair copies.
func (c *content) findRepairStart() uint64 { return max(c.firstIndex, c.obsoleteIndex) }

// sendRepair fetches the closed entries that this node lacks, and sends each follower those that it lacks.
func (l *Log) sendRepair(budgetBytes int) {
	closedEnd := l.layout.LastSegment().FirstIndex - 1
	// Each segment has its own fetch, so that one without a reachable replica does not block the others.
	for index := l.layout.FindMissing(l.localExtents(), l.findRepairStart()); index <= closedEnd; {
		_, segmentEnd := l.layout.FindSegment(index)
		if !l.fetcher.canStore(0) {
			l.disks.local.requestEviction()
			l.alarm.FireWithin(diskPollInterval)
		} else if !l.fetcher.isFetchingAny(index, segmentEnd) {
			l.fetcher.startFetch(&fetch{index: index, lastIndex: segmentEnd, maxBytes: maxWriteBytes, isRepair: true})
			l.service.server.recordCopy(l.task, l.isMove(), 0)
		}
		index = l.layout.FindMissing(l.localExtents(), segmentEnd+1)
	}
	l.fetcher.sendRequests()
	for _, f := range l.followers {
		if f.hasAnswered && f.stall.attemptCount == 0 {
			f.isRepairWaitingForDisk = l.sendEntries(f, nil, platform.ClassBulk, l.findRepairStart(), closedEnd, min(budgetBytes, f.repairWindowBytes-f.repair.byteCount))
		}
	}
}

func (l *Log) expireRepairWrites() {
	for _, f := range l.followers {
		if len(f.repair.writes) > 0 && l.env.Network.QueuedBytes(f.member.Name) > 0 && l.hasAnsweredRecently(f.member.Name) {
			f.repair.progressTime = l.env.Clock.Now() // The writes wait for traffic of higher priority. Repeating them would add to it.
		}
		timeout := repairTimeout + l.computeFollowerTimeout(f)
		if len(f.repair.writes) == 0 || !l.hasPassed(f.repair.progressTime+timeout) {
			continue
		}
		transferTime := min(l.findTransferTime(f, platform.ClassBulk), f.repair.progressTime+maxQueueTime)
		if transferTime > f.repair.progressTime || l.env.Network.QueuedBytes(f.member.Name) > 0 {
			timeout += maxTransferAllowance // A full link loses packets in bursts.
		}
		if l.hasPassed(max(transferTime, f.repair.progressTime) + timeout) {
			f.rewindRepair()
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
		release := &replogpb.Release{Ballot: l.encodeBallot(l.layout.Version.Epoch), Counter: l.layout.Version.Counter}
		l.sendMessage(name, platform.ClassData, &replogpb.Message{Body: &replogpb.Message_Release{Release: release}})
	}
	return isUnused
}

// recordCopy counts a copy of task's closed entries to this node against its recovery budget, and returns that copy's window.
// The least window admits one write at a time, so that no copy starves, and its owner learns when the window grows.
func (s *server) recordCopy(task ident.TaskID, isMove bool, byteCount int) (windowBytes int) {
	now, priority := s.env.Clock.Now(), flowcontrol.PriorityRepair
	if isMove {
		priority = flowcontrol.PriorityMove
	}
	s.recovery.RecordTransfer(task, priority, now, now+2*computeReplyTimeout(s.env, ""))
	return max(1, s.recovery.ComputeShare(priority, recordDelivery(s.env, &s.downlink, byteCount), now))
}

// recordDelivery returns the size of window. Only the uplink's rate is measured, so it stands for the downlink's too.
func recordDelivery(env platform.Env, window *flowcontrol.RecoveryWindow, byteCount int) (windowBytes int) {
	return window.RecordDelivery(byteCount, env.Network.MeasureUplink().BytesPerSecond, env.Network.RoundTripTime(""), env.Clock.Now())
}

// GetRecoveryBudget returns the budget that all transfers of recovery data to this node share.
func (s *Service) GetRecoveryBudget() *flowcontrol.RecoveryBudget { return &s.server.recovery }
