package degradation

import "time"

const (
	// A lag is excessive beyond toleratedLag plus peerLagFactor times the lag of the peers.
	toleratedLag  = 100 * time.Millisecond
	peerLagFactor = 4
	// maxLag caps a sample, so that one pause of the process proves nothing, and no node is worse than slow peers.
	maxLag = time.Second
	// maxExcessLag is the sum of excessive lag at which a node is degraded. Without any progress, that takes a second.
	maxExcessLag = 3 * time.Second

	// A node without work may show no lag although its fault persists. So its probation, the time without lag after
	// which it takes work again, doubles with each relapse within maxProbation.
	minProbation = 15 * time.Second
	maxProbation = 10 * time.Minute
)

// judge decides from samples of lag whether this node is degraded. It is a cumulative sum (CUSUM) test, which reacts to
// a large lag soon and to a small one only if it lasts.
type judge struct {
	isDegraded bool
	excessLag  time.Duration
	probation  time.Duration
	// recoveryTime is the end of the current or last probation.
	recoveryTime time.Duration
}

func (j *judge) addSample(now, ownLag, peerLag time.Duration) {
	j.excessLag = min(max(0, j.excessLag+min(ownLag, maxLag)-toleratedLag-peerLagFactor*peerLag), maxExcessLag)
	if j.excessLag < maxExcessLag {
		j.isDegraded = j.isDegraded && now < j.recoveryTime
		return
	}
	if !j.isDegraded {
		if now-j.recoveryTime > maxProbation {
			j.probation = 0
		}
		j.probation = min(max(minProbation, 2*j.probation), maxProbation)
	}
	j.isDegraded, j.recoveryTime = true, now+j.probation
}
