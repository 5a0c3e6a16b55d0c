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

	// period is the current run of rounds with periodLoad.
	period     period
	periodLoad load
	// smallWindowPeriod is the current run of rounds with loadMinimum or loadNearMinimum, between which random loss alternates.
	smallWindowPeriod period
}

// period is a run of consecutive rounds.
type period struct {
	startTime  time.Time
	minRTT     time.Duration
	roundCount int
}

func newPeriod(now time.Time, sample time.Duration) period {
	return period{startTime: now, minRTT: sample, roundCount: 1}
}

// addRound reports whether the period has lasted for duration.
func (p *period) addRound(now time.Time, duration time.Duration) bool {
	p.roundCount++
	return p.roundCount > minRebaseRoundCount && now.Sub(p.startTime) >= duration
}

// computeTargetRTT returns the round-trip time with the target queue. A link that keeps packets in order delays a
// dense train by nearly its worst jitter. Until jitter has been measured, the path's length stands in for it.
func (b *baseline) computeTargetRTT() time.Duration {
	jitterAllowance := min(max(b.jitter*3/2, b.minRTT*2/5-targetQueueDelay), maxJitterAllowance)
	return b.minRTT + max(targetQueueDelay+jitterAllowance, b.minRTT/4)
}

func (b *baseline) recordSample(sample time.Duration) {
	b.assumedQueueDelay = min(b.assumedQueueDelay, max(0, sample-b.minRTT))
	b.minRTT = min(b.minRTT, sample)
	b.period.minRTT, b.smallWindowPeriod.minRTT = min(b.period.minRTT, sample), min(b.smallWindowPeriod.minRTT, sample)
}

// finishRound reports whether the path has become much longer. Delay that persists without loadFull belongs to the path.
func (b *baseline) finishRound(now time.Time, sample time.Duration, roundLoad load) (isLonger bool) {
	if roundLoad == loadLight {
		b.jitter += (min(sample-b.minRTT, b.minRTT/2) - b.jitter) / 16
	}
	switch {
	case roundLoad != loadMinimum && roundLoad != loadNearMinimum:
		b.smallWindowPeriod = period{}
	case b.smallWindowPeriod.roundCount == 0:
		b.smallWindowPeriod = newPeriod(now, sample)
	case b.smallWindowPeriod.addRound(now, longRebasePeriod):
		finished := b.smallWindowPeriod
		// Many senders behind one link have small windows too, so a lesser delay is taken for their queue.
		if b.smallWindowPeriod = (period{}); finished.minRTT > 2*b.minRTT {
			b.period = period{}
			return b.replaceMinRTT(finished.minRTT)
		}
	}
	if roundLoad == b.periodLoad && roundLoad != loadFull && b.period.roundCount > 0 {
		duration := longRebasePeriod
		if roundLoad == loadMinimum {
			duration = shortRebasePeriod
		}
		if !b.period.addRound(now, duration) {
			return false
		}
		isLonger = b.replaceMinRTT(b.period.minRTT)
	}
	b.periodLoad, b.period = roundLoad, newPeriod(now, sample)
	return isLonger
}

// replaceMinRTT reports whether the path has become much longer.
func (b *baseline) replaceMinRTT(minRTT time.Duration) (isLonger bool) {
	isLonger = minRTT > 2*b.minRTT
	b.minRTT, b.assumedQueueDelay = minRTT, 0
	return isLonger
}
