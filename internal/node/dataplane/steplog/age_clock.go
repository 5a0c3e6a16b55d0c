package steplog

import (
	"time"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

// ageClock gives the origins of a log's outputs their meaning. Each owner continues it from the last logged value, so it excludes
// the time without an owner. An idle owner logs it until all outputs are older than any ttl.
type ageClock struct {
	clock platform.Clock
	alarm *platform.Alarm
	// offset converts the node's monotonic time. lastOutputTime is such a time.
	offset, lastOutputTime time.Duration
}

// ComputeAgeInterval returns how often a holder of waiting messages stores its clock, which bounds the age that they lose in a crash.
func ComputeAgeInterval(maxTTL time.Duration) time.Duration {
	return min(max(maxTTL/4, 250*time.Millisecond), time.Minute)
}

func (a *Appender) startAgeClock(clock platform.Clock) {
	now, logged := clock.Now(), time.Duration(max(1, a.state.clockMilliseconds))*time.Millisecond
	a.ageClock = ageClock{clock: clock, alarm: platform.NewAlarm(clock, a.logIdleAgeClock), offset: logged - now, lastOutputTime: now}
	if a.state.clockMilliseconds != 0 {
		a.ageClock.alarm.Reset(ComputeAgeInterval(0))
	}
}

// ConvertToAgeClock returns the value of the log's clock at a monotonic time of this node.
func (a *Appender) ConvertToAgeClock(localTime time.Duration) time.Duration {
	return localTime + a.ageClock.offset
}

// ReadAgeClock returns the present value of Record.ClockMs, or 0 if no record has had one.
func (a *Appender) ReadAgeClock() (milliseconds uint64) {
	if a.state.clockMilliseconds == 0 {
		return 0
	}
	return a.ageClock.readMilliseconds()
}

func (c *ageClock) readMilliseconds() uint64 {
	return uint64((c.clock.Now() + c.offset).Milliseconds())
}

func (a *Appender) addAgeClock(content *steplogpb.Record) {
	if a.GetMaxTTL == nil || a.GetMaxTTL() == 0 || len(content.Step.GetOutputs()) == 0 {
		return
	}
	if milliseconds := a.ageClock.readMilliseconds(); milliseconds > a.state.clockMilliseconds {
		content.ClockMs, a.ageClock.lastOutputTime = milliseconds, a.ageClock.clock.Now()
		a.ageClock.alarm.FireWithin(ComputeAgeInterval(a.GetMaxTTL()))
	}
}

func (a *Appender) logIdleAgeClock() {
	c, maxTTL := &a.ageClock, a.GetMaxTTL()
	if loggedTime := time.Duration(a.state.clockMilliseconds)*time.Millisecond - c.offset; maxTTL == 0 || loggedTime > c.lastOutputTime+maxTTL {
		return
	}
	if c.alarm.Reset(ComputeAgeInterval(maxTTL)); a.isOpen && a.log.HasCheckpointCapacity() {
		a.Append(&steplogpb.Record{ClockMs: c.readMilliseconds()})
	}
}
