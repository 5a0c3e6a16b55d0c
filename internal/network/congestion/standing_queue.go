package congestion

import (
	"math"
	"time"

	"furrow.example/furrow/internal/platform"
)

const (
	// A queue stands if at least minQueueSampleCount packets of a queueInterval, and all of them, have waited in it. Jitter
	// and single bursts delay only some.
	queueInterval       = 100 * time.Millisecond
	minQueueSampleCount = 8
	// queueTimeConstant is the time over which the intervals are averaged.
	queueTimeConstant = time.Second
	// A link has these standing queues, besides the airtime of one packet, when about 85% and 70% of it are used.
	highQueueDelay, lowQueueDelay = 15 * time.Millisecond, 5 * time.Millisecond
	// saturationTime exceeds the burst that follows one failover.
	saturationTime = 3 * time.Second
)

// standingQueue measures one direction of the node's own link, whose queue is the least delay of all paths.
type standingQueue struct {
	load platform.LinkLoad
	// delay is how long all packets have recently waited.
	delay time.Duration
	// fullDuration is the time above highQueueDelay less that below lowQueueDelay, between 0 and saturationTime.
	fullDuration time.Duration

	intervalStart   time.Time
	intervalMinimum time.Duration
	sampleCount     int
}

// recordSample takes the queueing delay of one packet, on a link that carries bytesPerSecond or more.
func (q *standingQueue) recordSample(now time.Time, delay time.Duration, bytesPerSecond float64) {
	if elapsed := now.Sub(q.intervalStart); elapsed >= queueTimeConstant || elapsed >= queueInterval && q.sampleCount >= minQueueSampleCount {
		q.finishInterval(elapsed, time.Duration(packetBytes/max(bytesPerSecond, minWindow)*float64(time.Second)))
		q.intervalStart, q.intervalMinimum, q.sampleCount = now, delay, 0
	}
	q.intervalMinimum, q.sampleCount = min(q.intervalMinimum, delay), q.sampleCount+1
}

func (q *standingQueue) finishInterval(elapsed, packetTime time.Duration) {
	q.delay = time.Duration(float64(q.delay) * math.Exp(-float64(elapsed)/float64(queueTimeConstant)))
	if q.sampleCount >= minQueueSampleCount {
		q.delay += q.intervalMinimum * queueInterval / queueTimeConstant
	}
	switch q.load.IsFull = q.delay > highQueueDelay+packetTime; {
	case q.load.IsFull:
		q.fullDuration = min(q.fullDuration+elapsed, saturationTime)
	case q.delay < lowQueueDelay+packetTime:
		q.fullDuration = max(q.fullDuration-elapsed, 0)
	}
	q.load.IsSaturated = q.fullDuration == saturationTime || q.load.IsSaturated && q.fullDuration > 0
}

func (q *standingQueue) getLoad(now time.Time) platform.LinkLoad {
	if now.Sub(q.intervalStart) >= saturationTime {
		return platform.LinkLoad{}
	}
	return q.load
}

// MeasureLoad describes both directions of the node's link.
func (u *Uplink) MeasureLoad(now time.Time) (outbound, inbound platform.LinkLoad) {
	return u.outboundQueue.getLoad(now), u.inboundQueue.getLoad(now)
}
