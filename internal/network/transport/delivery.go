package transport

import (
	"time"

	"furrow.example/furrow/internal/platform"
)

// MeasureUplink implements platform.Network.
func (t *Transport) MeasureUplink() platform.Uplink {
	now, roundTripTime, unsentBytes := t.now(), t.estimateTypicalRTT(), 0
	uplink := platform.Uplink{
		BytesPerSecond:    t.scheduler.uplink.EstimateRate(now, roundTripTime),
		MaxBytesPerSecond: t.scheduler.uplink.EstimateRateBound(now, roundTripTime),
	}
	for _, p := range t.scheduler.activePeers {
		if p.path.IsStalled() || p.flight.isPaused || len(p.sessions) == 0 {
			continue
		}
		for id := range laneBulk {
			unsentBytes += p.path.AttributeToUplink(p.lanes[id].countUnsentBytes())
		}
	}
	uplink.Backlog = uplink.ComputeSendTime(int64(unsentBytes))
	return uplink
}

func (t *Transport) estimateRate(now time.Time) int64 {
	return t.scheduler.uplink.EstimateRate(now, t.estimateTypicalRTT())
}

// MeasureDelivery implements platform.Network.
func (t *Transport) MeasureDelivery(name string) (delivery platform.Delivery) {
	p := t.peers[name]
	if p == nil {
		return delivery
	}
	delivery.Silence = p.measureSilence(t.now())
	if !p.isIdle() { // Replies that await their deferred acks do not count.
		for id := range laneCount {
			delivery.HeldBytes[laneSettings[id].class] += p.lanes[id].queuedBytes
		}
	}
	return delivery
}
