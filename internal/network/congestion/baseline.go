package congestion

import "time"

const (
	// targetQueueDelay is the standing queue that keeps a link busy.
	targetQueueDelay = 10 * time.Millisecond
	// maxJitterAllowance keeps the target inside a radio's queue when the traffic of others has been taken for jitter.
	maxJitterAllowance = 55 * time.Millisecond

	// The periods after which the least round-trip time of the period replaces minRTT.
	shortRebasePeriod   = time.Second
	longRebasePeriod    = 10 * time.Second
	minRebaseRoundCount = 3
)

// load classifies one round of a path.
type load uint8

const (
	// loadLight means that no window was full.
	loadLight load = iota
	// loadMinimum means that the path's window has shrunk as far as it can.
	loadMinimum
	// loadNearMinimum is also the fair share of one of many senders, so it is weaker evidence of a longer path.
	loadNearMinimum
	// loadFull is the only case in which this node's own packets may have filled a queue.
	loadFull
)

// baseline estimates the round-trip time that a path has without a queue.
type baseline struct {
	minRTT time.Duration
	// assumedQueueDelay is how far minRTT is below every sample, because the path started behind a full uplink.
	assumedQueueDelay time.Duration
	// jitter is the mean excess over minRTT under light load.
	jitter time.Duration

	// The period is the current run of rounds with the same load.
	periodLoad       load
	periodStart      time.Time
	periodMinRTT     time.Duration
	periodRoundCount int
}

// computeTargetRTT returns the round-trip time with the target queue. A link that keeps packets in order delays a
// dense train by nearly its worst jitter. Until jitter has been measured, the path's length stands in for it.
func (b *baseline) computeTargetRTT() time.Duration {
	jitterAllowance := min(max(b.jitter*3/2, b.minRTT*2/5-targetQueueDelay), maxJitterAllowance)
	return b.minRTT + max(targetQueueDelay+jitterAllowance, b.minRTT/4)
}

func (b *baseline) recordSample(sample time.Duration) {
	b.assumedQueueDelay = min(b.assumedQueueDelay, max(0, sample-b.minRTT))
	b.minRTT, b.periodMinRTT = min(b.minRTT, sample), min(b.periodMinRTT, sample)
}

// finishRound reports whether the path has become much longer. Delay that persists without loadFull belongs to the path.
func (b *baseline) finishRound(now time.Time, sample time.Duration, roundLoad load) (isLonger bool) {
	if roundLoad == loadLight {
		b.jitter += (min(sample-b.minRTT, b.minRTT/2) - b.jitter) / 16
	}
	if roundLoad == b.periodLoad && roundLoad != loadFull && b.periodRoundCount > 0 {
		period := longRebasePeriod
		if roundLoad == loadMinimum {
			period = shortRebasePeriod
		}
		if b.periodRoundCount++; b.periodRoundCount <= minRebaseRoundCount || now.Sub(b.periodStart) < period {
			return false
		}
		isLonger = b.periodMinRTT > 2*b.minRTT
		b.minRTT, b.assumedQueueDelay = b.periodMinRTT, 0
	}
	b.periodLoad, b.periodStart, b.periodMinRTT, b.periodRoundCount = roundLoad, now, sample, 1
	return isLonger
}
