package detector

import (
	"cmp"
	"slices"
	"time"
)

const (
	// minStall is the least delay of a tick that counts as a stall.
	minStall    = minToleratedFade / 2
	maxStallAge = 10 * time.Second
	// stallTimeoutFactor allows for the longest stall of any node, which this node cannot measure.
	stallTimeoutFactor = 5
)

// A node whose tick was late asks its observers for ownStallFactor times that delay, up to maxOwnStallMargin, on top of its usual
// timeout. The request lasts for ownStallLifetime. A short stall is the only warning of a long one, and lengthens a fade.
const (
	ownStallFactor    = 4
	maxOwnStallMargin = time.Second
	ownStallLifetime  = 5 * time.Second
)

// stallMargin is that addition.
type stallMargin struct{ duration, endsAt time.Duration }

func (m *stallMargin) addStall(delay, now time.Duration) {
	if duration := min(ownStallFactor*delay, maxOwnStallMargin); duration >= m.getDuration(now)/2 {
		*m = stallMargin{duration: max(duration, m.getDuration(now)*3/4), endsAt: now + ownStallLifetime}
	}
}

func (m *stallMargin) getDuration(now time.Duration) time.Duration {
	if now < m.endsAt {
		return m.duration
	}
	return 0
}

// stallHistory holds the recent delays of this node's own ticks, longest first.
//
// A node that lacks CPU time sends its heartbeats late. The cause is usually common to many nodes, such as the recovery
// from a power cut, and each false verdict then adds to the load. Their silences are learned only after those verdicts.
type stallHistory []stall

type stall struct{ duration, endedAt time.Duration }

func (h *stallHistory) addStall(added stall) {
	*h = append(*h, added)
	slices.SortStableFunc(*h, func(a, b stall) int { return cmp.Compare(b.duration, a.duration) })
}

// computeTimeout disregards the longest stall, because one pause of a process is no sign of overload.
func (h *stallHistory) computeTimeout(now time.Duration) time.Duration {
	if *h = slices.DeleteFunc(*h, func(s stall) bool { return now-s.endedAt > maxStallAge }); len(*h) < 2 {
		return 0
	}
	return stallTimeoutFactor * (*h)[1].duration
}
