package congestion

import (
	"math"
	"time"
)

const (
	// The target of a scavenger is scavengerQueueDelay and the worst jitter, by nearly which a dense train is delayed. That is twice
	// the mean, and is taken to be at least 1/minJitterDivisor of the path's length.
	scavengerQueueDelay = 2 * time.Millisecond
	minJitterDivisor    = 4

	// The rate is at least one packet a round trip. It starts at initialPacketCount once the jitter is known.
	initialPacketCount = 8
	// Below the target, it grows by baseGain and additivePacketCount in each round. After gainRoundCount rounds without a sample
	// above it, the gain doubles in each such period, up to maxGain.
	baseGain, maxGain   = 0.02, 0.5
	additivePacketCount = 0.1
	gainRoundCount      = 8
	// Above the target, the rate falls by enough to drain drainShare of the excess in one round, but at most by maxDecrease.
	drainShare, maxDecrease = 0.9, 0.6

	// Up to sparsePacketCount a round trip, the jitter of one packet does not delay the next.
	sparsePacketCount = 2

	// A scavenger sends two packets at a time, or what its rate allows in minScavengerBurst.
	scavengerBurstBytes = packetBytes * 3 / 2
	minScavengerBurst   = 2 * time.Millisecond
)

// scavenger paces the traffic of bulk pipelines on one path, so that it uses only the capacity that is left over.
//
// The queue of a radio has no priorities, and the windows keep 25 to 80 ms in it. A scavenger keeps it almost empty, and so
// yields to the windows of all other senders. It controls a rate, because the bursts of a window would fill the queue too.
type scavenger struct {
	// rate is in bytes per second. It is 0 before the first packet or sample.
	rate float64
	// hasStarted is false while the rate is the least, so that the jitter can be measured.
	hasStarted bool
	// busyUntil is when the bytes sent so far will have left at the rate. waitEndTime is that of the last sender that had to wait.
	busyUntil, waitEndTime time.Time
	// growthRounds is the time for which the rate has grown without interruption, in round trips.
	growthRounds float64

	jitter forwardJitter
}

func (s *scavenger) recordDelay(now time.Time, delay, roundTripTime, minRTT time.Duration) {
	if now.Equal(s.jitter.sampleTime) { // QUIC reports each packet of an acknowledgement.
		return
	}
	rounds := min(1, float64(now.Sub(s.jitter.sampleTime))/float64(roundTripTime))
	packetRate, isLimiting := packetBytes/roundTripTime.Seconds(), now.Sub(s.waitEndTime) < roundTripTime
	s.jitter.recordDelay(now, delay, roundTripTime, s.rate > sparsePacketCount*packetRate && isLimiting)
	if !s.hasStarted {
		s.rate, s.hasStarted = packetRate, s.jitter.isMeasured()
		if s.hasStarted {
			s.rate *= initialPacketCount
		}
		return
	}
	switch target := max(2*s.jitter.mean, minRTT/minJitterDivisor) + scavengerQueueDelay; {
	case delay > target:
		decrease := min(drainShare*float64(delay-target)/float64(roundTripTime), maxDecrease)
		s.rate, s.growthRounds = max(packetRate, s.rate*(1-rounds*decrease)), 0
	case isLimiting:
		s.growthRounds += rounds
		gain := min(maxGain, baseGain*math.Exp2(max(0, s.growthRounds/gainRoundCount-1))) * min(1, 2*float64(target-delay)/float64(target))
		s.rate += rounds * (s.rate*gain + additivePacketCount*packetRate)
	default:
		s.growthRounds = 0
	}
}

func (s *scavenger) computeSendTime(size int) time.Duration {
	return time.Duration(float64(size) / s.rate * float64(time.Second))
}

// RecordScavengerSent charges size bytes of a bulk pipeline to their rate.
func (p *Path) RecordScavengerSent(now time.Time, size int) {
	s := &p.scavenger
	if s.rate == 0 {
		s.rate = packetBytes / max(p.baseline.minRTT, minRoundDuration).Seconds()
	}
	s.busyUntil = now.Add(max(0, s.busyUntil.Sub(now)) + s.computeSendTime(size))
}

// ComputeScavengerDelay returns how long the next packet of a bulk pipeline must wait for that rate. A delay lets the rate grow.
func (p *Path) ComputeScavengerDelay(now time.Time) time.Duration {
	s := &p.scavenger
	debt := s.busyUntil.Sub(now)
	if debt <= minScavengerBurst {
		return 0
	}
	burst := max(minScavengerBurst, s.computeSendTime(scavengerBurstBytes))
	if debt <= burst {
		return 0
	}
	s.waitEndTime = s.busyUntil
	return debt - burst/8
}
