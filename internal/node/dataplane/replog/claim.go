package replog

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// A prepared takeover leaves one round for after the verdict, and runs that beside consensus.
//
//  1. At the suspicion, the next owner claims a ballot at the witnesses and copies its tail to its future followers.
//     Neither stops the owner, whose commits involve no witness. Most suspicions end here, and the owner outbids the claim.
//  2. At the verdict, it fences a replica, runs the task with the ballot as its epoch, and sends its manifest together
//     with the first entries.
//  3. It commits once its assignment shows that the witnesses were still those that it asked.

// claim is the state of a Log that started before its assignment.
type claim struct {
	// previous is the task's record at the claim, and expected the one after the assignment.
	previous, expected *controlstate.Task
	// isProposed means that a voter has reached its verdict and proposed the assignment.
	isProposed bool
}

// WatchTakeovers adds a listener that must Open the log of a task whose assignment to this node has not committed yet.
// It gets the record that the task will then have.
func (s *Service) WatchTakeovers(listener func(expected *controlstate.Task)) {
	s.takeoverListeners = append(s.takeoverListeners, listener)
}

// ClaimLog prepares the failover that would turn a task's record into expected. isProposed starts that failover.
func (s *Service) ClaimLog(record, expected *controlstate.Task, isProposed bool) {
	log := s.logs[record.ID]
	if log != nil && log.isPreparing() && !log.isClaimValid(expected) {
		log.Close()
		log = nil
	}
	if log == nil {
		log = s.startClaim(record, expected)
	}
	if log == nil || !log.isPreparing() {
		return
	}
	log.claim.expected, log.claim.isProposed = expected, log.claim.isProposed || isProposed
	log.assumeKnownManifest()
	log.scheduleAdvance()
}

// startClaim returns nil if the task must wait for its assignment.
func (s *Service) startClaim(record, expected *controlstate.Task) *Log {
	local := s.replicas.GetOrCreate(record.ID)
	ballot := max(record.GetBaseBallot(), local.Accepted().Epoch) + 1
	if record.Standby != s.env.Self.Name {
		ballot++ // The standby has probably made a claim of its own.
	}
	if !record.HasClaims || record.Witnesses.Generation == 0 || isSalvage(expected) || local.IsFenced(ballot) ||
		ballot > record.GetBaseBallot()+maxClaimOffset {
		return nil
	}
	log := newLog(s, expected, ballot, nil)
	log.claim, log.selector.suspect = &claim{previous: record}, record.Owner.Name
	log.startFailover()
	for _, name := range [...]string{expected.Standby, expected.SecondStandby} {
		if standby, found := s.control.State().Node(name); found {
			candidate := log.addFollower(standby.Member)
			candidate.urgentBytes = recoveryUrgentBytes
			log.followers = append(log.followers, candidate)
		}
	}
	s.env.Clock.AfterFunc(renewalDelay, log.withdrawClaim) // Only some nodes hear that a suspicion has ended.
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

// reportTakeover lets the task start. The listeners run outside of advanceProtocol, as for an assignment.
func (l *Log) reportTakeover() {
	isReady := func() bool {
		return l.phase == phaseFencing && l.isPreparing() && l.claim.isProposed && l.canTakeOver(l.claim.expected)
	}
	if !isReady() {
		return
	}
	l.env.Clock.AfterFunc(0, func() {
		for _, listener := range l.service.takeoverListeners {
			if isReady() {
				listener(l.claim.expected)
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

// withdrawClaims ends the claims on the logs of the named node.
func (s *Service) withdrawClaims(owner string) {
	for _, log := range slices.DeleteFunc(s.listLogs(), func(log *Log) bool { return !log.isPreparing() }) {
		if log.claim.previous.Owner.Name == owner && !log.claim.isProposed {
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

// reportClaim tells the owner to outbid a claim that has ended, so that its next change of followers need not.
func (l *Log) reportClaim() {
	if record, found := l.service.control.State().Task(l.task); found && record.Epoch < l.assignedEpoch {
		l.service.server.collector.sendInquiry(record, max(l.epoch, l.witnesses.rejectingFence))
	}
}
