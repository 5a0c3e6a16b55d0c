package congestion

import (
	"cmp"
	"time"
)

// maxClockDriftDivisor is the inverse of the largest relative drift of two monotonic clocks.
const maxClockDriftDivisor = 10_000

// maxCountedReverseDelay keeps a long queue of acknowledgements from doubling the jitter of the packets.
const maxCountedReverseDelay = 25 * time.Millisecond

// timestampOrigin is a whole millisecond, so that runs in virtual time round their timestamps alike.
var timestampOrigin = func() time.Time {
	now := time.Now()
	return now.Add(-time.Duration(now.Nanosecond()) % time.Millisecond) // Truncate would drop the monotonic reading.
}()

// ConvertTime returns the time.Time for a reading of a monotonic clock. No result of this package depends on its origin.
func ConvertTime(reading time.Duration) time.Time { return timestampOrigin.Add(reading) }

// Timestamp is a monotonic time in milliseconds. It wraps around, and its origin differs between processes.
type Timestamp uint16

// NewTimestamp returns the Timestamp of now.
func NewTimestamp(now time.Time) Timestamp { return Timestamp(now.Sub(timestampOrigin).Milliseconds()) }

// reverseDelay finds the part of a round trip that an acknowledgement spent in queues. A smaller window cannot shorten
// those, so a node whose downlink is full would otherwise stop using its uplink. The zero value is ready.
type reverseDelay struct {
	// lastOffset is the last difference between the timestamps of receipt and transmission.
	lastOffset Timestamp
	lastTime   time.Time
	// discount is the part of excess that was taken from the last sample.
	excess, discount time.Duration
	// leastSample is the least round trip without any discount.
	leastSample time.Duration
}

// measureExcess updates how much longer than the fastest one an acknowledgement has travelled.
func (r *reverseDelay) measureExcess(sent Timestamp, now time.Time, roundTripTime time.Duration) {
	offset := NewTimestamp(now) - sent
	change := time.Duration(int16(offset-r.lastOffset)) * time.Millisecond
	r.excess = max(0, r.excess+change-now.Sub(r.lastTime)/maxClockDriftDivisor)
	if r.excess >= roundTripTime { // The peer's clock has stopped or restarted.
		r.excess = 0
	}
	r.lastOffset, r.lastTime = offset, now
}

// limitExcess returns the excess, without what only a fast drift of the clocks can explain. That would be discounted until the
// path had no length, and any real round trip would then count as a queue. The margin covers the jitter in leastSample.
func (r *reverseDelay) limitExcess(sample, minRTT time.Duration) time.Duration {
	r.leastSample = min(sample, max(cmp.Or(r.leastSample, sample), minRTT))
	r.excess = min(r.excess, sample-r.leastSample*3/4)
	return r.excess
}

// DiscountReverseDelay returns sample with at most as much queueing delay of the acknowledgement, which left at sent,
// as the packet itself had. The targets are for delay in both directions, and hold unchanged when that is symmetric.
func (p *Path) DiscountReverseDelay(sample time.Duration, sent Timestamp, now time.Time) time.Duration {
	p.reverse.measureExcess(sent, now, sample)
	reverseExcess := p.reverse.limitExcess(sample, p.baseline.minRTT)
	forwardExcess := max(0, sample-reverseExcess-p.baseline.minRTT)
	p.uplink.outboundQueue.recordSample(now, forwardExcess, p.uplink.capacity.peakRate)
	p.uplink.inboundQueue.recordSample(now, reverseExcess, p.uplink.capacity.peakRate)
	p.reverse.discount = max(0, reverseExcess-min(forwardExcess, maxCountedReverseDelay))
	return sample - p.reverse.discount
}
