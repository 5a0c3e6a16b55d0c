package replog

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/platform"
)

// A prepared takeover leaves one round for after the verdict, and runs that beside consensus.
//
//  1. At the suspicion, the next owner claims a ballot at the witnesses and copies its tail to its future followers.
//     Neither stops the owner, whose commits involve no witness. Most suspicions end here, and the owner outbids the claim.
//  2. At the verdict, it fences a replica, runs the task with the ballot as its epoch, and sends its manifest together
//     with the first entries.
//  3. It commits when that manifest is durable. Consensus records the new owner, before or afterwards.

// claim is the state of a Log that started before its assignment.
type claim struct {
	// previous is the task's record at the claim, and expected the one after the assignment.
	previous, expected *controlstate.Task
	// suspects is the initial followerSelector.suspects.
	suspects []string
	// hasVerdict means that the owner counts as failed.
	hasVerdict bool
	// isLocal means that only a local decider has reached that verdict.
	isLocal bool
	// isRepeated means that this node has run the task on an earlier claim that expected the same epoch.
	isRepeated         bool
	hasRequestedSuffix bool
	// followsRejection means that this claim replaces one whose ballot was too low.
	followsRejection bool
	// expiry withdraws the claim.
	expiry *platform.Alarm
}

// WatchTakeovers adds a listener that must Open the log of a task whose assignment to this node has not committed yet.
// It gets the record that the task will then have, and the claimed ballot.
func (s *Service) WatchTakeovers(listener func(expected *controlstate.Task, ballot uint64)) {
	s.takeoverListeners = append(s.takeoverListeners, listener)
}

// ClaimLog prepares the failover that would turn a task's record into expected. hasVerdict starts that failover.
// A node that is behind does not prepare: most suspicions are then caused by delay.
func (s *Service) ClaimLog(record, expected *controlstate.Task, hasVerdict bool) {
	if hasVerdict || !s.env.Budget.IsBehind() {
		s.claimLog(record, expected, record.Owner.Name, hasVerdict, false)
	}
	if log := s.logs[record.ID]; hasVerdict && log != nil && log.claim != nil {
		log.claim.isLocal = false
	}
}

// TakeOverLog is ClaimLog at a local verdict, for which no voter has proposed an assignment.
func (s *Service) TakeOverLog(record, expected *controlstate.Task) {
	if log := s.logs[record.ID]; log != nil && (!log.isPreparing() || log.claim.hasVerdict) {
		return
	}
	s.claimLog(record, expected, record.Owner.Name, true, false)
	if log := s.logs[record.ID]; log != nil {
		log.claim.isLocal = true
	} else {
		s.proposeIfRangeIsClosed(record, expected)
	}
}

// proposeIfRangeIsClosed follows a local verdict without a claim. If the owner was replacing its witnesses, no rival can commit
// either, so the standby need not wait for the later verdict of a voter.
func (s *Service) proposeIfRangeIsClosed(record, expected *controlstate.Task) {
	isClosed := s.replicas.GetOrCreate(record.ID).Accepted().Epoch >= record.GetBaseBallot()+maxClaimOffset
	if isClosed && record.Standby == s.env.Self.Name && s.control.IsConnected() && !s.env.Budget.IsBehind() {
		s.renewer.proposeTakeover(record, expected)
	}
}

func (s *Service) claimLog(record, expected *controlstate.Task, suspect string, hasVerdict, mayRepeat bool) {
	log := s.logs[record.ID]
	if log != nil && log.isPreparing() && !log.isClaimValid(expected) {
		log.Close()
		log = nil
	}
	if log == nil {
		log = s.startClaim(record, expected, suspect, mayRepeat)
	}
	if log == nil || !log.isPreparing() {
		return
	}
	log.claim.expected, log.claim.hasVerdict = expected, log.claim.hasVerdict || hasVerdict
	log.assumeKnownManifest()
	log.scheduleAdvance()
}

// startClaim returns nil if the task must wait for its assignment. Unless mayRepeat, that includes a second takeover by this
// node: subscribers notice one with the same expected epoch only through lookups.
func (s *Service) startClaim(record, expected *controlstate.Task, suspect string, mayRepeat bool) *Log {
	local := s.replicas.GetOrCreate(record.ID)
	ballot := max(record.GetBaseBallot(), local.Accepted().Epoch) + 1
	if record.Standby != s.env.Self.Name {
		ballot++ // The standby has probably made a claim of its own.
	}
	maxOffset, isRepeated := uint64(maxClaimOffset), s.renewer.isRequesting(expected)
	if expected.IsLogOnly {
		maxOffset = maxLogOnlyClaimOffset
	}
	if !record.HasClaims || record.Witnesses.Generation == 0 || isSalvage(expected) || local.IsFenced(ballot) ||
		ballot > record.GetBaseBallot()+maxOffset || isRepeated && !mayRepeat {
		return nil
	}
	log := newLog(s, expected, ballot, nil)
	log.claim = &claim{previous: record, suspects: []string{suspect}, isRepeated: isRepeated, expiry: platform.NewAlarm(s.env.Clock, log.withdrawClaim)}
	if record.Standby != s.env.Self.Name && record.Standby != expected.Standby {
		log.claim.suspects = append(log.claim.suspects, record.Standby)
	}
	log.selector.suspects = log.claim.suspects
	log.startFailover()
	for _, name := range [...]string{expected.Standby, expected.SecondStandby} {
		standby, found := s.control.State().Node(name)
		if found && (len(log.followers) == 0 || !s.placement.IsConfinedToOneZone(log.followers[0].member, standby.Member)) {
			candidate := log.addFollower(standby.Member)
			candidate.urgentBytes = recoveryUrgentBytes
			log.followers = append(log.followers, candidate)
		}
	}
	log.claim.expiry.Reset(max(renewalDelay, 2*getFailureTimeout(s.env))) // Only some nodes hear that a suspicion has ended.
	return log
}

// isPreparing reports whether the Log is a claim that has not begun to take over.
func (l *Log) isPreparing() bool { return l.observer == nil }

// isClaimValid reports whether the claim was made for task, and no higher ballot is known.
func (l *Log) isClaimValid(task *controlstate.Task) bool {
	return l.isOpenedFor(task) && !l.isFenced && l.local.Accepted().Epoch == l.epoch && !l.local.IsFenced(l.epoch)
}

// isOpenedFor reports whether task has the epoch and the witnesses with which the Log started.
func (l *Log) isOpenedFor(task *controlstate.Task) bool {
	return task.Epoch == l.assignedEpoch && task.Witnesses.Generation == l.witnesses.current.Generation
}

func (l *Log) canTakeOver(task *controlstate.Task) bool {
	return l.isPreparing() && l.isClaimValid(task) && l.witnesses.isFenceComplete()
}

// advanceClaim lets the task start. The listeners run outside of advanceProtocol, as for an assignment.
func (l *Log) advanceClaim() {
	if !l.isPreparing() {
		return
	}
	if l.witnesses.isFenceComplete() {
		l.local.NoteManifest(l.witnesses.latest) // The suspect may have been replaced already.
		l.requestSuffix()
	}
	isReady := func() bool {
		return l.phase == phaseFencing && l.isPreparing() && l.claim.hasVerdict && l.canTakeOver(l.claim.expected) &&
			(!l.claim.isLocal || l.witnesses.latest.LastSegment().Replicas[0].Name == l.claim.previous.Owner.Name) // Another node may have taken over.
	}
	if !isReady() {
		return
	}
	l.env.Clock.AfterFunc(0, func() {
		for _, listener := range l.service.takeoverListeners {
			if isReady() {
				listener(l.claim.expected, l.epoch)
			}
		}
	})
}

// takeOver stops the previous owner. From here on, the task needs a new assignment even if the proposed one fails.
func (l *Log) takeOver(observer Observer) {
	l.observer = observer
	l.local.Fence(l.epoch)
	l.needsSync = true
	l.witnesses.finishFence()
	l.service.renewer.assignIfUnchanged(l.claim.previous.Epoch, l.claim.expected)
	l.applyRecord()
	l.scheduleAdvance()
}

// requestAssignment follows the first durable manifest of a local takeover. An earlier proposal could end a rival that
// commits. While the previous owner stays failed, the voters reach the same verdict, and assign all of its tasks in one command.
func (l *Log) requestAssignment() {
	if l.claim == nil || !l.claim.isLocal || l.witnesses.isAssigned {
		return
	}
	l.env.Clock.AfterFunc(successionDelay, func() {
		if l.claim.isLocal && !l.service.renewer.awaitsVoters(l.task, l.claim.previous.Epoch) {
			l.hastenAssignment()
		}
	})
}

func (l *Log) hastenAssignment() {
	if l.phase == phaseOpen && !l.isFenced {
		l.service.renewer.hastenTakeover(l.claim.expected)
	}
}

// hastenAssignments precedes the renewals of the named node, which has turned out to be alive.
func (s *Service) hastenAssignments(name string) {
	for _, log := range s.listLogs() {
		if log.claim != nil && log.claim.previous.Owner.Name == name && !log.witnesses.isAssigned {
			log.hastenAssignment()
		}
	}
}

// withdrawClaims ends the claims that need the failure of the named node.
func (s *Service) withdrawClaims(name string) {
	for _, log := range slices.DeleteFunc(s.listLogs(), func(log *Log) bool { return !log.isPreparing() }) {
		previous := log.claim.previous
		if (previous.Owner.Name == name || previous.Standby == name) && !log.claim.hasVerdict {
			log.withdrawClaim()
		}
	}
}

func (l *Log) withdrawClaim() {
	if l.phase != phaseClosed && l.isPreparing() {
		l.Close()
		l.reportClaim()
	}
}

// isPassedEarly reports whether a fenced Log has lost to a rival that no assignment should follow. That is a claim which has
// overtaken its first fence, as one does after a short fade, or another claimant in the previous range.
func (l *Log) isPassedEarly() bool {
	fence := l.witnesses.rejectingFence
	return l.ballot < l.assignedEpoch || l.phase == phaseFencing && fence > l.assignedEpoch && fence <= l.assignedEpoch+maxClaimOffset
}

// repeatRejectedClaim follows reportClaim. Only replicas learn of an owner's bids, and only soon after them, so a first claim may be
// too low. One repetition corrects that, and two rivals cannot continue to pass each other.
func (l *Log) repeatRejectedClaim() {
	s, rejected := l.service, l.claim
	record, found := s.control.State().Task(l.task)
	if l.witnesses.rejectingFence < l.epoch || rejected.followsRejection || !found || record.Epoch != rejected.previous.Epoch || s.logs[l.task] != nil {
		return
	}
	s.claimLog(record, rejected.expected, rejected.suspects[0], rejected.hasVerdict, rejected.isRepeated)
	if repeated := s.logs[l.task]; repeated != nil {
		repeated.claim.followsRejection, repeated.claim.isLocal = true, rejected.isLocal
	} else if rejected.isLocal {
		s.proposeIfRangeIsClosed(record, rejected.expected)
	}
}

// reportClaim tells the owner to outbid a claim that has ended, so that its next change of followers need not.
func (l *Log) reportClaim() {
	if fence := l.witnesses.rejectingFence; fence < controlstate.ComputeNextRange(l.epoch) {
		l.local.Accept(manifest.Version{Epoch: fence}) // The next claim starts above it.
	}
	if record, found := l.service.control.State().Task(l.task); found && record.Epoch < l.assignedEpoch {
		l.service.server.collector.sendInquiry(record, max(l.epoch, l.witnesses.rejectingFence))
	}
}
