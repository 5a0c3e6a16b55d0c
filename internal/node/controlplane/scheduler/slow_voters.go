package scheduler

import "time"

const (
	// slowVoterWatcherCount voters look for slow ones, because the first may be slow itself.
	slowVoterWatcherCount = 2
	// A voter is slow if it has missed minMissedProbeCount probes in a row, which are voterReviewInterval apart.
	minMissedProbeCount = 3
	// If more than one in silentVoterDivisor voters miss a probe, the cause is their load, which a replacement would only add to.
	silentVoterDivisor = 4
)

// slowVoterWatch finds the voters that send heartbeats, but take no part in consensus. Their duty as voters may be what overloads
// them, so they need not be degraded. Each one lowers the number of losses that the quorum tolerates.
type slowVoterWatch struct {
	*view
	nextProbeAt time.Duration
	// missedCounts holds the voters that have missed the last probe.
	missedCounts map[string]int
}

// probeIfDue probes only in a cluster with many nodes that could vote instead.
func (w *slowVoterWatch) probeIfDue() {
	now, voterCount := w.env.Clock.Now(), len(w.state.Voters())
	if now < w.nextProbeAt {
		return
	}
	w.nextProbeAt = now + w.env.Network.TimeScale().ScaleInterval(voterReviewInterval)
	if w.state.CountNodes() < 2*voterCount || w.rankSelf(votersSubject) >= slowVoterWatcherCount {
		w.missedCounts = nil
		return
	}
	w.control.ListSilentVoters(func(names []string) {
		previousCounts := w.missedCounts
		if w.missedCounts = map[string]int{}; silentVoterDivisor*len(names) > voterCount || w.env.Budget.IsBehind() {
			return
		}
		for _, name := range names {
			w.missedCounts[name] = previousCounts[name] + 1
		}
	})
}

// findSlowVoter returns "" if there is none.
func (w *slowVoterWatch) findSlowVoter() string {
	for _, voter := range w.state.Voters() {
		if w.missedCounts[voter.Name] >= minMissedProbeCount {
			return voter.Name
		}
	}
	return ""
}
