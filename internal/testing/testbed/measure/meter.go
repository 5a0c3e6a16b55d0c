// Package measure computes the figures of a report from the ordered history of a run.
package measure

import (
	"math"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/report"
	"furrow.example/furrow/internal/testing/testbed/workload"
)

// never is an instant that has not occurred.
const never = time.Duration(math.MaxInt64)

// A tracker computes one group of figures.
type tracker interface {
	observe(record checker.Record)
	// finish ends the open samples at run.now, and writes the figures.
	finish(result *report.Report)
}

// Meter consumes one history. It is not safe for concurrent use.
type Meter struct {
	run      *run
	trackers []tracker
}

// run is the state that the trackers share. The Meter updates it before they observe a record.
type run struct {
	plan  *workload.Plan
	tasks *TaskTable
	now   time.Duration
	// start is the end of warmup.
	start, loadEnd time.Duration
	baseline       Period
	hasQuorum      bool
	// losses holds the nodes that are lost now.
	losses   map[string]*loss
	faults   map[*Fault]*faultState
	faultLog []*faultState
	// templates holds the samples of each entry of the scenario's pipelines.
	templates map[string]*templateSamples
}

type templateSamples struct{ latencies, failovers Histogram }

// loss is one period in which a node is lost.
type loss struct {
	node      string
	cause     *faultState
	hasNotice bool
	at, end   time.Duration
	// suspectedAt and failedAt are the times of the first such trace events, or 0.
	suspectedAt, failedAt time.Duration
}

// faultState is a Fault and the figures that are attributed to it.
type faultState struct {
	*Fault
	at, end           time.Duration
	failover, catchUp Histogram
	unavailableCount  int
}

// NewMeter returns a Meter for a run of plan over a link with the given round-trip time.
func NewMeter(plan *workload.Plan, roundTripTime time.Duration, publishProbe func(checker.EndpointID), onDestroyed func(*checker.DataDestroyed)) *Meter {
	shared := &run{
		plan: plan, tasks: NewTaskTable(plan), start: never, hasQuorum: true,
		losses: map[string]*loss{}, faults: map[*Fault]*faultState{}, templates: map[string]*templateSamples{},
	}
	for _, pipeline := range plan.Pipelines {
		shared.templates[pipeline.Template.Name] = &templateSamples{}
	}
	catchUps := newCatchUpTracker(shared, roundTripTime)
	failovers, moves := newFailoverTracker(shared, catchUps, publishProbe), newMoveTracker(shared)
	shared.tasks.onMove = func(id checker.EndpointID, previous Task) {
		moves.observeMove(id, previous, failovers.isOpen(id, previous.Epoch))
		failovers.observeMove(id)
		catchUps.observeMove(id, previous)
	}
	// Each tracker precedes those that read its results in finish.
	return &Meter{run: shared, trackers: []tracker{
		failovers, catchUps, newRepairTracker(shared), newResourceTracker(shared), moves, newControlTracker(shared),
		newMessageTracker(shared), &spoolTracker{run: shared}, &meshTracker{run: shared},
		newTimelineTracker(shared), newFaultTracker(shared), newDestructionTracker(shared, onDestroyed),
	}}
}

// SetLoad must be called before any message of the load is published. The load ends at end.
func (m *Meter) SetLoad(warmup Period, end time.Duration) {
	m.run.start, m.run.baseline, m.run.loadEnd = warmup.End, warmup.SelectLastThird(), end
}

// Observe takes the next record.
func (m *Meter) Observe(record checker.Record) {
	m.run.observe(record)
	for _, current := range m.trackers {
		current.observe(record)
	}
}

// HasOpenSamples reports whether a failover or a repair is in progress.
func (m *Meter) HasOpenSamples() bool {
	for _, current := range m.trackers {
		if sampler, ok := current.(interface{ hasOpenSamples() bool }); ok && sampler.hasOpenSamples() {
			return true
		}
	}
	return false
}

// Finish writes the figures to result, whose Machines, OverdueMessages, DeliveryMS and Radio.Payload must be set.
func (m *Meter) Finish(result *report.Report) {
	for _, current := range m.trackers {
		current.finish(result)
	}
}

func (r *run) observe(record checker.Record) {
	r.now = record.Time
	switch event := record.Event.(type) {
	case *FaultStarted:
		r.faults[event.Fault] = &faultState{Fault: event.Fault, at: r.now, end: never}
		r.faultLog = append(r.faultLog, r.faults[event.Fault])
	case *FaultEnded:
		r.faults[event.Fault].end = r.now
	case *NodeLost:
		r.losses[record.Node] = &loss{node: record.Node, cause: r.faults[event.Cause], hasNotice: event.HasNotice, at: r.now, end: never}
	case *NodeReturned:
		r.losses[record.Node].end = r.now
		delete(r.losses, record.Node)
	case *FleetChanged:
		r.hasQuorum = event.HasQuorum
	default:
		r.tasks.Observe(record)
	}
}

func (r *run) isMeasured() bool        { return r.now >= r.start }
func (r *run) isLost(node string) bool { return r.losses[node] != nil }
func (r *run) isLive(node string) bool { return r.losses[node] == nil }

func (r *run) getPipeline(id checker.EndpointID) int { return r.plan.Topology.Endpoints[id].Pipeline }

func (r *run) getTemplate(pipeline int) *templateSamples {
	return r.templates[r.plan.Pipelines[pipeline].Template.Name]
}

// convertInstant returns the seconds between the end of warmup and instant.
func (r *run) convertInstant(instant time.Duration) float64 {
	return float64((min(instant, r.now) - r.start).Milliseconds()) / 1000
}
