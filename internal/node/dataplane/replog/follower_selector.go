package replog

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/platform"
)

// observationLifetime is how long a timeout or a full disk counts against a candidate.
const observationLifetime = 30 * time.Second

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

// followerSelector decides which nodes should follow a log. It sends only probes. The Log applies its choices, and is
// safe with any of them.
type followerSelector struct {
	*session
	content   *content
	disks     *diskAdmission
	witnesses *witnessClient
	control   Control
	placement Placement
	repairs   *repairQueue
	// reviewAlarm makes a review due for all logs of the node.
	reviewAlarm *platform.Alarm
	// addFollower returns the state of a node that joins the replica set.
	addFollower          func(candidate ident.Member) *follower
	isWithinLargeMessage func() bool

	review reviewState
	// deferralTime, if not zero, is since when a planned change has been waiting.
	deferralTime time.Duration
	// suspects are the nodes that a claimant has passed: the previous owner, and its standby unless that is this node. Only
	// some nodes are told of their suspicion. It is empty once the log is open.
	suspects []string
}

// isReviewDue reports whether choosePlannedFollowers should run.
func (s *followerSelector) isReviewDue() bool {
	return s.review == reviewDue || s.review == reviewAnswered
}

func (s *followerSelector) requestReview() { s.review = reviewDue }

func (s *followerSelector) noteProbeReply() {
	if s.review == reviewProbing {
		s.review = reviewAnswered
	}
}

// countVacancies returns the number of followers that are missing, failed or long silent.
func (s *followerSelector) countVacancies(current []*follower) int {
	count := followerCount
	for _, f := range current {
		if !f.stall.isOverdue() && !s.hasFailedOrRestarted(f) {
			count--
		}
	}
	return max(count, 0)
}

// findSuccessor returns the node that would probably replace f.
func (s *followerSelector) findSuccessor(current []*follower, f *follower) (successor ident.Member, found bool) {
	others := slices.DeleteFunc(slices.Clone(current), func(other *follower) bool { return other == f })
	return s.findCandidate(others, func(candidate ident.Member) bool {
		return findByName(current, candidate.Name) != nil || s.isDeprioritized(candidate.Name)
	})
}

// isUnavailable reports whether the copy on f cannot be counted.
func (s *followerSelector) isUnavailable(f *follower) bool {
	return f.hasTimedOut() || s.hasFailedOrRestarted(f)
}

// needsReplacement includes a degraded follower, whose copy counts for as long as no other node can replace it.
func (s *followerSelector) needsReplacement(f *follower) bool {
	return s.isUnavailable(f) || s.isDegraded(f.member.Name)
}

func (s *followerSelector) isDegraded(name string) bool { return s.control.State().IsDegraded(name) }

// hasFailedOrRestarted reports whether others agree that the run of f has ended, as opposed to this node alone not reaching it.
func (s *followerSelector) hasFailedOrRestarted(f *follower) bool {
	return s.peers.findLatestRun(f.member) != f.member || s.detector.Health(f.member.Name) == detector.Failed
}

// hasUnconfirmedTimeout reports whether a follower has timed out that other nodes may still reach. This node may then be
// the one that is cut off.
func (s *followerSelector) hasUnconfirmedTimeout(current []*follower) bool {
	return slices.ContainsFunc(current, func(f *follower) bool { return f.hasTimedOut() && !s.hasFailedOrRestarted(f) })
}

// chooseReplacements returns count working followers, if there are enough candidates. A follower for which there is no
// candidate stays, because it may recover. isSpare means that count includes the spares of a failover.
func (s *followerSelector) chooseReplacements(current []*follower, count int, isSpare bool) []*follower {
	// A node that is cut off would otherwise try the whole cluster in turn.
	needsAnswer := s.hasUnconfirmedTimeout(current)
	chosen := slices.DeleteFunc(slices.Clone(current), s.needsReplacement)
	// A degraded or suspected node is no better than a degraded one, but it is better than a failed one.
	areFollowersWorking := len(current) >= count && !slices.ContainsFunc(current, s.isUnavailable)
	isUnusable := func(candidate ident.Member) bool {
		existing := findByName(current, candidate.Name)
		return findByName(chosen, candidate.Name) != nil ||
			existing != nil && existing.member == s.peers.findLatestRun(existing.member) ||
			s.detector.Health(candidate.Name) == detector.Failed ||
			areFollowersWorking && (s.isDegraded(candidate.Name) || s.detector.Health(candidate.Name) == detector.Suspected) ||
			needsAnswer && !s.hasAnsweredRecently(candidate.Name)
	}
	// A spare must not be silent too. The witnesses that have answered the fence are not.
	isDeprioritized := func(candidate ident.Member) bool {
		return isUnusable(candidate) || s.isDeprioritized(candidate.Name) || isSpare && !s.hasAnsweredRecently(candidate.Name) ||
			needsAnswer && s.env.Clock.Now()-s.peers.get(candidate.Name).timeoutTime < observationLifetime // It may answer only probes.
	}
	for _, isExcluded := range [...]func(ident.Member) bool{isDeprioritized, isUnusable} {
		for len(chosen) < count {
			candidate, found := s.findCandidate(chosen, isExcluded)
			if !found {
				break
			}
			chosen = append(chosen, s.addFollower(candidate))
		}
	}
	available := slices.DeleteFunc(slices.Clone(current), s.isUnavailable)
	for _, broken := range slices.Concat(available, current) {
		if len(chosen) >= count || findByName(chosen, broken.member.Name) != nil {
			continue
		}
		if s.peers.findLatestRun(broken.member) != broken.member {
			broken = s.addFollower(broken.member)
		}
		chosen = append(chosen, broken)
	}
	return chosen
}

// findCandidate returns the best node to join chosen. isExcluded must hold for the nodes of chosen.
func (s *followerSelector) findCandidate(chosen []*follower, isExcluded func(ident.Member) bool) (ident.Member, bool) {
	// Placement must see a single chosen follower as eligible, so that it picks the second in another zone.
	ranked := s.rankFollowers(chosen, func(candidate ident.Member) bool {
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
func (s *followerSelector) rankFollowers(chosen []*follower, isExcluded func(ident.Member) bool) []ident.Member {
	isIneligible := func(member ident.Member) bool { return member.Name == s.env.Self.Name || isExcluded(member) }
	var current []ident.Member
	for _, f := range chosen {
		current = append(current, f.member)
	}
	for _, previous := range s.content.layout.LastSegment().Replicas {
		if len(current) < followerCount && !previous.IsZero() && findByName(chosen, previous.Name) == nil && !isIneligible(previous) {
			current = append(current, s.peers.findLatestRun(previous))
		}
	}
	return s.placement.RankFollowers(s.task, current, isIneligible)
}

// choosePlannedFollowers returns the followers after a planned change: to the followers that placement prefers, or away from a full disk. The
// newcomer and a write quorum of witnesses must first answer a probe, so that the change does not stall a working log.
// repairStartTime is that of the current repair, if isUnderReplicated.
func (s *followerSelector) choosePlannedFollowers(current []*follower, isUnderReplicated bool, repairStartTime time.Duration) []*follower {
	mayProbe := s.review == reviewDue || slices.ContainsFunc(current, s.disks.mustLeaveDisk)
	s.review = reviewDone
	hasFullFollower := slices.ContainsFunc(current, s.disks.isFull)
	if hasFullFollower {
		s.reviewAlarm.FireWithin(reviewRetryDelay)
	}
	// During a repair, only a follower whose copy has barely begun may go. The end of the repair requests another review.
	keepsCompleteCopies := !hasFullFollower && isUnderReplicated
	preferred := s.rankFollowers(current, func(candidate ident.Member) bool {
		if existing := findByName(current, candidate.Name); existing != nil {
			return s.disks.isFull(existing)
		}
		isExcluded := !s.allowsPlannedCopy(current, candidate.Name)
		if isExcluded && s.detector.Health(candidate.Name) != detector.Failed {
			s.reviewAlarm.FireWithin(reviewRetryDelay)
			s.recheckCandidate(current, candidate.Name)
		}
		return isExcluded
	})
	isPreferred := func(f *follower) bool {
		return slices.ContainsFunc(preferred, func(member ident.Member) bool { return member.Name == f.member.Name })
	}

	chosen, isWaiting := slices.Clone(current), false
	for _, candidate := range preferred {
		position := slices.IndexFunc(chosen, func(f *follower) bool {
			mayAbandonRepair := s.env.Clock.Now() < repairStartTime+repairTimeout || s.content.shouldAbandonRepair(f, candidate)
			return !isPreferred(f) && (!keepsCompleteCopies || s.content.lacksClosedEntries(f) && mayAbandonRepair)
		})
		switch {
		case findByName(chosen, candidate.Name) != nil:
		case position < 0:
			s.reviewAlarm.FireWithin(reviewRetryDelay) // A manifest that is not durable yet requests no review when it is.
		case s.prepareChange(current, candidate, mayProbe):
			chosen[position] = s.addFollower(candidate)
		default:
			isWaiting = true
		}
	}
	if !isWaiting {
		s.deferralTime = 0
	}
	return chosen
}

// recheckCandidate asks an excluded node whether its link or its disk has recovered. It may have no other reason to send anything.
func (s *followerSelector) recheckCandidate(current []*follower, name string) {
	if s.env.Budget.IsBehind() {
		return
	}
	s.peers.sendPaddedProbe(name)
	if observed := s.peers.get(name); s.env.Clock.Now()-max(observed.usageTime, observed.probeTime) >= reviewRetryDelay &&
		!s.disks.fitsCopy(observed.usage, s.getCopyPurpose(current)) {
		s.peers.sendProbe(name)
	}
}

// prepareChange reports whether a planned change may make candidate a follower now, and otherwise works towards that.
//
// An optional change waits while this node is behind, but not for ever: the preferred followers also save traffic, so a
// lasting overload may end only with them.
func (s *followerSelector) prepareChange(current []*follower, candidate ident.Member, mayProbe bool) (isAdmitted bool) {
	now, budget := s.env.Clock.Now(), s.env.Budget
	s.deferralTime = cmp.Or(s.deferralTime, now)
	isRequired := s.getCopyPurpose(current) == flowcontrol.PurposeRepair || now >= s.deferralTime+observationLifetime && s.repairs.isEmpty()
	switch {
	case !isRequired && budget.IsBehind():
	case !s.hasAnsweredRecently(candidate.Name):
		if mayProbe {
			s.peers.sendProbe(candidate.Name)
		}
		s.review = reviewProbing
	case !s.witnesses.hearsWriteQuorum():
		s.witnesses.probeMembers()
		s.review = reviewProbing
	case s.getCopyPurpose(current) != flowcontrol.PurposeRepair && s.isWithinLargeMessage():
		s.reviewAlarm.FireWithin(scaleInterval(s.env, reviewDelay))
	case isRequired && budget.AdmitRepair(platform.WorkFollowerChange), !isRequired && budget.AdmitOptional(platform.WorkFollowerChange):
		return true
	default:
		s.reviewAlarm.FireWithin(scaleInterval(s.env, reviewDelay))
	}
	s.reviewAlarm.FireWithin(reviewRetryDelay)
	return false
}

// isDeprioritized reports whether the named node should become a follower only if no other can.
func (s *followerSelector) isDeprioritized(name string) bool {
	observed, oldest := s.peers.get(name), s.env.Clock.Now()-observationLifetime
	return s.detector.Health(name) != detector.Alive || slices.Contains(s.suspects, name) || observed.needsPaddedProbe ||
		observed.timeoutTime > max(oldest, observed.answerTime) ||
		observed.usageTime > oldest && !s.disks.fitsCopy(observed.usage, flowcontrol.PurposeRepair)
}

// allowsPlannedCopy reports whether a planned change may make the named node a follower.
func (s *followerSelector) allowsPlannedCopy(current []*follower, name string) bool {
	observed := s.peers.get(name)
	hasSpace := s.disks.fitsCopy(observed.usage, s.getCopyPurpose(current))
	if hasSpace && slices.ContainsFunc(current, s.disks.mustLeaveDisk) {
		return s.detector.Health(name) == detector.Alive && !observed.needsPaddedProbe
	}
	isUsageStale := observed.usageTime <= s.env.Clock.Now()-observationLifetime
	return (hasSpace || isUsageStale) && !s.isDeprioritized(name) && !s.hasTimedOutRecently(name)
}

// hasTimedOutRecently keeps a congested follower, which still answers probes, from being replaced and taken back in turn.
func (s *followerSelector) hasTimedOutRecently(name string) bool {
	observed := s.peers.get(name)
	return s.env.Clock.Now()-observed.timeoutTime < observed.exclusionDuration
}

func (s *followerSelector) isDraining(f *follower) bool {
	node, found := s.control.State().Node(f.member.Name)
	return found && node.Status == controlstate.NodeDraining
}

// getCopyPurpose returns the priority of a planned change of followers, which depends on its reason.
func (s *followerSelector) getCopyPurpose(current []*follower) flowcontrol.Purpose {
	if slices.ContainsFunc(current, s.disks.mustLeaveDisk) || slices.ContainsFunc(current, s.isDraining) ||
		s.placement.IsConfinedToOneZone(current[0].member, current[1].member) {
		return flowcontrol.PurposeRepair
	}
	return flowcontrol.PurposeOptional
}
