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
	// phaseSuspected follows the Suspected notice.
	phaseSuspected
	// phaseDecided follows the verdict. Probing continues, to measure the silence if the verdict was false.
	phaseDecided
	// phaseRefuted follows a sign of life. Reports are ignored, because they were sent before it.
	phaseRefuted
)

// accusation is the latest report of one node.
type accusation struct {
	accuser    string
	receivedAt time.Duration
	// heardAt is when the accuser last heard the suspect, on the decider's clock.
	heardAt time.Duration
}

// investigation is a decider's evidence about one join of one node. An audit opens it without accusations.
type investigation struct {
	node *controlstate.Node
	// rank is the number of deciders that act before this one.
	rank     int
	phase    phase
	openedAt time.Duration
	// closeAt is when a decided or refuted investigation is forgotten.
	closeAt time.Duration

	nextProbeAt  time.Duration
	nextReportAt time.Duration

	accusations   []accusation
	observerCount int
	// Reports from other nodes have arrived without interruption from accusedSince to accusedAt. That proves that the
	// decider was running and connected, so a reply to its probes would have reached it.
	isAccused               bool
	accusedSince, accusedAt time.Duration
}

// thresholds are the durations against which evidence is compared.
type thresholds struct {
	timeout time.Duration
	// suspicionTimeout does not depend on the learned timeout. Only suspected silences become samples, so a long
	// learned timeout would otherwise exclude the short samples that lower it.
	suspicionTimeout time.Duration
	responseTime     time.Duration
	// reportLifetime is how long a report counts. It outlasts the loss of the next one.
	reportLifetime time.Duration
}

func (i *investigation) addAccusation(added accusation) {
	index := slices.IndexFunc(i.accusations, func(a accusation) bool { return a.accuser == added.accuser })
	if index < 0 {
		i.accusations = append(i.accusations, added)
		return
	}
	// Reports about the same heartbeat differ only by their delay, so the first estimate stays.
	if previous := i.accusations[index]; added.heardAt < previous.heardAt+heartbeatInterval {
		added.heardAt = previous.heardAt
	}
	i.accusations[index] = added
}

func (i *investigation) recordRemoteReport(now time.Duration, limits thresholds) {
	if !i.isAccusedNow(now, limits) {
		i.accusedSince = now
	}
	i.isAccused, i.accusedAt = true, now
}

func (i *investigation) isAccusedNow(now time.Duration, limits thresholds) bool {
	return i.isAccused && now-i.accusedAt <= limits.reportLifetime
}

func (i *investigation) countAccusers(now time.Duration, limits thresholds) int {
	count := 0
	for _, accusation := range i.accusations {
		if now-accusation.receivedAt <= limits.reportLifetime {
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
	return now - heardAt - time.Duration(1+unreportedCount)*heartbeatInterval
}

// supportsSuspicion reports whether the silence has lasted suspicionTimeout on more than one link.
func (i *investigation) supportsSuspicion(now time.Duration, limits thresholds) bool {
	isCorroborated := i.countAccusers(now, limits) > 1 || now-i.accusedSince > 2*limits.responseTime+reportInterval
	return i.isAccusedNow(now, limits) && isCorroborated && i.getSilence(now) >= limits.suspicionTimeout
}

// supportsVerdict reports whether the silence has outlasted the timeout, and is still being reported.
func (i *investigation) supportsVerdict(now time.Duration, limits thresholds) bool {
	// A later decider leaves the notice of an earlier one time to arrive.
	rankDelay := time.Duration(min(i.rank, deciderCount)) * (limits.responseTime/2 + heartbeatInterval)
	probingTime := limits.timeout / 3
	if i.countAccusers(now, limits) < 2 {
		probingTime *= 2
	}
	return i.isAccused && now-i.accusedAt <= heartbeatInterval &&
		now-i.accusedSince >= probingTime+rankDelay && i.getSilence(now) >= limits.timeout+rankDelay
}
