package spool

import (
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/platform"
)

// ageClock measures how long the messages of pipelines with a ttl are spooled. Each run of the node continues it from the
// last stored value, because the calendar clock may jump, and so cannot tell how long the node had no power.
type ageClock struct {
	clock platform.Clock
	alarm *platform.Alarm
	// offset converts the node's monotonic time. lastBatchTime is such a time.
	offset, lastBatchTime time.Duration
}

func (c *ageClock) readMilliseconds() uint64 {
	return uint64(max(1, (c.clock.Now() + c.offset).Milliseconds()))
}

// resume follows the loading of a stored value.
func (c *ageClock) resume(milliseconds uint64) {
	if milliseconds != 0 {
		c.offset, c.lastBatchTime = max(c.offset, time.Duration(milliseconds)*time.Millisecond-c.clock.Now()), c.clock.Now()
		c.alarm.FireWithin(steplog.ComputeAgeInterval(0))
	}
}

// startAging returns the ClockMs of a new batch.
func (s *Service) startAging(target *spoolpb.Target) (clockMilliseconds uint64) {
	maxTTL := s.control.State().FindMaxTTL(ident.PipelineID(target.PipelineId))
	if maxTTL == 0 {
		return 0
	}
	s.ageClock.lastBatchTime = s.env.Clock.Now()
	s.ageClock.alarm.FireWithin(steplog.ComputeAgeInterval(maxTTL))
	return s.ageClock.readMilliseconds()
}

// measureAge returns a lower bound of the present age of a message of batch.
func (s *Service) measureAge(batch *spoolpb.Batch, message *proxypb.Message) (milliseconds uint64) {
	if batch.ClockMs == 0 {
		return message.AgeMs
	}
	return message.AgeMs + max(s.ageClock.readMilliseconds(), batch.ClockMs) - batch.ClockMs
}

// storeAgeClock repeats until all spooled messages are older than any ttl of their pipelines.
func (s *Service) storeAgeClock() {
	for _, aging := range platform.ListSortedValues(s.spools) {
		maxTTL := s.control.State().FindMaxTTL(ident.PipelineID(aging.state.Target.GetPipelineId()))
		if maxTTL == 0 || len(aging.batches) == 0 {
			continue
		}
		aging.state.ClockMs = s.ageClock.readMilliseconds()
		aging.writeState()
		if s.env.Store.Sync(func() {}); s.env.Clock.Now() <= s.ageClock.lastBatchTime+maxTTL {
			s.ageClock.alarm.FireWithin(steplog.ComputeAgeInterval(maxTTL))
		}
	}
}
