package sim

import (
	"time"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/eventloop"
)

// maxProcessorWait bounds the time until a waiting event notices a change of Host.CPULimit.
const maxProcessorWait = 20 * time.Millisecond

// process is one incarnation of a host. It implements platform.Clock and transport.Loop.
//
// An event takes no virtual time, but the next one waits for the CPU time that it has charged.
type process struct {
	host      *Host
	env       platform.Env
	store     *store
	network   *network
	processor processor
	clockRate float64
	hasEnded  bool
	isPaused  bool
	// heldEvents wait for Resume or for the processor. runHeldEvents is scheduled or running if isScheduled.
	heldEvents  []func()
	isScheduled bool
}

// dispatchEvent runs event on the process's event loop.
func (p *process) dispatchEvent(event func()) {
	switch {
	case p.hasEnded:
	case p.isPaused || len(p.heldEvents) > 0 || p.processor.measureBacklog() > 0:
		p.heldEvents = append(p.heldEvents, event)
		p.scheduleHeldEvents()
	default:
		event()
	}
}

func (p *process) scheduleHeldEvents() {
	if !p.isScheduled && !p.isPaused && !p.hasEnded && len(p.heldEvents) > 0 {
		p.isScheduled = true
		p.host.world.After(min(p.processor.measureBacklog(), maxProcessorWait), p.runHeldEvents)
	}
}

func (p *process) runHeldEvents() {
	for len(p.heldEvents) > 0 && !p.isPaused && !p.hasEnded && p.processor.measureBacklog() == 0 {
		event := p.heldEvents[0]
		p.heldEvents[0], p.heldEvents = nil, p.heldEvents[1:]
		event()
	}
	p.isScheduled = false
	p.scheduleHeldEvents()
}

func (p *process) Now() time.Duration { return time.Duration(float64(p.host.world.now) * p.clockRate) }

func (p *process) WallTime() time.Time {
	return wallTimeOrigin.Add(p.host.world.now + p.host.WallTimeOffset)
}

func (p *process) AfterFunc(delay time.Duration, callback func()) platform.Timer {
	if delay > 0 && p.clockRate != 1 {
		// The extra microsecond keeps rounding from running the callback before Now reaches its deadline.
		delay = time.Duration(float64(delay)/p.clockRate) + time.Microsecond
	}
	timer := &processTimer{callback: callback}
	timer.event = p.host.world.After(delay, func() { p.dispatchEvent(timer.expire) })
	return timer
}

func (p *process) Post(event func()) { p.host.world.After(0, func() { p.dispatchEvent(event) }) }

func (p *process) RunBeforeIdle(callback func()) {
	world := p.host.world
	deadline := world.now + eventloop.MaxBatchTime
	var runIfIdle func()
	runIfIdle = func() {
		if len(p.heldEvents) > 0 && world.now < deadline {
			p.dispatchAfterInstant(runIfIdle)
		} else {
			callback()
		}
	}
	p.dispatchAfterInstant(runIfIdle)
}

// dispatchAfterInstant dispatches event after all events of the present instant, and after those that they cause at once.
func (p *process) dispatchAfterInstant(event func()) {
	p.host.world.After(time.Nanosecond, func() { p.dispatchEvent(event) })
}

func (p *process) ShouldYield() bool {
	return p.hasEnded || p.isPaused || p.processor.measureBacklog() >= eventloop.YieldTime
}

// A simulated wakeup costs nothing, so the loop has neither timer slack nor a tick.

func (*process) SetRoundTripTime(time.Duration) {}
func (*process) SuspendTick()                   {}

// processTimer can be stopped even after it has expired into the held events.
type processTimer struct {
	event    platform.Timer
	callback func()
}

func (t *processTimer) expire() {
	if t.callback != nil {
		t.callback()
	}
}

func (t *processTimer) Stop() {
	t.callback = nil
	t.event.Stop()
}
