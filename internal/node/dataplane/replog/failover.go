package replog

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/diskmark"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
)

// maxSpareCount bounds the candidates that a failover adds to its first two.
const maxSpareCount = 2

// failover is the state of a Log until it is open. Creation is the failover of an empty log without witnesses.
type failover struct {
	isCreation bool
	startTime  time.Duration
	// replies has the reply of each replica of the last segment of the highest manifest, or nil.
	replies      [manifest.ReplicaCount]*fencedReplica
	fenceRequest retry
	// adoptedIndex is the last index that earlier owners contribute to the log.
	adoptedIndex uint64

	spareCount    int
	spareDeadline time.Duration
}

type fencedReplica struct {
	member ident.Member
	// held includes damaged.
	held, damaged manifest.Extents
	lacksHistory  bool
}

// startFailover registers the Log. Unless that is a claim, the local replica has been fenced.
//
// If this node is a replica of the last segment that it knows, it assumes that manifest and copies the tail to
// candidates while it fences the witnesses. The assumption decides only what is sent early: entries are stored by
// content, and every later step judges what the candidates hold by the manifest that the witnesses report.
func (l *Log) startFailover() {
	l.service.logs[l.task], l.failover.startTime = l, l.env.Clock.Now()
	l.local.Accept(l.nextVersion())
	if l.failover.isCreation = !l.witnesses.hasMembers(); l.failover.isCreation {
		l.layout = manifest.NewEmpty()
	}
	l.assumeKnownManifest()
}

func (l *Log) assumeKnownManifest() {
	l.needsSync = true
	known, commitIndex := l.local.KnownManifest()
	if known == nil || l.failover.isCreation || precedesGeneration(known, l.epoch) {
		return
	}
	if replicas := known.LastSegment().Replicas; slices.Contains(replicas[:], l.env.Self) {
		l.assumeManifest(known, commitIndex)
	}
}

func (l *Log) assumeManifest(assumed *manifest.Manifest, commitIndex uint64) {
	l.layout = assumed
	l.raiseBounds(max(assumed.FirstIndex, l.local.Holdings().FirstIndex), max(assumed.CommitIndex, commitIndex))
	l.lastIndex = l.findEnd(l.localExtents())
}

func (l *Log) advanceFailover() {
	if l.phase == phaseFencing && !l.isPreparing() {
		l.finishFencing()
	}
	if l.phase == phaseAdopting {
		l.finishAdopting()
	}
	if l.phase == phaseCopying {
		l.finishCopying()
	}
	if l.phase == phasePublishing {
		l.finishPublishing()
	}
}

func (l *Log) finishFencing() {
	if l.failover.isCreation {
		l.adoptEntries()
		return
	}
	if l.witnesses.fence != nil && !l.witnesses.finishFence() {
		return
	}
	highest := l.witnesses.latest
	l.logEvent("log fenced")
	l.phase = phaseAdopting
	l.local.ReplaceEarlierBounds(highest.WriterEpoch(), highest.FirstIndex, highest.CommitIndex)
	holdings := l.local.ReportToFailover(l.epoch)
	holdings.LacksHistory = l.local.LacksHistory(highest.WriterEpoch(), l.epoch)
	l.assumeManifest(highest, l.limitSalvagedCommitIndex(highest, holdings))
	for _, segment := range highest.Segments {
		for _, member := range segment.Replicas {
			l.addHolder(member.Name)
		}
	}
	l.recordFencedReplica(l.env.Self, holdings)
	// The manifest must stay on live witnesses even if the failover has to wait for a replica.
	l.service.reviewAlarm.FireWithin(reviewDelay)
}

func (l *Log) handleFenceReplicaReply(from ident.Member, reply *replogpb.Holdings) {
	if holdings, isValid := manifest.DecodeHoldings(reply); isValid && l.phase == phaseAdopting {
		l.raiseBounds(holdings.FirstIndex, l.limitSalvagedCommitIndex(l.layout, holdings))
		l.recordFencedReplica(from, holdings)
	}
}

func (l *Log) recordFencedReplica(member ident.Member, holdings manifest.Holdings) {
	for position, named := range l.layout.LastSegment().Replicas {
		if member.HasSameDisk(named) {
			l.failover.replies[position] = &fencedReplica{member: member, held: holdings.Extents, damaged: holdings.Damaged, lacksHistory: holdings.LacksHistory}
		}
	}
}

// finishAdopting fixes the content once the local replica has every entry that may have committed. Any further entries
// that it has of the same run are uncommitted, and adopting them is as correct as dropping them.
func (l *Log) finishAdopting() {
	for _, candidate := range l.followers {
		l.raiseBounds(candidate.acknowledgedNotice.firstIndex, 0)
	}
	l.lastIndex = l.findEnd(l.localExtents())
	requiredIndex, isKnown := l.findRequiredIndex()
	if isKnown && l.lastIndex >= requiredIndex {
		l.adoptEntries()
		return
	}
	if isKnown && !l.fetcher.isFetching(l.lastIndex+1) {
		l.fetcher.cancelAll()
		l.fetcher.startFetch(&fetch{index: l.lastIndex + 1, lastIndex: requiredIndex, maxBytes: maxFetchBytes})
	}
	// Replicas that have replied are asked again: one may have restarted and lost the entries that it reported.
	if l.startAttempt(&l.failover.fenceRequest) {
		if _, isUnavailable := l.fetcher.findUnavailable(); isUnavailable {
			l.discardAbsentReplies()
		}
		for _, named := range l.layout.LastSegment().Replicas {
			request := &replogpb.Message_FenceReplica{FenceReplica: &replogpb.FenceReplica{WriterEpoch: l.layout.WriterEpoch()}}
			l.sendAttempt(&l.failover.fenceRequest, named.Name, &replogpb.Message{Body: request})
		}
	}
}

// discardAbsentReplies discards the replies of replicas that have since become lost or absent, because they may list
// uncommitted entries that no other node has. This is as safe as a loss of those replies in the network.
func (l *Log) discardAbsentReplies() {
	for position, reply := range l.failover.replies {
		if reply != nil && l.isAbsent(&l.failover.fenceRequest, reply.member) {
			l.failover.replies[position] = nil
		}
	}
}

// findRequiredIndex returns an upper bound of what earlier owners have committed and can still commit.
//
// An unrestarted replica gives one by itself. A restarted replica may have been rolled back, so without an unrestarted
// one the bound is the longest reply, if canTrustRestarted.
func (l *Log) findRequiredIndex() (requiredIndex uint64, isKnown bool) {
	shortestUnrestarted, longestRestarted := manifest.MaxIndex, uint64(0)
	for position, reply := range l.failover.replies {
		switch {
		case reply == nil || l.isDamaged(reply):
		case reply.lacksHistory:
			longestRestarted = max(longestRestarted, l.findEnd(reply.held))
		case reply.member == l.layout.LastSegment().Replicas[position]:
			shortestUnrestarted = min(shortestUnrestarted, l.findEnd(reply.held))
		default:
			longestRestarted = max(longestRestarted, l.findEnd(reply.held))
		}
	}
	if shortestUnrestarted != manifest.MaxIndex {
		return shortestUnrestarted, true
	}
	return longestRestarted, l.canTrustRestarted()
}

// isDamaged reports whether a replica cannot read an entry that it has stored and this node lacks. It then counts as lost:
// it is not complete, and the entry may be an uncommitted one that no other node has.
func (l *Log) isDamaged(reply *fencedReplica) bool {
	return l.layout.FindHeld(reply.damaged, l.lastIndex+1) <= l.findEnd(reply.held)
}

// canTrustRestarted reports whether one of the restarted replicas that have replied has every committed entry.
//
// If all three have replied or are lost, that holds unless three disks have lost data, and disk marks serve only to
// detect that. A replica that is merely absent may have the only copy, so disk marks must then confirm another.
func (l *Log) canTrustRestarted() bool {
	request := &l.failover.fenceRequest
	hasIntact, hasUnverified, areOthersLost := false, false, true
	for position, named := range l.layout.LastSegment().Replicas {
		switch reply := l.failover.replies[position]; {
		case reply != nil && (l.isDamaged(reply) || l.hasDeletedLog(reply)):
		case reply != nil:
			verdict := l.verifyDisk(request, named, reply.member)
			hasIntact = hasIntact || verdict == diskmark.Intact
			hasUnverified = hasUnverified || verdict == diskmark.Unknown && l.isAuditComplete(request, reply.member)
		case !l.isAbsent(request, named):
			return false
		case !l.isLost(request, named):
			areOthersLost = false
		}
	}
	return hasIntact || hasUnverified && areOthersLost && request.isOverdue()
}

func (l *Log) adoptEntries() {
	l.phase = phaseCopying
	l.failover.adoptedIndex = l.lastIndex
	// The claim of another node may have written entries to the local replica.
	l.needsSync = l.needsSync || !slices.Equal(l.synced, l.localExtents())
	clear(l.failover.replies[:])
	l.fetcher.cancelAll()
	l.local.ReplaceEarlierBounds(l.epoch, l.firstIndex, l.commitIndex)
	l.layout = l.layout.WithRun(l.lastIndex+1, l.epoch)
	l.observer.OnAdopted(l.lastIndex)
}

// finishCopying opens a segment on the first two candidates that have fsynced the adopted tail. The manifest must not
// be sent earlier: the next owner could adopt it together with a replica that lacks committed entries.
func (l *Log) finishCopying() {
	adoptedIndex := l.failover.adoptedIndex
	complete := slices.DeleteFunc(slices.Clone(l.followers), func(candidate *follower) bool {
		return !candidate.hasAnswered || l.findEnd(candidate.held) < adoptedIndex
	})
	if len(complete) >= followerCount && l.findEnd(l.synced) >= adoptedIndex {
		l.phase = phasePublishing
		l.openSegment(complete[:followerCount])
		if !l.witnesses.hasMembers() {
			l.witnesses.moveTo(l.service.placement.ChooseWitnesses(l.task))
		}
	}
}

func (l *Log) finishPublishing() {
	// A manifest that was written again for a higher ballot names the same segment.
	if !l.isSegmentDurable() {
		return
	}
	l.phase, l.isSalvaging, l.selector.suspects = phaseOpen, false, nil
	l.commitIndex = l.failover.adoptedIndex
	l.logEvent("log opened")
	l.requestAssignment()
	l.service.reviewAlarm.FireWithin(reviewDelay)
	l.commitEntries(l.findCommittableIndex())
}

// countSpares returns how many candidates the failover needs beyond two. It adds one whenever a reply timeout passes
// without two answers, and keeps the slow ones, so that a spare can only shorten the failover.
func (l *Log) countSpares() int {
	state := &l.failover
	if l.phase > phaseCopying {
		return 0
	}
	answerCount := 0
	for _, candidate := range l.followers {
		if (candidate.hasAnswered || l.isWorthAwaiting(candidate)) && !candidate.isWaitingForDisk {
			answerCount++
		}
	}
	if answerCount < followerCount && state.spareCount < maxSpareCount && l.hasPassed(state.spareDeadline) {
		if state.spareDeadline != 0 {
			state.spareCount++
		}
		timeout := computeReplyTimeout(l.env, "")
		if state.isCreation {
			timeout = computeRetryDelay(l.env, 1)
		}
		state.spareDeadline = l.env.Clock.Now() + timeout
		l.alarm.FireWithin(timeout)
	}
	return state.spareCount
}

// isWorthAwaiting reports whether candidate stores the log, and has just answered another request of this failover. A spare
// that overtook it would save a retransmission, and cost a copy of the whole log.
func (l *Log) isWorthAwaiting(candidate *follower) bool {
	replicas, answerTime := l.layout.LastSegment().Replicas, l.peers.get(candidate.member.Name).answerTime
	return slices.Contains(replicas[:], candidate.member) && answerTime > l.failover.startTime &&
		!l.hasPassed(min(answerTime, l.failover.startTime+l.detector.FollowerTimeout())+l.detector.FollowerTimeout())
}
