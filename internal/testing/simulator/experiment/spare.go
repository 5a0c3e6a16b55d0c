package experiment

import (
	"time"

	"furrow.example/furrow/internal/base/timescale"
)

// This file stands in for client/stream_spare.go.
const (
	maxFadeTime    = 300 * time.Millisecond
	keepaliveSlack = 50 * time.Millisecond
)

// computeSpareDelay returns how much longer the connections may be silent before the stream tries its spare node.
func (s *stream) computeSpareDelay() time.Duration {
	if s.active == nil || s.active.route == nil || s.spare != nil && !s.spare.isClosed {
		return maxSilenceTimeout
	}
	scale, timeout := s.env.Network.TimeScale(), keepaliveInterval+keepaliveSlack
	if len(s.connections) < 2 {
		timeout = minSilenceTimeout + 2*s.env.Network.RoundTripTime(s.active.getName()) - maxFadeTime
	}
	timeout += scale.FailureTimeout() - timescale.BaseTimeout + scale.KeepaliveInterval() - keepaliveInterval
	return max(0, max(s.findLastHeardTime()+timeout, s.nextSpareTime)-s.env.Clock.Now())
}

// findLastHeardTime disregards the spare connection.
func (s *stream) findLastHeardTime() (heardTime time.Duration) {
	for _, c := range s.connections {
		if c != s.spare {
			heardTime = max(heardTime, c.heardTime)
		}
	}
	return heardTime
}

func (s *stream) connectSpare() {
	if s.computeSpareDelay() > 0 {
		return
	}
	s.nextSpareTime = s.env.Clock.Now() + maxSilenceTimeout
	if name := s.active.route.spare; s.isUsable(name) && name != s.active.getName() {
		s.spare = s.connect(name)
	}
}

// handleSpareAnswer moves the stream to the spare connection, unless another has been heard since that was opened.
func (s *stream) handleSpareAnswer() {
	spare, isNeeded := s.spare, s.findLastHeardTime() < s.nextSpareTime-maxSilenceTimeout
	if s.spare = nil; !isNeeded || spare == s.active {
		return
	}
	for _, other := range s.connections {
		if other != spare {
			other.isClosed = true
			s.excludeNode(other.getName())
		}
	}
	s.activate(spare)
}
