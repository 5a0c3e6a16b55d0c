package worker

import (
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/workload"
)

// schedule is the open-loop sequence of one producer's messages. A message's time never depends on when earlier ones
// were published. Messages are drawn on demand, so the backlog of a blocked producer takes no memory.
type schedule struct {
	generator *workload.Generator
	end       time.Duration
	// The next ordinary message is due when, from position on, interval seconds at the normal rate have passed.
	position time.Duration
	interval float64
	// factor multiplies the rate at position, and changes holds the later changes in order.
	factor  float64
	changes []rateChange
	probes  []probe
}

type rateChange struct {
	at     time.Duration
	factor float64
}

type probe struct {
	target      checker.EndpointID
	scheduledAt time.Duration
}

func (s *schedule) start(period LoadPeriod) {
	s.position, s.end, s.factor, s.interval = period.Start, period.End, 1, s.generator.DrawInterval()
}

// findMessageTime returns the time of the next ordinary message, or false if none is left.
func (s *schedule) findMessageTime() (time.Duration, bool) {
	for len(s.changes) > 0 {
		at := max(s.changes[0].at, s.position)
		progress := (at - s.position).Seconds() * s.factor
		if progress > s.interval {
			break
		}
		s.position, s.interval, s.factor, s.changes = at, s.interval-progress, s.changes[0].factor, s.changes[1:]
	}
	if delay := s.interval / s.factor; delay < (s.end - s.position).Seconds() {
		return s.position + time.Duration(delay*float64(time.Second)), true
	}
	return s.end, false
}

// takeDue returns the next message if it is due at now.
func (s *schedule) takeDue(now time.Duration) (workload.Publication, bool) {
	messageTime, hasMessage := s.findMessageTime()
	if len(s.probes) > 0 && (!hasMessage || s.probes[0].scheduledAt <= messageTime) {
		next := s.probes[0]
		s.probes = s.probes[1:]
		return s.generator.DrawProbe(next.target, next.scheduledAt), true
	}
	if !hasMessage || messageTime > now {
		return workload.Publication{}, false
	}
	s.position, s.interval = messageTime, s.generator.DrawInterval()
	return s.generator.DrawMessage(messageTime), true
}

// skipUntil omits the messages that are due at now.
func (s *schedule) skipUntil(now time.Duration) {
	for messageTime, hasMessage := s.findMessageTime(); hasMessage && messageTime <= now; messageTime, hasMessage = s.findMessageTime() {
		s.position, s.interval = messageTime, s.generator.DrawInterval()
	}
}
