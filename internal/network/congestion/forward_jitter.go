package congestion

import "time"

const (
	// jitterSampleCount is the time constant of the means.
	jitterSampleCount = 64
	// minJitterSampleCount changes give a first estimate.
	minJitterSampleCount = 12
	// A change counts up to maxChangeFactor times the mean one, and minChangeLimit. A larger one is a burst or a fade.
	maxChangeFactor, minChangeLimit = 2, time.Millisecond
)

// forwardJitter estimates the part of a path's delay that no lower rate would remove, while queues add to that delay.
//
// A queue changes little between two samples of one round trip. Jitter is independent, and if it is uniform, its mean is 3/2 of
// the mean change. The zero value is ready.
type forwardJitter struct {
	mean time.Duration

	meanDelay, meanChange, lastDelay time.Duration
	changeCount                      int
	sampleTime                       time.Time
}

// recordDelay takes the delay of a packet beyond the least. If isDense, packets wait for their predecessors, which hides the changes.
func (j *forwardJitter) recordDelay(now time.Time, delay, roundTripTime time.Duration, isDense bool) {
	if !j.sampleTime.IsZero() && (now.Sub(j.sampleTime) <= 2*roundTripTime || !j.isMeasured()) {
		change := (delay - j.lastDelay).Abs()
		if j.isMeasured() {
			change = min(change, maxChangeFactor*j.meanChange+minChangeLimit)
		}
		j.changeCount = min(j.changeCount+1, jitterSampleCount)
		j.meanChange += (change - j.meanChange) / time.Duration(j.changeCount)
		j.meanDelay += (delay - j.meanDelay) / time.Duration(j.changeCount)
	}
	j.lastDelay, j.sampleTime = delay, now
	estimate := j.meanChange * 3 / 2
	if isDense {
		estimate = max(estimate, j.mean)
	}
	j.mean = min(estimate, j.meanDelay)
}

func (j *forwardJitter) isMeasured() bool { return j.changeCount >= minJitterSampleCount }
