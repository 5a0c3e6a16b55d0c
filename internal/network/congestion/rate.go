package congestion

import "time"

// maxBoundRoundTripTime is short enough that initialWindow amounts to the rate of a fast link, which is above 1 MiB/s.
const maxBoundRoundTripTime = 100 * time.Millisecond

// EstimateRate returns the capacity in bytes per second. Unless the uplink has overflowed or is full, it is that of the
// window on paths of roundTripTime.
func (u *Uplink) EstimateRate(now time.Time, roundTripTime time.Duration) int64 {
	rate := min(u.capacity.computeRate(now), float64(u.window.size)/max(roundTripTime, minRoundDuration).Seconds())
	if u.queueDelay > targetQueueDelay {
		rate = min(rate, max(u.capacity.peakRate, minWindow))
	}
	return int64(rate)
}

// EstimateRateBound is EstimateRate without the effect of distance. A window divided by a long roundTripTime is a low rate
// even on a fast link, and a sender that limited itself to that rate would never make the window grow.
func (u *Uplink) EstimateRateBound(now time.Time, roundTripTime time.Duration) int64 {
	return u.EstimateRate(now, min(roundTripTime, maxBoundRoundTripTime))
}

// AttributeToUplink returns the part of unsentBytes that waits for the uplink. The rest waits for the peer's slower link.
func (p *Path) AttributeToUplink(unsentBytes int) int {
	return int(float64(unsentBytes) * min(1, 2*float64(p.window.size)/float64(p.uplink.window.size)))
}

// IsBusy reports whether the path or the uplink is still sending earlier bytes at its measured rate.
func (p *Path) IsBusy(now time.Time) bool {
	return p.capacity.busyUntil.After(now) || p.uplink.capacity.busyUntil.After(now)
}

// RecordSent charges size bytes of messages to the measured rates of the path and of the uplink.
func (p *Path) RecordSent(now time.Time, size int) {
	p.capacity.charge(now, size)
	p.uplink.capacity.charge(now, size)
}

// ComputeRateDelay returns how long the next packet must wait for those rates. No message is exempt from them, but an
// urgent one may run further ahead, and so goes first. A delay lets the rate grow if the bottleneck has no queue.
func (p *Path) ComputeRateDelay(now time.Time, isUrgent bool) time.Duration {
	burst := rateBurst
	if isUrgent {
		burst *= 2
	}
	delay := p.capacity.computeDelay(now, burst)
	if delay == 0 {
		delay = p.uplink.capacity.computeDelay(now, burst)
	}
	if delay > 0 {
		p.recordWait(p.uplink.window.size)
	}
	return delay
}

// RecordFade follows a probe that was not answered either. What the next acknowledgement shows to be lost is then no overflow.
func (p *Path) RecordFade() { p.latestSample = 0 }

// detectOverflow tells overflow from a fade by the delay of the packets around the loss. A probe that reveals the loss of
// a whole tail finds the queue empty, so the last acknowledgement before it counts too.
func (p *Path) detectOverflow(lostBytes int, latestRTT time.Duration) {
	if p.isStalled {
		latestRTT = max(latestRTT, p.latestSample)
	}
	if p.latestSample == 0 || latestRTT <= p.baseline.computeTargetRTT()+pathDelayMargin {
		return
	}
	if p.capacity.addOverflow(lostBytes) {
		p.capacity.recordOverflow()
	}
	if u, now := p.uplink, p.capacity.intervalStart; u.capacity.addOverflow(lostBytes) {
		// One path alone cannot show whether this node's queue has overflowed, or its peer's.
		if u.overflowedPath != p && now.Sub(u.overflowTime) < capacityDoublingTime {
			u.capacity.recordOverflow()
		}
		u.overflowedPath, u.overflowTime = p, now
	}
}

func (u *Uplink) hasOverflowedRecently(now time.Time) bool {
	return u.overflowedPath != nil && now.Sub(u.overflowTime) < overflowMemory
}
