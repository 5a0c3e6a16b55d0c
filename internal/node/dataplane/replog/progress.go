package replog

import (
	"time"

	"furrow.example/furrow/internal/platform"
)

// maxTransferAllowance is how long a transfer may make no progress while the other node answers small requests.
const maxTransferAllowance = 4 * time.Second

// maxQueueTime is the time after which a repair write or a read is repeated although its link makes progress. No poll shows
// their loss, so that progress may be of other messages. The first transmission still counts when it arrives.
const maxQueueTime = time.Minute

// watchProgress decides whether an awaited follower is late, has lost writes, is stalled or is silent. Only the last two lead
// to its replacement, which would add a repair to the load that makes a follower late.
func (l *Log) watchProgress(f *follower) {
	if !f.isAwaited() {
		f.poll, f.stall, f.firstLossTime = retry{}, retry{}, 0
		return
	}
	timeout := l.computeFollowerTimeout(f)
	if l.hasPassed(f.progressTime+timeout) && !f.hasRepeatedLosses() {
		f.transferTime = max(f.transferTime, l.findTransferTime(f, platform.ClassData))
	}
	l.pollFollower(f, timeout)

	answerTime := max(f.progressTime, l.peers.get(f.member.Name).answerTime)
	// A transfer that fills the link also delays the probes.
	silenceStartTime := min(max(answerTime, f.transferTime), min(answerTime, f.getStallStartTime())+maxTransferTime)
	// A probe would add nothing to a write that the network cannot deliver.
	if l.hasPassed(silenceStartTime+timeout/2) && l.env.Network.MeasureDelivery(f.member.Name).Silence < timeout/4 {
		l.peers.sendProbe(f.member.Name)
	}
	switch {
	case !l.hasPassed(silenceStartTime+timeout) ||
		f.stall.attemptCount == 0 && !l.isSilent(f, timeout) && !l.hasPassed(silenceStartTime+timeout+l.computeStallAllowance()):
		f.stall = retry{}
	case f.stall.attemptCount == 0:
		l.recordAttempt(&f.stall, computeReplyTimeout(l.env, ""))
		l.prepareReplacement(f)
	case l.startAttempt(&f.stall):
		l.prepareReplacement(f)
	}
}

// isSilent reports whether not even the network of f has acknowledged anything for the failure timeout.
func (l *Log) isSilent(f *follower, followerTimeout time.Duration) bool {
	silence := l.env.Network.MeasureDelivery(f.member.Name).Silence
	return silence > 0 && l.hasPassed(l.env.Clock.Now()-silence+min(getFailureTimeout(l.env), followerTimeout))
}

// computeStallAllowance returns how much longer than a silent follower one is awaited that receives writes, but whose disk or
// CPU has stalled. It is the cost of the remedy: two changes of followers and two copies of the log, because placement will
// prefer that follower again. Waiting for that long costs at most twice as much as the best choice in hindsight.
func (l *Log) computeStallAllowance() time.Duration {
	if l.env.Budget.IsBehind() {
		return maxTransferAllowance
	}
	return min(2*(getFailureTimeout(l.env)+l.env.Network.MeasureUplink().ComputeSendTime(l.RetainedBytes())), maxTransferAllowance)
}

// findLostWrites follows a report that the network has dropped messages to f, or changed its route. They may be those of
// other logs, so a poll decides about the tail.
func (l *Log) findLostWrites(f *follower) {
	if f.isAwaited() {
		f.poll, f.pollCounter = retry{}, 0
		l.sendPoll(f)
	}
	if !l.env.Network.MeasureDelivery(f.member.Name).IsHolding(l.getRepairClass()) {
		f.rewindRepair()
	}
	l.scheduleAdvance()
}

// findTransferTime returns when the network last advanced a message that a write of class to f, or its reply, may wait for.
func (l *Log) findTransferTime(f *follower, class platform.Class) time.Duration {
	data := l.env.Network.MeasureProgress(f.member.Name, platform.ClassData)
	writes := l.env.Network.MeasureProgress(f.member.Name, class)
	idleTime := min(data.SendIdleTime, writes.SendIdleTime)
	if !data.IsSending && !writes.IsSending {
		idleTime = min(idleTime, data.ReceiveIdleTime)
	}
	return l.env.Clock.Now() - idleTime
}

// pollIdleFollowers sends an empty write to each follower that has not answered recently, so that the follower timeout
// applies to an idle log.
func (l *Log) pollIdleFollowers() {
	for _, f := range l.followers {
		if l.phase == phaseOpen && !f.isAwaited() && !l.hasAnsweredRecently(f.member.Name) {
			f.needsWrite = true
			l.scheduleAdvance()
		}
	}
}

// computeFollowerTimeout allows for the lag of f, which delays a write and then the completion of its fsync.
func (l *Log) computeFollowerTimeout(f *follower) time.Duration {
	return l.detector.FollowerTimeout() + 2*l.peers.get(f.member.Name).lag
}

// pollFollower sends an empty write behind those that are late. What its reply does not acknowledge is lost.
func (l *Log) pollFollower(f *follower, timeout time.Duration) {
	startTime := f.progressTime
	if f.lastForwardedIndex > l.findEnd(f.held) {
		timeout += maxTransferAllowance // The poll would overtake the forwarded writes.
		for _, forwarder := range l.followers {
			if forwarder != f {
				startTime = max(startTime, min(forwarder.transferTime, f.progressTime+maxQueueTime))
			}
		}
		if startTime > f.progressTime {
			f.transferTime = max(f.transferTime, startTime)
		}
	}
	if l.hasPassed(startTime+timeout) && l.startAttempt(&f.poll) &&
		(f.pollCounter == 0 || !l.env.Network.MeasureDelivery(f.member.Name).IsHolding(platform.ClassData)) {
		l.sendPoll(f)
	}
}

func (l *Log) sendPoll(f *follower) {
	f.recordPoll(l.nextVersion().Counter)
	l.sendEmptyWrite(f)
}

// prepareReplacement probes the possible successors of a silent follower. The witnesses are among them, since no replacement
// succeeds unless most of those are reachable.
func (l *Log) prepareReplacement(f *follower) {
	if successor, found := l.selector.findSuccessor(l.followers, f); found {
		l.refreshAnswer(successor.Name)
	}
	for _, member := range l.witnesses.current.Members {
		l.refreshAnswer(member.Name)
	}
	if f.hasTimedOut() {
		l.peers.noteTimeout(f.member.Name)
		if observed := l.peers.getOrCreate(f.member.Name); observed.answerTime > f.getStallStartTime()+maxTransferAllowance {
			observed.needsPaddedProbe = true
		}
		l.scheduleAdvance()
	}
}
