package transport

import "time"

// CountSilentPeers implements platform.BudgetNetwork.
func (t *Transport) CountSilentPeers(minSilence, maxSilence time.Duration) (count int) {
	now := t.now()
	for _, p := range t.scheduler.activePeers {
		if silence := p.measureSilence(now); silence >= minSilence && silence < maxSilence {
			count++
		}
	}
	return count
}
