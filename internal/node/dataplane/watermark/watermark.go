// Package watermark decides how far event time has advanced for one task. It has no clock and no log of its own.
//
// A watermark is the lowest event time that the inputs of a task have reached. An input with nothing to send neither holds
// that back for ever nor is forgotten: it sends permits. Each lets the watermark follow the other inputs once, so an input that
// falls silent holds it where it was. A task all of whose inputs send permits passes permits on.
//
// Producers tracks the inputs of a source, Upstreams those of any other task, and Closer turns their watermark into the time up
// to which a window or a join is complete.
package watermark

import (
	"math"
	"time"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// None precedes every event time.
const None = math.MinInt64

// maxClockLead is how far an event time may be ahead of the fleet's clock, and still advance a watermark.
const maxClockLead = time.Minute

// Watermark is the value of a steplogpb.Watermark.
type Watermark struct {
	Time     int64
	IsPermit bool
	Holder   string
}

// Encode returns the logged form of w.
func (w Watermark) Encode() *steplogpb.Watermark {
	return &steplogpb.Watermark{UnixNanoseconds: w.Time, IsPermit: w.IsPermit, Holder: w.Holder}
}

// GetLatestPlausible returns the latest event time that may come from a correct clock at fleetTime.
func GetLatestPlausible(fleetTime int64) int64 { return fleetTime + int64(maxClockLead) }

// Limits holds the results of spec.FindWatermarkLimits.
type Limits struct{ IdleTimeout, MaxAbsence time.Duration }

// GetInterval returns the least time between two watermarks of a task.
func (l Limits) GetInterval() time.Duration {
	return min(max(l.IdleTimeout/30, 50*time.Millisecond), time.Second)
}

// GetPermitInterval returns the time between two permits of a source or a spool.
func (l Limits) GetPermitInterval() time.Duration { return 5 * l.GetInterval() }

type inputState uint8

const (
	// An active input holds the watermark at the time that it has reached.
	active inputState = iota
	// A following input holds it where the active ones were at its last permit.
	following
	// A quiet input has sent a permit since any input was active.
	quiet
)

type input struct {
	state        inputState
	time, permit int64
}

// summary combines inputs, which are identified by their names.
type summary struct {
	// activeTime covers the active inputs, and heldTime all that are not quiet.
	activeTime, heldTime, permit int64
	hasActive, isHeld            bool
	holder, permitHolder         string
}

// summarize visits inputs twice, in any order. If one is active, no other remains quiet.
func summarize(inputs func(yield func(string, *input) bool)) summary {
	s := summary{activeTime: math.MaxInt64, heldTime: math.MaxInt64, permit: math.MaxInt64}
	for _, in := range inputs {
		if in.state == active {
			s.hasActive, s.activeTime = true, min(s.activeTime, in.time)
		}
	}
	for name, in := range inputs {
		if in.state == quiet && s.hasActive {
			in.state = following
		}
		switch {
		case in.state == quiet && (in.permit < s.permit || in.permit == s.permit && name < s.permitHolder):
			s.permit, s.permitHolder = in.permit, name
		case in.state != quiet && (!s.isHeld || in.time < s.heldTime || in.time == s.heldTime && name < s.holder):
			s.isHeld, s.heldTime, s.holder = true, in.time, name
		}
	}
	return s
}

// applyPermit lets in follow the active inputs of others. They are never ahead of permit if their clocks are right.
func (in *input) applyPermit(permit int64, others summary) {
	if in.state, in.permit = quiet, permit; others.hasActive {
		in.state, in.time = following, max(in.time, min(permit, others.activeTime))
	}
}
