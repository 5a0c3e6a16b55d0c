package detector

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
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
	// heardAt is when the accuser last heard the suspect, on the decider's clock.
	heardAt time.Duration
}

// investigation is a decider's evidence about one join of one node. An audit opens it without accusations.
type investigation struct {
	node *controlstate.Node
	// rank is the number of deciders that act before this one.
	rank        int
	phase       phase
	isAnnounced bool
	openedAt    time.Duration
	// closeAt is when a decided or refuted investigation is forgotten.
	closeAt time.Duration

	nextProbeAt  time.Duration
	nextReportAt time.Duration
	forwardCount int
	// These schedule the probes by other nodes. See indirect.go.
	hasRequestedProbes               bool
	nextRequestAt, earliestVerdictAt time.Duration

	accusations       []accusation
	observerCount     int
	heartbeatInterval time.Duration
	// Reports from other nodes have arrived without interruption from accusedSince to accusedAt. That proves that the
	// decider was running and connected, so a reply to its probes would have reached it.
	isAccused               bool
	accusedSince, accusedAt time.Duration
	// accusedUntil is when the last of those reports expires.
	accusedUntil time.Duration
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

func (i *investigation) findAccusation(accuser string) int {
	return slices.IndexFunc(i.accusations, func(a accusation) bool { return a.accuser == accuser })
}

func (i *investigation) addAccusation(added accusation) {
	index := i.findAccusation(added.accuser)
	if index < 0 {
		i.accusations = append(i.accusations, added)
		return
	}
	// Reports about the same heartbeat differ only by their delay, so the first estimate stays.
	if previous := i.accusations[index]; added.heardAt < previous.heardAt+i.heartbeatInterval {
		added.heardAt = previous.heardAt
	}
	i.accusations[index] = added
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
	return now - heardAt - time.Duration(1+unreportedCount)*i.heartbeatInterval
}

// supportsSuspicion reports whether the silence has lasted suspicionTimeout on more than one link.
func (i *investigation) supportsSuspicion(now time.Duration, limits thresholds) bool {
	isCorroborated := i.countAccusers(now) > 1 || now-i.accusedSince > 2*limits.responseTime+2*i.heartbeatInterval
	return i.isAccusedNow(now) && isCorroborated && i.getSilence(now) >= limits.suspicionTimeout
}

// areReportsDue reports whether every running observer should have reported: two periods after its last heartbeat, at its next tick.
func (i *investigation) areReportsDue(now time.Duration, limits thresholds) bool {
	delay := (2*maxObserverCount+1)*i.heartbeatInterval + limits.jitterAllowance + limits.responseTime/2
	return i.observerCount > 0 && i.getSilence(now) >= min(limits.timeout, delay)
}

// supportsAnnouncement reports whether the suspect's standbys should prepare their takeovers, which costs each a claim and a
// copy of the recent inputs. If there are many suspects, missing reports suggest that only routes have failed.
func (i *investigation) supportsAnnouncement(now time.Duration, limits thresholds, suspectCount int) bool {
	missingCount, silence := i.observerCount-len(i.accusations), i.getSilence(now)
	return silence >= limits.suspicionTimeout && (suspectCount <= maxObserverCount || missingCount <= 0 ||
		missingCount == 1 && i.areReportsDue(now, limits) || silence >= limits.timeout && now >= i.earliestVerdictAt)
}

// supportsVerdict reports whether the silence has outlasted the timeout, and is still being reported.
func (i *investigation) supportsVerdict(now time.Duration, limits thresholds) bool {
	// A later decider leaves the notice of an earlier one time to arrive.
	rankDelay := time.Duration(min(i.rank, deciderCount)) * (limits.responseTime/2 + i.heartbeatInterval)
	probingTime := limits.timeout / 3
	if i.countAccusers(now) < 2 {
		probingTime *= 2
	}
	return i.isAccused && now-i.accusedAt <= i.heartbeatInterval && (!i.hasRequestedProbes || now >= i.earliestVerdictAt+rankDelay) &&
		now-i.accusedSince >= probingTime+rankDelay && i.getSilence(now) >= limits.timeout+rankDelay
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
