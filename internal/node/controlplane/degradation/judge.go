package degradation

import "time"

const (
	// A lag is excessive beyond toleratedLag plus peerLagFactor times the lag of the peers.
	toleratedLag  = 100 * time.Millisecond
	peerLagFactor = 4
	// The peak of the peers' lag loses one part in peakDecayDivisor with each sample. After an overload of the whole fleet,
	// the last node to drain its queues is not at fault.
	peakDecayDivisor = 64
	// maxLag caps a sample, so that one pause of the process proves nothing, and no node is worse than slow peers.
	maxLag = time.Second
	// maxExcessLag is the sum of excessive lag at which a node is degraded. Without any progress, that takes a second.
	maxExcessLag = 3 * time.Second

	// catchUpPeriod is how long the backlogs of new tasks may fill a node's link. Moving them again would pass the lag on.
	catchUpPeriod = 20 * time.Second

	// A node without work may show no lag although its fault persists. So its probation, the time without lag after
	// which it takes work again, doubles with each relapse within maxProbation.
	minProbation = 15 * time.Second
	maxProbation = 10 * time.Minute
)

// judge decides from samples of lag whether this node is degraded. It is a cumulative sum (CUSUM) test, which reacts to
// a large lag soon and to a small one only if it lasts.
type judge struct {
	isDegraded  bool
	excessLag   time.Duration
	peakPeerLag time.Duration
	probation   time.Duration
	// recoveryTime is the end of the current or last probation.
	recoveryTime time.Duration

	taskCount      int
	catchUpEndTime time.Duration
}

func (j *judge) updatePeerLag(peerLag time.Duration) {
	j.peakPeerLag = max(peerLag, j.peakPeerLag-j.peakPeerLag/peakDecayDivisor)
}

// computeAllowance returns the largest lag that is not excessive.
func (j *judge) computeAllowance() time.Duration { return toleratedLag + peerLagFactor*j.peakPeerLag }

// updateTaskCount starts a catchUpPeriod if the node had no lag when it received more tasks.
func (j *judge) updateTaskCount(now time.Duration, taskCount int) {
	// The rebalancer adds one task at a time, and that has no backlog.
	if taskCount > j.taskCount+1 && j.excessLag == 0 {
		j.catchUpEndTime = now + catchUpPeriod
	}
	j.taskCount = taskCount
}

func (j *judge) addSample(now, diskLag, echoLag time.Duration) {
	ownLag := diskLag
	if now >= j.catchUpEndTime {
		ownLag += echoLag
	}
	j.excessLag = min(max(0, j.excessLag+min(ownLag, maxLag)-j.computeAllowance()), maxExcessLag)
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
