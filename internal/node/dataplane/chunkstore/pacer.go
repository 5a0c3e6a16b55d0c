package chunkstore

import "time"

const (
	// The round trip to a receiver may exceed its minimum by minTargetDelay, or by half.
	minTargetDelay = 30 * time.Millisecond
	// The rate changes by at most pacerGain in each minPacerInterval, or four round trips.
	pacerGain        = 0.1
	minPacerInterval = 250 * time.Millisecond
	// These bound the rate, relative to the recent peak. The minimum limits the cost of a delay that the chunks have not caused.
	minPeakFraction = 0.75
	maxPeakFraction = 1.5
	peakDecayFactor = 0.97
	// Requests arrive in bursts, so the rate of one interval may exceed that of the link.
	meanIntervalCount = 8
	// maxPacerCredit makes up for late timers.
	maxPacerCredit = 5 * time.Millisecond
)

// pacer spaces the chunks to one receiver once they raise its round-trip time, as LEDBAT does.
//
// The transport sends messages before chunks, but keeps the queue of a saturated radio filled, and messages wait there too. In
// a chain that holds for both directions of every link. See journal/decisions/chunk-trees.md.
type pacer struct {
	minRoundTripTime time.Duration
	// bytesPerSecond is 0 until the delay has exceeded its target.
	bytesPerSecond float64
	// peakBytesPerSecond is the recent maximum of the moving average meanBytesPerSecond.
	meanBytesPerSecond, peakBytesPerSecond float64
	nextSendTime                           time.Duration

	intervalStartTime            time.Duration
	intervalBytes, intervalCount int
}

// recordChunk advances nextSendTime.
func (p *pacer) recordChunk(now, roundTripTime time.Duration, byteCount int) {
	if p.intervalBytes == 0 {
		p.minRoundTripTime, p.intervalStartTime = roundTripTime, now
	}
	p.minRoundTripTime = min(p.minRoundTripTime, roundTripTime)
	if elapsed := now - p.intervalStartTime; elapsed >= max(minPacerInterval, 4*roundTripTime) {
		p.adjustRate(float64(p.intervalBytes)/elapsed.Seconds(), roundTripTime-p.minRoundTripTime)
		p.intervalStartTime, p.intervalBytes = now, 0
	}
	if p.intervalBytes += byteCount; p.bytesPerSecond > 0 {
		p.nextSendTime = max(p.nextSendTime, now-maxPacerCredit) + time.Duration(float64(byteCount)/p.bytesPerSecond*float64(time.Second))
	}
}

func (p *pacer) adjustRate(sentBytesPerSecond float64, delay time.Duration) {
	targetDelay := max(minTargetDelay, p.minRoundTripTime/2)
	p.intervalCount++
	p.meanBytesPerSecond += (sentBytesPerSecond - p.meanBytesPerSecond) / float64(min(p.intervalCount, meanIntervalCount))
	if sentBytesPerSecond < (1-pacerGain)*p.bytesPerSecond { // The link or the source is the limit, and not the pacer.
		p.peakBytesPerSecond *= peakDecayFactor
	}
	if p.intervalCount <= meanIntervalCount { // The first intervals have also filled the transport's queue.
		p.peakBytesPerSecond = 0
	}
	p.peakBytesPerSecond = max(p.peakBytesPerSecond, p.meanBytesPerSecond)
	if p.bytesPerSecond == 0 && delay > targetDelay && p.intervalCount >= meanIntervalCount {
		p.bytesPerSecond = sentBytesPerSecond
	}
	if p.bytesPerSecond > 0 {
		p.bytesPerSecond *= 1 + pacerGain*max(-1, float64(targetDelay-delay)/float64(targetDelay))
		p.bytesPerSecond = min(max(p.bytesPerSecond, minPeakFraction*p.peakBytesPerSecond), maxPeakFraction*p.peakBytesPerSecond)
	}
}
