package transport

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/platform"
)

// progressTimes holds when the oldest message of a lane last advanced. Its arrays are indexed by class, and omit laneLarge.
type progressTimes struct {
	sendTimes, receiveTimes [classCount]time.Time
	largeReceiveTime        time.Time
}

// MeasureProgress implements platform.Network.
func (t *Transport) MeasureProgress(name string, class platform.Class) platform.Progress {
	p := t.peers[name]
	if p == nil {
		return platform.Progress{SendIdleTime: platform.MaxIdleTime, ReceiveIdleTime: platform.MaxIdleTime}
	}
	now := t.now()
	return platform.Progress{
		SendIdleTime:    min(now.Sub(p.progress.sendTimes[class]), platform.MaxIdleTime),
		ReceiveIdleTime: min(now.Sub(p.progress.receiveTimes[class]), platform.MaxIdleTime),
		IsSending: slices.ContainsFunc(p.lanes, func(l *lane) bool {
			return l.class == class && l.id != laneLarge && len(l.messages) > 0 && len(l.messages[0].payload) >= platform.MinProgressBytes
		}),

		IsReceivingUnordered: now.Sub(p.progress.largeReceiveTime) < queueTimeout,
	}
}

// recordAck must precede the addition of acked to the ackedBytes of its message.
func (t *progressTimes) recordAck(acked span, now time.Time) {
	message, l := acked.message, acked.message.lane
	if l.id != laneLarge && message.sequence == l.firstSequence && len(message.payload) >= platform.MinProgressBytes && !acked.isAcked() {
		t.sendTimes[l.class] = now
	}
}

// recordFragment must precede r.addFragment.
func (t *progressTimes) recordFragment(r *reassembler, f *fragment, now time.Time) {
	switch {
	case f.sequence != max(r.nextSequence, f.firstSequence) || f.messageSize < platform.MinProgressBytes:
	case f.lane == laneLarge:
		t.largeReceiveTime = now
	default:
		t.receiveTimes[laneSettings[f.lane].class] = now
	}
}
