package replog

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
)

const (
	followerCount = manifest.ReplicaCount - 1
	// recoveryUrgentBytes is follower.urgentBytes after a failure.
	recoveryUrgentBytes = 32 << 10

	// slowLinkBytesPerSecond and maxTransferAllowance extend a timeout by the time that queued bytes may take.
	slowLinkBytesPerSecond = 512 << 10
	maxTransferAllowance   = 4 * time.Second
	// observationLifetime is how long a timeout or a full disk counts against a candidate.
	observationLifetime = 30 * time.Second
)

// reviewState is the progress of a planned change of followers.
type reviewState uint8

const (
	reviewDone reviewState = iota
	reviewDue
	// reviewProbing waits for a candidate to answer a probe.
	reviewProbing
	// reviewAnswered follows reviewProbing when some node has answered one.
	reviewAnswered
)

// maintainFollowers keeps two working followers.
//
// It does nothing in phasePublishing. A new segment starts after the commit index, so until the adopted entries are
// committed its manifest would name replicas that lack them. That phase waits only for witnesses.
func (l *Log) maintainFollowers() {
	if l.phase == phasePublishing {
		return
	}
	if count := followerCount + l.countSpares(); len(l.followers) < count || slices.ContainsFunc(l.followers, l.isBroken) {
		l.replaceFollowers(count)
	} else if l.phase == phaseOpen && (l.review == reviewDue || l.review == reviewAnswered) {
		l.reviewFollowers()
	}
	l.vacancyCount = followerCount
	for _, f := range l.followers {
		if !f.stall.isOverdue() && !l.isGone(f) {
			l.vacancyCount = max(l.vacancyCount-1, 0)
		}
	}
}

func (l *Log) isBroken(f *follower) bool {
	return f.hasTimedOut() || l.isGone(f) || l.isDegraded(f.member.Name)
}

func (l *Log) isDegraded(name string) bool { return l.service.control.State().IsDegraded(name) }

// isGone reports whether others agree that the run of f has ended, as opposed to this node alone not reaching it.
func (l *Log) isGone(f *follower) bool {
	return l.peers.findLatestRun(f.member) != f.member || l.detector.Health(f.member.Name) == detector.Failed
}

// replaceFollowers brings the number of working followers to count. A broken follower for which there is no candidate
// stays, because it may recover.
func (l *Log) replaceFollowers(count int) {
	// A timeout may mean that this node is cut off. Its candidates must then have answered, or it would try the whole
	// cluster in turn.
	needsAnswer := slices.ContainsFunc(l.followers, func(f *follower) bool { return f.hasTimedOut() && !l.isGone(f) })
	if needsAnswer && l.phase == phaseOpen && !l.hearsWitnessMajority() {
		return
	}
	chosen := slices.DeleteFunc(slices.Clone(l.followers), l.isBroken)
	// One degraded node is no better than another, but it is better than a failed one.
	areFollowersWorking := len(l.followers) >= count && !slices.ContainsFunc(l.followers, func(f *follower) bool { return f.hasTimedOut() || l.isGone(f) })
	isUnusable := func(candidate ident.Member) bool {
		existing := l.findFollower(candidate.Name)
		return findByName(chosen, candidate.Name) != nil ||
			existing != nil && existing.member == l.peers.findLatestRun(existing.member) ||
			l.detector.Health(candidate.Name) == detector.Failed ||
			areFollowersWorking && l.isDegraded(candidate.Name) ||
			needsAnswer && !l.hasAnsweredRecently(candidate.Name)
	}
	// A spare must not be silent too. The witnesses that have answered the fence are not.
	isSpare := count > followerCount && !l.failover.isCreation
	isDoubtful := func(candidate ident.Member) bool {
		return isUnusable(candidate) || l.isDoubtful(candidate.Name) || isSpare && !l.hasAnsweredRecently(candidate.Name) ||
			needsAnswer && l.env.Clock.Now()-l.peers.get(candidate.Name).timeoutTime < observationLifetime // It may answer only probes.
	}
	for _, isExcluded := range [...]func(ident.Member) bool{isDoubtful, isUnusable} {
		for len(chosen) < count {
			candidate, found := l.findCandidate(chosen, isExcluded)
			if !found {
				break
			}
			chosen = append(chosen, l.addFollower(candidate))
		}
	}
	for _, broken := range l.followers {
		if len(chosen) >= count || findByName(chosen, broken.member.Name) != nil {
			continue
		}
		if l.peers.findLatestRun(broken.member) != broken.member {
			broken = l.addFollower(broken.member)
		}
		chosen = append(chosen, broken)
	}

	if !slices.ContainsFunc(chosen, func(f *follower) bool { return !slices.Contains(l.followers, f) }) {
		return
	}
	if l.phase == phaseOpen || !l.failover.isCreation {
		for _, f := range chosen {
			f.urgentBytes = recoveryUrgentBytes
		}
	}
	if l.phase == phaseOpen {
		l.openSegment(chosen)
	} else {
		l.followers = chosen
	}
}

// hearsWitnessMajority is false for an owner that can send to most witnesses but not hear them. They would store its
// manifest, which would leave the log on nodes that the next owner cannot reach.
func (l *Log) hearsWitnessMajority() bool {
	members, answerCount := l.witnesses.current.Members, 0
	for _, member := range members {
		if member.Name == l.env.Self.Name || l.hasAnsweredRecently(member.Name) {
			answerCount++
		}
	}
	return 2*answerCount > len(members)
}

// findCandidate returns the best node to join chosen. isExcluded must hold for the nodes of chosen.
func (l *Log) findCandidate(chosen []*follower, isExcluded func(ident.Member) bool) (ident.Member, bool) {
	// Placement must see a single chosen follower as eligible, so that it picks the second in another zone.
	ranked := l.rankFollowers(chosen, func(candidate ident.Member) bool {
		isPartner := len(chosen) == 1 && chosen[0].member.Name == candidate.Name
		return !isPartner && isExcluded(candidate)
	})
	for _, candidate := range ranked {
		if !isExcluded(candidate) {
			return candidate, true
		}
	}
	return ident.Member{}, false
}

// rankFollowers asks placement for followers. It offers chosen as the current ones, and then the replicas of the last
// segment, which need the least repair.
func (l *Log) rankFollowers(chosen []*follower, isExcluded func(ident.Member) bool) []ident.Member {
	isIneligible := func(member ident.Member) bool { return member.Name == l.env.Self.Name || isExcluded(member) }
	var current []ident.Member
	for _, f := range chosen {
		current = append(current, f.member)
	}
	for _, previous := range l.layout.LastSegment().Replicas {
		if len(current) < followerCount && !previous.IsZero() && findByName(chosen, previous.Name) == nil && !isIneligible(previous) {
			current = append(current, l.peers.findLatestRun(previous))
		}
	}
	return l.service.placement.RankFollowers(l.task, current, isIneligible)
}

// reviewFollowers makes a planned change: to the followers that placement prefers, or away from a full disk. The
// newcomer must first answer a probe, so that the change cannot stall a working log.
func (l *Log) reviewFollowers() {
	mayProbe := l.review == reviewDue || slices.ContainsFunc(l.followers, l.mustLeaveDisk)
	l.review = reviewDone
	hasFullFollower := slices.ContainsFunc(l.followers, l.isFull)
	if hasFullFollower {
		l.service.reviewAlarm.FireWithin(reviewRetryDelay)
	}
	// During a repair, only a follower whose copy has barely begun may go. The end of the repair requests another review.
	keepsCompleteCopies := !hasFullFollower && l.isUnderReplicated()
	preferred := l.rankFollowers(l.followers, func(candidate ident.Member) bool {
		if existing := l.findFollower(candidate.Name); existing != nil {
			return l.isFull(existing)
		}
		isExcluded := !l.allowsPlannedCopy(candidate.Name)
		if isExcluded && l.detector.Health(candidate.Name) != detector.Failed {
			l.service.reviewAlarm.FireWithin(reviewRetryDelay)
		}
		return isExcluded
	})
	isPreferred := func(f *follower) bool {
		return slices.ContainsFunc(preferred, func(member ident.Member) bool { return member.Name == f.member.Name })
	}

	chosen := slices.Clone(l.followers)
	for _, candidate := range preferred {
		position := slices.IndexFunc(chosen, func(f *follower) bool {
			return !isPreferred(f) && (!keepsCompleteCopies || l.lacksClosedEntries(f) && l.env.Clock.Now() < l.repairStartTime+repairTimeout)
		})
		switch {
		case position < 0 || findByName(chosen, candidate.Name) != nil:
		case l.hasAnsweredRecently(candidate.Name):
			chosen[position] = l.addFollower(candidate)
		default:
			l.review = reviewProbing
			l.service.reviewAlarm.FireWithin(reviewRetryDelay)
			if mayProbe {
				l.peers.sendProbe(candidate.Name)
			}
		}
	}
	if !slices.Equal(chosen, l.followers) {
		l.openSegment(chosen)
	}
}

// isDoubtful reports whether the named node should become a follower only if no other can.
func (l *Log) isDoubtful(name string) bool {
	observed, oldest := l.peers.get(name), l.env.Clock.Now()-observationLifetime
	return l.detector.Health(name) != detector.Alive ||
		observed.timeoutTime > max(oldest, observed.answerTime) ||
		observed.usageTime > oldest && !l.fitsCopy(observed.usage, flowcontrol.PurposeRepair)
}

// allowsPlannedCopy reports whether a planned change may make the named node a follower.
func (l *Log) allowsPlannedCopy(name string) bool {
	observed := l.peers.get(name)
	hasSpace := l.fitsCopy(observed.usage, l.getCopyPurpose())
	if hasSpace && slices.ContainsFunc(l.followers, l.mustLeaveDisk) {
		return l.detector.Health(name) == detector.Alive
	}
	isUsageStale := observed.usageTime <= l.env.Clock.Now()-observationLifetime
	return (hasSpace || isUsageStale) && !l.isDoubtful(name) && !l.hasTimedOutRecently(name)
}

// hasTimedOutRecently keeps a congested follower, which still answers probes, from being replaced and taken back in turn.
func (l *Log) hasTimedOutRecently(name string) bool {
	return l.env.Clock.Now()-l.peers.get(name).timeoutTime < 2*reviewRetryDelay
}

func (l *Log) isDraining(f *follower) bool {
	node, found := l.service.control.State().Node(f.member.Name)
	return found && node.Status == controlstate.NodeDraining
}

// hasAnsweredRecently is false for the nodes that fell silent together with a follower that has timed out.
func (l *Log) hasAnsweredRecently(name string) bool {
	return l.env.Clock.Now()-l.peers.get(name).answerTime < l.detector.FollowerTimeout()
}

// watchProgress repeats an empty write to a follower that misses the follower timeout, and probes its possible
// successors. The witnesses are among them, since no replacement succeeds unless most of those are reachable.
func (l *Log) watchProgress(f *follower) {
	if !f.isAwaited() {
		f.stall = retry{}
		return
	}
	deadline := f.progressTime + l.detector.FollowerTimeout()
	allowance := l.computeTransferAllowance(f)
	if l.hasAnsweredRecently(f.member.Name) {
		// The follower is congested, not gone. Replacing it would add a repair to the congestion.
		allowance = maxTransferAllowance
		if l.service.uncommittedBytes >= flowcontrol.NodeWindowBytes && l.env.Network.QueuedBytes(f.member.Name) > 0 {
			allowance *= 4 // This node's own link is the likely cause, and it would delay any other follower as much.
		}
		l.alarm.FireWithin(l.peers.get(f.member.Name).answerTime + l.detector.FollowerTimeout() - l.env.Clock.Now())
	}
	if !l.hasPassed(deadline) {
		return
	}
	l.peers.sendProbe(f.member.Name)
	if !l.hasPassed(deadline+allowance) || !l.startAttempt(&f.stall) {
		return
	}
	l.sendEmptyWrite(f)
	isFollower := func(candidate ident.Member) bool { return l.findFollower(candidate.Name) != nil }
	others := slices.DeleteFunc(slices.Clone(l.followers), func(other *follower) bool { return other == f })
	if successor, found := l.findCandidate(others, func(candidate ident.Member) bool {
		return isFollower(candidate) || l.isDoubtful(candidate.Name)
	}); found {
		l.peers.sendProbe(successor.Name)
	}
	for _, member := range l.witnesses.current.Members {
		l.peers.sendProbe(member.Name)
	}
	if f.hasTimedOut() {
		l.peers.noteTimeout(f.member.Name)
		l.scheduleAdvance()
	}
}

func (l *Log) computeTransferAllowance(f *follower) time.Duration {
	byteCount := max(f.tail.byteCount+f.repair.byteCount, l.env.Network.QueuedBytes(f.member.Name))
	return min(time.Duration(byteCount)*time.Second/slowLinkBytesPerSecond, maxTransferAllowance)
}

// openSegment closes the last segment at the commit index and opens one with followers. The tail and the manifest
// then travel concurrently, and nothing commits until both are durable.
func (l *Log) openSegment(followers []*follower) {
	l.followers = followers
	l.rewindForwardedWrites()
	l.publishManifest(l.layout.WithSegment(l.commitIndex, manifest.ReplicaSet{l.env.Self, followers[0].member, followers[1].member}))
	l.segmentVersion, l.isRepairReported = l.layout.Version, false
	l.repairStartTime = l.env.Clock.Now() + repairDelayRoundTrips*l.env.Network.RoundTripTime("")
	l.logEvent("replicas changed", "replicas", l.listReplicaNames())
}

func (l *Log) publishManifest(changed *manifest.Manifest) {
	l.layout = changed.WithVersion(l.nextVersion(), l.firstIndex, l.commitIndex)
	l.local.NoteManifest(l.layout)
	l.witnesses.publishManifest(l.layout)
}

func (l *Log) addFollower(candidate ident.Member) *follower {
	l.addHolder(candidate.Name)
	return newFollower(l.peers.findLatestRun(candidate), l.nextVersion().Counter)
}

func (l *Log) findFollower(name string) *follower { return findByName(l.followers, name) }

func findByName(followers []*follower, name string) *follower {
	for _, f := range followers {
		if f.member.Name == name {
			return f
		}
	}
	return nil
}
