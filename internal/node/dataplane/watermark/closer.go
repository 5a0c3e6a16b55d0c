package watermark

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// Closer holds the closed time of a window or a join: no message that belongs before it is accepted any more. It never decreases.
//
// It follows the watermark at the distance of the allowed lateness. While the inputs only send permits, it continues from the
// latest event time in real time, as long as any message waits. When input starts again, it stands still
// for the idle timeout, because producers that start together become known one by one.
type Closer struct {
	own *steplogpb.ClosedTime
	// inherited holds those of rescaled or exported tasks that are later than own. Each applies to the keys of its partition.
	inherited []*steplogpb.ClosedTime
	// frontTime is the latest plausible event time, plus the time for which the inputs have been quiet since.
	frontTime int64
	// lastPermit is None unless the inputs have been quiet since that permit.
	lastPermit int64
	isHeld     bool
	// hasMessage means that one has arrived since the last Advance.
	hasMessage bool
	holder     string
	// These are monotonic times. A message before idleStartTime does not start input again.
	idleStartTime, startupEndTime, permitTime, advanceTime time.Duration
}

// NewCloser returns the Closer of one partition, at the monotonic time now.
func NewCloser(parallelism, partition int, logged []*steplogpb.ClosedTime, now time.Duration) *Closer {
	own := &steplogpb.ClosedTime{Parallelism: uint32(parallelism), Partition: uint32(partition), UnixNanoseconds: None}
	c := &Closer{own: own, frontTime: None, lastPermit: None, advanceTime: now}
	c.Inherit(logged)
	return c
}

// Inherit adds the closed times of a predecessor. Imported ones leave the wait for the first producers in effect.
func (c *Closer) Inherit(closedTimes []*steplogpb.ClosedTime) {
	for _, closed := range closedTimes {
		if c.isHeld = c.isHeld || !closed.IsImported; closed.Parallelism != c.own.Parallelism || closed.IsImported && closed.Partition == c.own.Partition {
			c.inherited = append(c.inherited, closed)
		} else if closed.Partition == c.own.Partition && closed.UnixNanoseconds > c.own.UnixNanoseconds {
			c.own = closed
		}
	}
	c.removeInherited()
}

func (c *Closer) removeInherited() {
	c.inherited = slices.DeleteFunc(c.inherited, func(closed *steplogpb.ClosedTime) bool { return closed.UnixNanoseconds <= c.own.UnixNanoseconds })
}

// GetClosedTime returns the closed time of all keys, or None.
func (c *Closer) GetClosedTime() int64 { return c.own.UnixNanoseconds }

// ListClosedTimes returns all that FindClosedTime uses.
func (c *Closer) ListClosedTimes() []*steplogpb.ClosedTime {
	if c.own.UnixNanoseconds == None {
		return c.inherited
	}
	return append(slices.Clip(c.inherited), c.own)
}

// FindClosedTime returns the closed time of one key.
func (c *Closer) FindClosedTime(key string) int64 {
	closedTime := c.own.UnixNanoseconds
	for _, closed := range c.inherited {
		if closed.UnixNanoseconds > closedTime && task.SelectPartition(key, int(closed.Parallelism)) == int(closed.Partition) {
			closedTime = closed.UnixNanoseconds
		}
	}
	return closedTime
}

// ObserveEventTime follows each waiting message, whether it is new or was stored.
func (c *Closer) ObserveEventTime(eventTime, fleetTime int64) {
	if eventTime <= GetLatestPlausible(fleetTime) {
		c.frontTime = max(c.frontTime, eventTime)
	}
}

// ObserveArrival follows a batch of new messages.
func (c *Closer) ObserveArrival() { c.hasMessage = true }

// Settings is what a Closer needs to know of its task at one moment.
type Settings struct {
	AllowedLateness, IdleTimeout time.Duration
	// Now is monotonic.
	Now       time.Duration
	FleetTime int64
	// HasMessages means that any message waits.
	HasMessages bool
}

// Advance follows the watermark of the task's inputs. If the closed time has risen, it returns what the task must log.
func (c *Closer) Advance(inputs Watermark, s Settings) (risen *steplogpb.ClosedTime) {
	isStarting := !c.isHeld && (!inputs.IsPermit && inputs.Time != None || c.hasMessage && s.Now >= c.idleStartTime)
	isImported := s.HasMessages && c.own.UnixNanoseconds == None && c.startupEndTime == 0 && !c.isHeld // Its producers have yet to start.
	if isStarting || isImported {
		c.startupEndTime = s.Now + s.IdleTimeout
	}
	if c.hasMessage {
		c.hasMessage, c.idleStartTime = false, s.Now+s.IdleTimeout
	}
	if !s.HasMessages {
		c.advanceTime = s.Now
	}
	reachedTime := c.findReachedTime(inputs, s)
	switch c.holder = inputs.Holder; {
	case s.Now < c.startupEndTime:
		c.holder = "the wait for further producers after the first"
		return nil
	case reachedTime == None:
		return nil
	case reachedTime > s.FleetTime:
		reachedTime, c.holder = s.FleetTime, "the clock of the fleet"
	}
	if reachedTime-int64(s.AllowedLateness) <= c.own.UnixNanoseconds {
		return nil
	}
	c.own = &steplogpb.ClosedTime{Parallelism: c.own.Parallelism, Partition: c.own.Partition, UnixNanoseconds: reachedTime - int64(s.AllowedLateness)}
	c.advanceTime = s.Now
	c.removeInherited()
	return c.own
}

// findReachedTime returns the event time that inputs allows, or None.
func (c *Closer) findReachedTime(inputs Watermark, s Settings) int64 {
	if !inputs.IsPermit {
		c.isHeld, c.lastPermit = c.isHeld || inputs.Time != None, None
		c.ObserveEventTime(inputs.Time, s.FleetTime)
		return inputs.Time
	}
	if c.isHeld = false; inputs.Time == c.lastPermit {
		return None
	}
	previousPermit, quietTime := c.lastPermit, min(s.Now-c.permitTime, s.IdleTimeout)
	if c.lastPermit, c.permitTime = inputs.Time, s.Now; !s.HasMessages || c.frontTime == None && c.own.UnixNanoseconds == None {
		return None
	}
	if c.own.UnixNanoseconds != None { // An earlier owner may have continued beyond the waiting messages.
		c.frontTime = max(c.frontTime, c.own.UnixNanoseconds+int64(s.AllowedLateness))
	}
	if previousPermit != None && s.Now >= c.idleStartTime {
		c.frontTime += int64(quietTime)
	}
	return min(c.frontTime, inputs.Time)
}

// GetOutput returns the watermark of the task's outputs, once it has emitted all that is closed. inputs is that of the last Advance.
func (c *Closer) GetOutput(inputs Watermark, s Settings) Watermark {
	if inputs.IsPermit && !s.HasMessages {
		return Watermark{Time: inputs.Time - int64(s.AllowedLateness), IsPermit: true, Holder: inputs.Holder}
	}
	return Watermark{Time: c.own.UnixNanoseconds, Holder: c.holder}
}

// Describe returns the status at the monotonic time now.
func (c *Closer) Describe(now time.Duration) *furrowv1.WatermarkStatus {
	status := &furrowv1.WatermarkStatus{Holder: c.holder, HeldMs: uint64((now - c.advanceTime).Milliseconds())}
	if c.own.UnixNanoseconds != None {
		status.ClosedUnixNs = new(c.own.UnixNanoseconds)
	}
	return status
}
