package transport

import (
	"time"

	"furrow.example/furrow/internal/model/ident"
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
		for _, l := range p.lanes {
			if l.class != platform.ClassBulk && l.priority != ident.PriorityBulk {
				unsentBytes += p.path.AttributeToUplink(l.countUnsentBytes())
			}
		}
	}
	uplink.Outbound, uplink.Inbound = t.scheduler.uplink.MeasureLoad(now)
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
		for _, l := range p.lanes {
			delivery.HeldBytes[l.class] += l.queuedBytes
		}
	}
	return delivery
}
