package detector

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector/detectorpb"
	"furrow.example/furrow/internal/platform"
)

// phase is the progress of an investigation. It only increases.
type phase uint8

const (
	phaseOpen phase = iota
	// phaseSuspected checks for a majority, and sends the Suspected notice if the evidence suffices.
	phaseSuspected
	// phaseDecided follows the verdict. Probing continues, to measure the silence if the verdict was false.
	phaseDecided
	// phaseRefuted follows a sign of life. Reports are ignored, because they were sent before it.
	phaseRefuted
)

// accusation is the latest report of one node.
type accusation struct {
	accuser string
	// expiresAt outlasts the loss of the accuser's next report.
	expiresAt time.Duration
	// heardAt is when the accuser last heard the suspect, on the decider's clock. earliestHeardAt is the least estimate of that.
	heardAt, earliestHeardAt time.Duration
	// timeout is that of the accuser, or zero.
	timeout time.Duration
}

// investigation is a decider's evidence about one join of one node. An audit opens it without accusations.
type investigation struct {
	node *controlstate.Node
	// rank is the number of deciders that act before this one.
	rank        int
	phase       phase
	isAnnounced bool
	// A local decider sets isImminent when it has announced that, and isSecondary unless it is the suspect's first.
	isImminent, isSecondary bool
	openedAt                time.Duration
	// closeAt is when a decided or refuted investigation is forgotten.
	closeAt time.Duration

	nextProbeAt time.Duration
	// firstProbeAt is set by a local decider.
	firstProbeAt time.Duration
	nextReportAt time.Duration
	forwardCount int
	// These schedule the probes by other nodes. See indirect.go and localDecider.askMissingObserver.
	hasRequestedProbes               bool
	nextRequestAt, earliestVerdictAt time.Duration

	accusations       []accusation
	observerCount     int
	heartbeatInterval time.Duration
	// hasLocalDeciders means that this voter acts only on the reports of a third missing heartbeat.
	hasLocalDeciders bool
	// Reports from other nodes have arrived without interruption from accusedSince to accusedAt. That proves that the
	// decider was running and connected, so a reply to its probes would have reached it.
	isAccused               bool
	accusedSince, accusedAt time.Duration
	// accusedUntil is when the last of those reports expires.
	accusedUntil time.Duration
	// informedAt is when the last one would have arrived without a queue. An earlier sign of life would have preceded it.
	informedAt time.Duration
}

// thresholds are the durations against which evidence is compared.
type thresholds struct {
	timeout time.Duration
	// suspicionTimeout leaves the time to confirm a majority and to prepare the takeovers, and no more.
	suspicionTimeout time.Duration
	// minSampleDuration does not depend on the learned timeout, which would otherwise exclude the samples that lower it.
	minSampleDuration             time.Duration
	responseTime, jitterAllowance time.Duration
	// probeInterval separates the decider's ticks.
	probeInterval time.Duration
	isLossy       bool
}

func newInvestigation(node *controlstate.Node, rank int, now time.Duration) investigation {
	return investigation{node: node, rank: rank, heartbeatInterval: baseHeartbeatInterval, openedAt: now, informedAt: now, nextProbeAt: now, nextReportAt: now}
}

// addReport records a report that has just arrived. isRemote means that it proves that the decider receives messages.
func (i *investigation) addReport(env platform.Env, from ident.Member, report *detectorpb.Report, limits thresholds, isRemote bool) {
	// Overestimating the transit time would overestimate the silence.
	now, transitTime := env.Clock.Now(), min(env.Network.RoundTripTime(""), env.Network.RoundTripTime(from.Name))/2
	if from == env.Self {
		transitTime = 0
	}
	heardAt := now - transitTime - decodeMilliseconds(report.GetSilenceMs())
	expiresAt := now + 2*decodeInterval(report.GetReportIntervalMs(), baseReportInterval) + baseProbeInterval + limits.jitterAllowance
	i.heartbeatInterval = max(i.heartbeatInterval, decodeInterval(report.GetHeartbeatIntervalMs(), baseHeartbeatInterval))
	excessDelay, isDelayKnown := i.addAccusation(accusation{accuser: from.Name, expiresAt: expiresAt, heardAt: heardAt, timeout: decodeMilliseconds(report.GetTimeoutMs())})
	i.observerCount = max(i.observerCount, int(min(report.GetObserverCount(), maxObserverCount)))
	if report.GetRole() == detectorpb.Role_ROLE_WAITING_VOTER {
		i.hasLocalDeciders = true
	} else if isRemote {
		i.recordRemoteReport(now, expiresAt)
		if isDelayKnown {
			i.informedAt = max(i.informedAt, now-excessDelay)
		}
	}
}

func findInvestigation(investigations []*investigation, name string) *investigation {
	for _, candidate := range investigations {
		if candidate.node.Member.Name == name {
			return candidate
		}
	}
	return nil
}

func (i *investigation) findAccusation(accuser string) int {
	return slices.IndexFunc(i.accusations, func(a accusation) bool { return a.accuser == accuser })
}

// addAccusation returns how much longer the report has taken than the fastest of its accuser, if it is not the first.
func (i *investigation) addAccusation(added accusation) (excessDelay time.Duration, isKnown bool) {
	index := i.findAccusation(added.accuser)
	if added.earliestHeardAt = added.heardAt; index < 0 {
		i.accusations = append(i.accusations, added)
		return 0, false
	}
	previous := i.accusations[index]
	added.earliestHeardAt = min(added.heardAt, previous.earliestHeardAt)
	excessDelay = added.heardAt - added.earliestHeardAt
	// Reports about the same heartbeat differ only by their delay, so the first estimate stays.
	if added.heardAt < previous.heardAt+i.heartbeatInterval {
		added.heardAt = previous.heardAt
	}
	i.accusations[index] = added
	return excessDelay, true
}

func (i *investigation) recordRemoteReport(now, expiresAt time.Duration) {
	if !i.isAccusedNow(now) {
		i.accusedSince = now
	}
	i.isAccused, i.accusedAt, i.accusedUntil = true, now, expiresAt
}

func (i *investigation) isAccusedNow(now time.Duration) bool {
	return i.isAccused && now <= i.accusedUntil
}

func (i *investigation) countAccusers(now time.Duration) int {
	count := 0
	for _, accusation := range i.accusations {
		if now <= accusation.expiresAt {
			count++
		}
	}
	return count
}

// getSilence returns the time since the first heartbeat that is known to be missing was due. Heartbeats go to the
// observers in turn, so each observer that has not reported may have received one after the last reported one.
func (i *investigation) getSilence(now time.Duration) time.Duration {
	if len(i.accusations) == 0 {
		return now - i.openedAt
	}
	heardAt := i.accusations[0].heardAt
	for _, accusation := range i.accusations {
		heardAt = max(heardAt, accusation.heardAt)
	}
	unreportedCount := max(0, i.observerCount-len(i.accusations))
	for _, accusation := range i.accusations {
		if i.observerCount > 1 && accusation.heardAt < heardAt-time.Duration(i.observerCount)*i.heartbeatInterval {
			unreportedCount++ // It has missed a heartbeat before the silence, so it may have missed the last one too.
		}
	}
	return now - heardAt - time.Duration(1+unreportedCount)*i.heartbeatInterval
}

// supportsSuspicion reports whether the silence has lasted suspicionTimeout on more than one link.
func (i *investigation) supportsSuspicion(now time.Duration, limits thresholds) bool {
	isCorroborated := i.countAccusers(now) > 1 || now-i.accusedSince > 2*limits.responseTime+2*i.heartbeatInterval
	isOwnTurn := !i.hasLocalDeciders || now-i.accusedSince >= i.getRankDelay(limits)
	return i.isAccusedNow(now) && isCorroborated && isOwnTurn && i.getSilence(now) >= limits.suspicionTimeout
}

// getRankDelay returns how long a later decider waits, which leaves the notice of an earlier one time to arrive.
func (i *investigation) getRankDelay(limits thresholds) time.Duration {
	return time.Duration(min(i.rank, deciderCount)) * (limits.responseTime/2 + i.heartbeatInterval)
}

// areReportsDue reports whether every running observer should have reported: two periods after its last heartbeat, at its next tick.
func (i *investigation) areReportsDue(now time.Duration, limits thresholds) bool {
	delay := (2*maxObserverCount+1)*i.heartbeatInterval + limits.jitterAllowance + limits.responseTime/2
	return i.observerCount > 0 && i.getSilence(now) >= min(limits.timeout, delay)
}

// getReportedTimeout returns the median of the accusers' timeouts, rounded up.
func (i *investigation) getReportedTimeout() time.Duration {
	timeouts := make([]time.Duration, 0, maxObserverCount)
	for _, accusation := range i.accusations {
		timeouts = append(timeouts, accusation.timeout)
	}
	if slices.Sort(timeouts); len(timeouts) == 0 {
		return 0
	}
	return min(timeouts[len(timeouts)/2], maxTimeout)
}

// isWaiting reports whether a voter leaves the suspect to its local deciders for now.
func (i *investigation) isWaiting(now time.Duration, limits thresholds) bool {
	return i.hasLocalDeciders && !i.isAccused && now-i.openedAt < limits.timeout
}

// isConclusive reports whether all observers of the suspect but maxMissingCount are reporting it. On a mesh, one of them must
// share its cell, because one failed link can hide it from all others.
func (i *investigation) isConclusive(state *controlstate.State, now time.Duration, maxMissingCount int) bool {
	isInOwnCell := func(report accusation) bool {
		accuser, found := state.Node(report.accuser)
		return found && state.ShareCell(accuser, i.node)
	}
	hasEnoughAccusers := i.observerCount > 0 && i.countAccusers(now) >= i.observerCount-maxMissingCount
	return hasEnoughAccusers && (!state.HasGeography() || slices.ContainsFunc(i.accusations, isInOwnCell))
}

// supportsAnnouncement reports whether the suspect's standbys should prepare their takeovers, which costs each a claim and a
// copy of the recent inputs. If there are many suspects, missing reports suggest that only routes have failed.
func (i *investigation) supportsAnnouncement(now time.Duration, limits thresholds, suspectCount int) bool {
	missingCount, silence := i.observerCount-len(i.accusations), i.getSilence(now)
	if i.hasLocalDeciders && silence < limits.timeout-limits.responseTime*3/2 {
		return false // Only a task that has lost its standby too needs the voters' preparation, which takes one round.
	}
	return silence >= limits.suspicionTimeout && (suspectCount <= maxObserverCount || missingCount <= 0 ||
		missingCount == 1 && i.areReportsDue(now, limits) || silence >= limits.timeout && now >= i.earliestVerdictAt)
}

// supportsVerdict reports whether the silence has outlasted the timeout, and is still being reported.
func (i *investigation) supportsVerdict(now time.Duration, limits thresholds) bool {
	rankDelay, probingTime := i.getRankDelay(limits), limits.timeout/3
	if i.countAccusers(now) < 2 {
		probingTime *= 2
	}
	return i.isAccused && now-i.accusedAt <= i.heartbeatInterval &&
		now-i.accusedSince >= probingTime+rankDelay && i.getSilence(now) >= limits.timeout+rankDelay
}

// awaitsIndirectProbes reports whether a node that this decider has asked to probe the suspect may still answer.
func (i *investigation) awaitsIndirectProbes(now time.Duration, limits thresholds) bool {
	return i.hasRequestedProbes && now < i.earliestVerdictAt+i.getRankDelay(limits)
}

// outlastsChannelQueue reports whether the silence exceeds the timeout by what a full cell delays the signs of its end. The
// preparations of a takeover may themselves fill the cell. The limit is for the loss of a cell, which causes the longest queues.
func (i *investigation) outlastsChannelQueue(network platform.Network, now time.Duration, limits thresholds) bool {
	const maxAllowanceDivisor = 6
	return i.getSilence(now) >= limits.timeout+min(network.MeasureChannelDelay(), limits.timeout/maxAllowanceDivisor)
}

// computeProbeDelay returns the time until the next probe. Only the probes just before the verdict need to be frequent: an
// earlier end of the silence is also reported by the observers, and a later one is only measured.
func (i *investigation) computeProbeDelay(now time.Duration, limits thresholds, isFailed bool) time.Duration {
	silence := i.getSilence(now)
	switch {
	case isFailed || !i.isAccusedNow(now):
		return max(4*limits.probeInterval, limits.responseTime*3/2, silence/(2*backoffDivisor))
	case silence < limits.timeout*2/3-limits.responseTime && !limits.isLossy:
		return 4 * limits.probeInterval
	}
	return limits.probeInterval
}
