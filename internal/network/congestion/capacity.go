package congestion

import (
	"math"
	"time"
)

const (
	// minRateInterval is long enough that delayed acknowledgements do not inflate a measured rate by much.
	minRateInterval = 100 * time.Millisecond
	// capacityDoublingTime is how fast an overflow is forgotten. A sender that waits for the rate finds spare capacity sooner.
	capacityDoublingTime = 10 * time.Second
	// capacityDecay lowers the peak rate in each interval with both overflow and a standing queue.
	capacityDecay = 0.75
	// drainFactor lowers the limit in each interval with a standing queue alone, down to minDrainShare of the peak rate.
	drainFactor, minDrainShare = 0.85, 0.5
	// rateBurst is how far a sender may run ahead of the rate. Twice that fits in the queue of a radio.
	rateBurst = 25 * time.Millisecond
)

// capacity is the long memory of one bottleneck, and limits the rate of all messages through it.
//
// A window cannot do that on a slow link: it forgets within a second, so that each burst starts at the rate of a fast link,
// and the minimal windows of many paths together exceed the link. A bottleneck that has never overflowed has no limit.
type capacity struct {
	// The rates are in bytes per second. peakRate is the highest that has been acknowledged. limit is the one at
	// intervalStart, or 0 if there is none.
	peakRate, limit float64
	// latestRate was acknowledged in the last interval.
	latestRate float64

	intervalStart  time.Time
	interval       time.Duration
	ackedBytes     int
	bestDelayRatio float64
	// bestSample is the round-trip time that had bestDelayRatio.
	bestSample time.Duration
	// hasWaited records that a sender had to wait in this interval.
	hasWaited bool

	// The recent outcomes, which lose half their weight in each interval.
	recentAckedBytes, recentOverflowBytes int
	hasOverflowed                         bool

	// busyUntil is when the bytes sent so far will have left at the rate.
	busyUntil time.Time
}

func (c *capacity) recordAck(now time.Time, roundTripTime, sample time.Duration, delayRatio float64, ackedBytes int) {
	if now.Sub(c.intervalStart) >= c.interval {
		c.finishInterval(now)
		c.interval = max(roundTripTime, minRateInterval)
	}
	c.ackedBytes, c.recentAckedBytes = c.ackedBytes+ackedBytes, c.recentAckedBytes+ackedBytes
	if delayRatio > c.bestDelayRatio {
		c.bestDelayRatio, c.bestSample = delayRatio, sample
	}
}

// hasStandingQueue reports whether every packet of the interval has exceeded its target by more than the airtime of one.
func (c *capacity) hasStandingQueue() bool {
	return c.bestSample.Seconds()*(1-c.bestDelayRatio)*c.peakRate > packetBytes
}

func (c *capacity) finishInterval(now time.Time) {
	ackedRate := float64(c.ackedBytes) / now.Sub(c.intervalStart).Seconds()
	if c.hasOverflowed && c.bestDelayRatio < 1 {
		c.peakRate = max(c.peakRate*capacityDecay, packetBytes/c.interval.Seconds()/2)
	}
	peakRate, limit := max(c.peakRate, ackedRate), c.computeRate(now)
	switch {
	case c.hasOverflowed:
		limit = peakRate * c.computeForgettingFactor(now)
	case limit > maxWindow/minRateInterval.Seconds():
		limit = 0
	case limit > 0 && c.hasStandingQueue():
		// The minimal windows of a few paths keep a slow link's queue full. If it did not drain, their baselines would
		// take it for the length of the path, and the next overflow for radio noise.
		limit = max(min(limit, peakRate)*drainFactor, min(limit, peakRate*minDrainShare))
	case c.hasWaited:
		limit = max(limit, ackedRate*min(c.bestDelayRatio, maxGrowthFactor))
	}
	*c = capacity{
		peakRate: peakRate, limit: limit, latestRate: ackedRate, intervalStart: now, busyUntil: c.busyUntil,
		recentAckedBytes: c.recentAckedBytes / 2, recentOverflowBytes: c.recentOverflowBytes / 2,
	}
}

// addOverflow records loss behind a long queue, and reports whether it is more than radio noise.
func (c *capacity) addOverflow(lostBytes int) bool {
	c.recentOverflowBytes += lostBytes
	minBytes, minFraction := packetBytes, heavyLossFraction
	if c.limit == 0 { // A needless limit lasts long, so the first overflow needs twice the evidence.
		minBytes, minFraction = 2*minBytes, 2*minFraction
	}
	return c.recentOverflowBytes > minBytes && float64(c.recentOverflowBytes) > minFraction*float64(c.recentAckedBytes+c.recentOverflowBytes)
}

// recordOverflow sets the limit to the highest rate that the bottleneck has carried.
func (c *capacity) recordOverflow() {
	if c.limit == 0 {
		c.peakRate = max(c.peakRate, minWindow/c.interval.Seconds())
	}
	c.peakRate = max(c.peakRate, float64(c.ackedBytes)/c.interval.Seconds())
	c.limit, c.hasOverflowed = c.peakRate, true
}

// computeRate returns the limit in bytes per second, which may be infinite.
func (c *capacity) computeRate(now time.Time) float64 {
	if c.limit == 0 {
		return math.Inf(1)
	}
	return c.limit * c.computeForgettingFactor(now)
}

func (c *capacity) computeForgettingFactor(now time.Time) float64 {
	return math.Exp2(float64(now.Sub(c.intervalStart)) / float64(capacityDoublingTime))
}

func (c *capacity) charge(now time.Time, size int) {
	if c.limit > 0 {
		c.busyUntil = now.Add(max(0, c.busyUntil.Sub(now)) + time.Duration(float64(size)/c.computeRate(now)*float64(time.Second)))
	}
}

// computeDelay returns how long a sender that may run ahead by burst must wait.
func (c *capacity) computeDelay(now time.Time, burst time.Duration) time.Duration {
	if c.limit == 0 {
		return 0
	}
	debt := c.busyUntil.Sub(now)
	if debt <= burst {
		return 0
	}
	c.hasWaited = true
	return debt - burst/2 // One wakeup then sends several packets.
}

// estimateLatestRate returns the bytes per second that are being acknowledged.
func (c *capacity) estimateLatestRate() float64 {
	return max(c.latestRate, float64(c.ackedBytes)/c.interval.Seconds())
}
