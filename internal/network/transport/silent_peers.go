package transport

import "time"

// CountSilentPeers implements platform.BudgetNetwork.
func (t *Transport) CountSilentPeers(minSilence, maxSilence time.Duration) (count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for _, p := range t.scheduler.activePeers {
		if silence := p.measureSilence(now); silence >= minSilence && silence < maxSilence {
			count++
		}
	}
	return count
}
