package replog

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
)

const (
	// reviewDelay separates a change of the cluster from the planned changes of followers and witnesses that it causes,
	// which keeps their traffic out of the failover that usually precedes them.
	reviewDelay = 500 * time.Millisecond
	// reviewRetryDelay is the interval between attempts at a planned change whose candidate is not ready.
	reviewRetryDelay = 5 * time.Second
	// witnessSpreadPerNode spreads the witness replacements after a dropout, each a consensus command, over a time that
	// grows with the cluster.
	witnessSpreadPerNode = 10 * time.Millisecond
	// requiredWitnessSpreadPerNode applies instead to an endangered set in a cluster whose replacements share commands.
	requiredWitnessSpreadPerNode = time.Millisecond
	// maxWitnessChangeDelay, at the base time scale, is twice the least wait of an optional witness replacement. That costs
	// about 90 messages per log, so it follows the failovers and repairs, and covers all changes of the cluster until then.
	maxWitnessChangeDelay = 8 * time.Second
)

// witnessWait delays the optional witness replacements of a node. It stores no deadline, because the time scale may fall meanwhile.
type witnessWait struct{ startTime, baseDelay time.Duration }

// reviewMembers starts the planned changes of followers, and schedules those of witnesses.
func (s *Service) reviewMembers() {
	if remaining := s.massFailure.endTime - s.env.Clock.Now(); remaining > 0 {
		s.reviewAlarm.FireWithin(remaining)
	} else {
		for _, log := range s.listLogs() {
			log.selector.requestReview()
			log.scheduleAdvance()
		}
	}
	isRequired := func(log *Log) bool {
		members := log.witnesses.current.Members
		return log.witnesses.next == nil && s.placement.MustReplaceWitnesses(log.task, members)
	}
	drawDelay := func(delayPerNode time.Duration) time.Duration {
		return time.Duration(s.env.Random.IntN(s.control.State().CountNodes()+1)) * delayPerNode
	}
	if s.control.State().CountNodes() >= minDeferringClusterSize && slices.ContainsFunc(s.listLogs(), isRequired) {
		s.witnessAlarm.FireWithin(drawDelay(requiredWitnessSpreadPerNode))
	} else if len(s.logs) > 0 && !s.witnessAlarm.IsPending() {
		s.witnessAlarm.Reset(drawDelay(witnessSpreadPerNode))
	}
}

// reviewWitnesses waits for a control quorum, because no claim succeeds while a replacement is unfinished.
func (s *Service) reviewWitnesses() {
	if !s.control.IsConnected() {
		s.witnessAlarm.Reset(reviewDelay)
		return
	}
	hasWaitingLog := false
	for _, log := range s.listLogs() {
		preferred := s.placement.ChooseWitnesses(log.task)
		if log.witnesses.wouldStartMove(preferred) && !s.admitWitnessChange(log.witnesses, preferred) {
			hasWaitingLog = true
			continue
		}
		log.witnesses.moveTo(preferred)
		log.scheduleAdvance()
	}
	if !hasWaitingLog {
		s.witnessWait = witnessWait{}
	}
}

// admitWitnessChange charges the replacement of the witnesses of one log to the node's budget, or schedules another review.
func (s *Service) admitWitnessChange(client *witnessClient, preferred []ident.Member) (isAdmitted bool) {
	now, delay := s.env.Clock.Now(), scaleInterval(s.env, reviewDelay)
	if s.witnessWait.baseDelay == 0 {
		s.witnessWait = witnessWait{startTime: now, baseDelay: backoff.AddJitter(maxWitnessChangeDelay, s.env.Random.Int64N)}
	}
	remaining := s.witnessWait.startTime + scaleInterval(s.env, s.witnessWait.baseDelay) - now
	members := client.current.Members
	switch {
	case len(members) < len(preferred) || client.isSalvaging || client.isRangeRunningOut() ||
		slices.ContainsFunc(members, s.peers.isLost) || s.placement.MustReplaceWitnesses(client.task, members):
		isAdmitted = s.env.Budget.AdmitRepair(platform.WorkWitnessChange)
	case remaining <= 0 || client.needsNewRange():
		isAdmitted = s.env.Budget.AdmitOptional(platform.WorkWitnessChange)
	default:
		delay = min(remaining, reviewRetryDelay)
	}
	if !isAdmitted {
		s.reviewAlarm.FireWithin(delay)
	}
	return isAdmitted
}
