package congestion

import "time"

const (
	// initialWindow fills 20 Mbit/s at a 50 ms round trip, so that a transfer at failover needs no slow start.
	initialWindow = 128 << 10
	minWindow     = 4 * packetBytes
	maxWindow     = 8 << 20

	// initialWindowTargetRTT is that round trip with its target queue and margin.
	initialWindowTargetRTT = 80 * time.Millisecond
	maxBurstWindowFactor   = 4

	// Loss above heavyLossFraction, over at least lossSampleBytes, is taken as queue overflow. Less is radio noise.
	heavyLossFraction = 0.15
	lossSampleBytes   = 64 * packetBytes

	// For overflowMemory after an overflow, delay is taken for a queue and not for a longer path.
	overflowMemory = 3 * time.Second

	// The limits of the factor by which a window changes in one round.
	maxGrowthFactor = 2
	minShrinkFactor = 0.25
	// additiveIncrease favors small windows, so that the windows of senders who share a queue converge.
	additiveIncrease = packetBytes / 2
)

// window limits the bytes in flight through one bottleneck. It is resized once per round trip.
//
// Its signal is the delay ratio: the round-trip time that the path would have with the target queue, divided by the
// measured one. Only the best ratio of a round counts, because a queue delays every packet and jitter only some.
type window struct {
	size int
	// idleSize, if above initialWindow, is the size to which the window returns while it limits no sender.
	idleSize int

	roundStart     time.Time
	firstAckTime   time.Time
	bestDelayRatio float64
	roundBytes     int
	// isLimited records that a sender had to wait in this round. Otherwise delay says nothing about size.
	isLimited bool

	ackedBytes, lostBytes int
	overflowTime          time.Time
	// pauseTime is when the window was last less than half full.
	pauseTime time.Time
}

func newWindow(now time.Time) window {
	return window{size: initialWindow, roundStart: now}
}

// recordAck adds one sample, and reports whether it ended the round.
func (w *window) recordAck(now time.Time, roundTripTime time.Duration, delayRatio float64, ackedBytes int) bool {
	if w.bestDelayRatio == 0 {
		w.firstAckTime = now
	}
	w.bestDelayRatio = max(w.bestDelayRatio, delayRatio)
	w.ackedBytes += ackedBytes
	w.roundBytes += ackedBytes
	elapsed := now.Sub(w.roundStart)
	if elapsed < roundTripTime {
		return false
	}
	if w.isLimited && w.bestDelayRatio < 1 && now.Sub(w.firstAckTime) >= roundTripTime/2 {
		// Behind a queue, what is delivered is the sender's share of the link. This lets many senders that start
		// together reach their shares in one round. The round after an idle period ends with its first
		// acknowledgements, so its roundBytes say nothing about the link.
		w.size = min(w.size, 2*w.roundBytes)
	}
	switch lossFraction := w.takeLossFraction(); {
	case lossFraction > heavyLossFraction:
		w.scale(1 - lossFraction)
		w.overflowTime = now
	case !w.isLimited:
		// What the window has measured becomes obsolete within about a second.
		w.size += int(float64(max(initialWindow, w.idleSize)-w.size) * min(1, elapsed.Seconds()))
	case w.bestDelayRatio >= 1:
		w.scale(w.bestDelayRatio + additiveIncrease/float64(w.size))
	default:
		// Half of the correction, because the next round still measures packets sent before it.
		w.scale((1+w.bestDelayRatio)/2 + additiveIncrease/float64(w.size))
	}
	w.roundStart, w.bestDelayRatio, w.roundBytes, w.isLimited = now, 0, 0, false
	return true
}

// boundGrowth follows recordAck. If the sender has just paused, the window grows from oldSize only as far as the
// acknowledged rate justifies: the first packets of each burst find an empty queue, however large the window is.
func (w *window) boundGrowth(now time.Time, oldSize, bytesInFlight int, measured *capacity, targetRTT time.Duration) {
	if bytesInFlight < oldSize/2 {
		w.pauseTime = now
	}
	if now.Sub(w.pauseTime) < 2*measured.interval {
		w.size = min(w.size, max(oldSize, computeBurstWindow(targetRTT), int(measured.estimateLatestRate()*targetRTT.Seconds()*pacingGain)))
	}
}

// computeBurstWindow returns the size that a window reaches whatever its sender's pauses. On a long path, initialWindow would
// pace each burst far below the rate of a fast link, so that the acknowledged rate would never justify more.
func computeBurstWindow(targetRTT time.Duration) int {
	return int(initialWindow * min(max(1, targetRTT.Seconds()/initialWindowTargetRTT.Seconds()), maxBurstWindowFactor))
}

// resetIfIdle restores the initial size after a second without an acknowledgement.
func (w *window) resetIfIdle(now time.Time) {
	if now.Sub(w.roundStart) > time.Second {
		*w = newWindow(now)
	}
}

func (w *window) takeLossFraction() float64 {
	total := w.ackedBytes + w.lostBytes
	if total < lossSampleBytes {
		return 0
	}
	fraction := float64(w.lostBytes) / float64(total)
	w.ackedBytes, w.lostBytes = 0, 0
	return fraction
}

func (w *window) scale(factor float64) {
	factor = min(max(factor, minShrinkFactor), maxGrowthFactor)
	w.size = min(max(int(float64(w.size)*factor), minWindow), maxWindow)
}

func (w *window) hasOverflowedRecently(now time.Time) bool {
	return !w.overflowTime.IsZero() && now.Sub(w.overflowTime) < overflowMemory
}

func (w *window) computePacingDelay(size int, roundTripTime time.Duration) time.Duration {
	return time.Duration(float64(roundTripTime) * float64(size) / (pacingGain * float64(w.size)))
}
