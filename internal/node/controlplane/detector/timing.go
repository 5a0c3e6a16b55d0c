package detector

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/platform"
)

const (
	// probeInterval separates two probes of a reported suspect. It is the precision with which a decider knows that
	// a silence has not ended.
	probeInterval = 12 * time.Millisecond
	// maxProbesPerTimeout lengthens that interval for the long timeouts of an overloaded decider.
	maxProbesPerTimeout = 64

	// A silence of up to minToleratedFade, or fadeRoundTrips round trips, never counts as a failure, whether or not
	// one has been seen: radios fade, routes reconverge and processes stall for that long.
	minToleratedFade = 300 * time.Millisecond
	fadeRoundTrips   = 4
	// maxTimeout keeps the detector working whatever the measurements say.
	maxTimeout = 5 * time.Second

	// maxProbeFailureRate is the accepted probability that every probe between the end of the longest tolerated fade
	// and the timeout is lost.
	maxProbeFailureRate = 0.002
	maxMarginProbeCount = 16

	// Moving averages give a new sample the inverse of these weights.
	jitterSmoothing     = 64
	lossSmoothing       = 1024
	recentLossSmoothing = 32

	// maxAdvertisementAge outlasts a lost probe of the audit.
	maxAdvertisementAge = 3 * auditInterval

	maxSampleCount = 128
	maxSampleAge   = 10 * time.Minute
	// samplesPerOutlier is the number of samples for each further long silence that is disregarded.
	samplesPerOutlier = 40
)

// timing derives the timeout from what this node measures: it is the longest of a baseline from round-trip time,
// jitter and loss, of the timeout learned from silences and stalls, and of the median that voters advertise.
type timing struct {
	network platform.Network
	// lowerBound and upperBound limit the timeout.
	lowerBound, upperBound time.Duration

	jitter   time.Duration
	lossRate float64
	// recentLossRate follows a change within about a second. A fade counts as one loss for each subject.
	recentLossRate float64

	samples           []silenceSample
	stalls            stallHistory
	learnedTimeout    time.Duration
	advertisements    []advertisement
	advertisedTimeout time.Duration
}

// advertisement is the learned timeout in a voter's latest probe.
type advertisement struct {
	voter      string
	timeout    time.Duration
	receivedAt time.Duration
}

// silenceSample is a silence that ended, as this node measured it as a decider.
type silenceSample struct {
	name     string
	duration time.Duration
	endedAt  time.Duration
	// isDuringOverload means that this node was short of CPU time. The silence then says nothing about the radio.
	isDuringOverload bool
}

func (s silenceSample) hasExpired(now time.Duration) bool {
	return now-s.endedAt > maxSampleAge || s.isDuringOverload && now-s.endedAt > maxStallAge
}

func newTiming(env platform.Env) *timing {
	return &timing{network: env.Network, lowerBound: minToleratedFade, upperBound: maxTimeout, lossRate: 0.01}
}

// getTimeout returns the length of silence that counts as a failure.
func (t *timing) getTimeout() time.Duration {
	return min(t.upperBound, max(t.lowerBound, t.getBaseline(), t.learnedTimeout, t.advertisedTimeout))
}

func (t *timing) getResponseTime() time.Duration { return platform.EstimateResponseTime(t.network, "") }

// getJitterAllowance returns how much later than usual a datagram may arrive.
func (t *timing) getJitterAllowance() time.Duration { return 3 * t.jitter }

// getBaseline returns the tolerated fade, plus the time in which a probe is nearly certain to show that it ended.
func (t *timing) getBaseline() time.Duration {
	probeCount := 1
	for failureRate := 2 * t.lossRate; failureRate > maxProbeFailureRate && probeCount < maxMarginProbeCount; probeCount++ {
		failureRate *= 2 * t.lossRate
	}
	fade := max(minToleratedFade, fadeRoundTrips*t.getResponseTime())
	return fade + t.getJitterAllowance() + time.Duration(probeCount)*probeInterval
}

// recordHeartbeatGap measures jitter and loss. A gap of more than one lost heartbeat is a fade, and is neither.
func (t *timing) recordHeartbeatGap(gap, period time.Duration) {
	if gap >= period*3/2 {
		t.recentLossRate += (1 - t.recentLossRate) / recentLossSmoothing
	} else {
		t.recentLossRate -= t.recentLossRate / recentLossSmoothing
	}
	switch {
	case gap < period*3/2:
		t.jitter += ((gap - period).Abs() - t.jitter) / jitterSmoothing
		t.lossRate -= t.lossRate / lossSmoothing
	case gap < period*5/2:
		t.lossRate += (1 - t.lossRate) / lossSmoothing
	}
}

// recordAdvertisement lets a node that measures few silences or none benefit from those that the voters do.
// Voters advertise only what they learned themselves, so a value cannot outlive its samples by circulating.
func (t *timing) recordAdvertisement(added advertisement) {
	t.advertisements = append(slices.DeleteFunc(t.advertisements, func(other advertisement) bool {
		return other.voter == added.voter || added.receivedAt-other.receivedAt > maxAdvertisementAge
	}), added)
	slices.SortFunc(t.advertisements, func(a, b advertisement) int { return cmp.Compare(a.timeout, b.timeout) })
	t.advertisedTimeout = t.advertisements[len(t.advertisements)/2].timeout
}

// recordSilence learns from a silence that ended. One far beyond the timeout was an outage, and is ignored. Silences
// that end together have one cause, and count once.
func (t *timing) recordSilence(sample silenceSample) {
	if sample.duration > min(2*t.getTimeout(), 4*t.getBaseline()) {
		return
	}
	if count := len(t.samples); count > 0 && sample.endedAt-t.samples[count-1].endedAt < 2*maxHeartbeatPeriod {
		return
	}
	sample.isDuringOverload = platform.GetExcessQueueDelay(t.network) > 0 || t.stalls.computeTimeout(sample.endedAt) > 0
	t.samples = append(t.samples[max(0, len(t.samples)+1-maxSampleCount):], sample)
	t.updateLearnedTimeout(sample.endedAt)
}

// recordTickDelay learns from a tick that ran delay after its deadline.
func (t *timing) recordTickDelay(delay, now time.Duration) {
	if delay >= minStall {
		t.stalls.addStall(stall{duration: delay, endedAt: now})
		t.updateLearnedTimeout(now)
	}
}

// updateLearnedTimeout sets the learned timeout a tenth above the longest usual silence. It disregards the nodes with
// the very longest ones, at least one, so that neither one bad radio nor a few short outages slow every failover.
// Nor does an episode of long silences, once samplesPerOutlier shorter ones have followed it.
func (t *timing) updateLearnedTimeout(now time.Duration) {
	t.samples = slices.DeleteFunc(t.samples, func(sample silenceSample) bool { return sample.hasExpired(now) })
	longestByNode := map[string]time.Duration{}
	for _, sample := range t.samples {
		longestByNode[sample.name] = max(longestByNode[sample.name], sample.duration)
	}
	descending := slices.SortedFunc(maps.Values(longestByNode), func(a, b time.Duration) int { return cmp.Compare(b, a) })
	t.learnedTimeout = t.stalls.computeTimeout(now)
	if outlierCount := 1 + len(t.samples)/samplesPerOutlier; outlierCount < len(descending) {
		recent := t.samples[max(0, len(t.samples)-samplesPerOutlier):]
		longestRecent := slices.MaxFunc(recent, func(a, b silenceSample) int { return cmp.Compare(a.duration, b.duration) })
		// The fewer samples need a wider margin.
		t.learnedTimeout = max(t.learnedTimeout, min(descending[outlierCount]*11/10, longestRecent.duration*12/10))
	}
}
