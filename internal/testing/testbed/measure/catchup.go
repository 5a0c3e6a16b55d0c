package measure

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/report"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

const (
	catchUpWindow = 2 * time.Second
	// A result is timely if its latency is below timelyRoundTrips round trips. Without an emulated delay, no result
	// could be, so defaultRoundTripTime applies.
	timelyRoundTrips     = 25
	defaultRoundTripTime = 40 * time.Millisecond
)

// catchUpTracker measures catch_up_ms: one sample for each fault and each pipeline that it affects.
//
// A fault's backlog is the messages that were scheduled before its effect ended: before the last lost task had failed
// over, the last drained task had moved, or any other fault was removed. The sample ends at the start of the earliest
// catchUpWindow that follows all results of the backlog, holds a result, and holds no late one.
type catchUpTracker struct {
	*run
	maxLatency time.Duration
	// samples holds the samples of each pipeline. A result of the backlog reopens a sample however late it is.
	samples [][]*catchUp
	// heldByFault holds the samples whose backlog ends with their fault.
	heldByFault map[*Fault][]*catchUp
}

type catchUp struct {
	fault *faultState
	start time.Duration
	// backlogEnd is valid when holdCount is 0.
	holdCount  int
	backlogEnd time.Duration
	// lastLate is the arrival of the last result that the window must follow, and firstTimely that of the next result.
	lastLate, firstTimely time.Duration
}

func newCatchUpTracker(shared *run, roundTripTime time.Duration) *catchUpTracker {
	return &catchUpTracker{
		run: shared, maxLatency: timelyRoundTrips * cmp.Or(roundTripTime, defaultRoundTripTime),
		samples: make([][]*catchUp, len(shared.plan.Pipelines)), heldByFault: map[*Fault][]*catchUp{},
	}
}

// holdOpen returns the sample of fault for pipeline, whose backlog grows until the matching call of release.
func (t *catchUpTracker) holdOpen(fault *faultState, pipeline int, start time.Duration) *catchUp {
	index := slices.IndexFunc(t.samples[pipeline], func(sample *catchUp) bool { return sample.fault == fault })
	if index < 0 {
		index = len(t.samples[pipeline])
		t.samples[pipeline] = append(t.samples[pipeline], &catchUp{fault: fault, start: start})
	}
	sample := t.samples[pipeline][index]
	sample.holdCount++
	sample.firstTimely = never
	return sample
}

func (c *catchUp) release(backlogEnd time.Duration) {
	c.holdCount--
	c.backlogEnd = max(c.backlogEnd, backlogEnd)
}

func (c *catchUp) isBacklog(scheduledAt time.Duration) bool {
	return c.holdCount > 0 || scheduledAt <= c.backlogEnd
}

// findWindowStart returns the start of the earliest window that the results so far allow.
func (c *catchUp) findWindowStart() time.Duration {
	if c.firstTimely == never {
		return max(c.backlogEnd, c.lastLate)
	}
	return max(c.backlogEnd, c.lastLate, c.firstTimely-catchUpWindow)
}

func (t *catchUpTracker) observe(record checker.Record) {
	switch event := record.Event.(type) {
	case *checker.Delivered:
		for _, sample := range t.samples[event.Pipeline] {
			// Without load, the only results after the backlog are those of the probes of later faults.
			if t.plan.Pipelines[event.Pipeline].Rate > 0 || sample.isBacklog(event.Message.ScheduledAt) {
				t.observeResult(sample, event.Message.ScheduledAt)
			}
		}
	case *FaultStarted:
		if action := event.Fault.Action; !action.SilencesNode() && !action.IsPartition() && action != scenario.Drain {
			for _, pipeline := range t.listAffectedPipelines(event.Fault) {
				t.heldByFault[event.Fault] = append(t.heldByFault[event.Fault], t.holdOpen(t.faults[event.Fault], pipeline, t.now))
			}
		}
	case *FaultEnded:
		for _, sample := range t.heldByFault[event.Fault] {
			sample.release(t.now)
		}
		delete(t.heldByFault, event.Fault)
	}
}

func (t *catchUpTracker) observeResult(sample *catchUp, scheduledAt time.Duration) {
	isInWindow := sample.firstTimely == never || t.now <= sample.findWindowStart()+catchUpWindow
	if sample.isBacklog(scheduledAt) || isInWindow && t.now-scheduledAt >= t.maxLatency {
		sample.lastLate, sample.firstTimely = t.now, never
	} else {
		sample.firstTimely = min(sample.firstTimely, t.now)
	}
}

func (t *catchUpTracker) observeMove(id checker.EndpointID, previous Task) {
	for _, fault := range t.faultLog {
		if fault.Action == scenario.Drain && fault.end == never && slices.Contains(fault.Nodes, previous.Owner) {
			t.holdOpen(fault, t.getPipeline(id), fault.at).release(t.now)
		}
	}
}

func (t *catchUpTracker) finish(result *report.Report) {
	var all Histogram
	for _, sample := range slices.Concat(t.samples...) {
		all.Add(sample.findWindowStart() - sample.start)
		sample.fault.catchUp.Add(sample.findWindowStart() - sample.start)
	}
	result.CatchUp = all.Summarize()
}

// listAffectedPipelines returns the pipelines that fault targets, or that have a task on one of its nodes.
func (r *run) listAffectedPipelines(fault *Fault) []int {
	pipelines := slices.Clone(fault.Pipelines)
	for _, id := range r.tasks.ListMatching(func(task *Task) bool { return slices.Contains(fault.Nodes, task.Owner) }) {
		pipelines = append(pipelines, r.getPipeline(id))
	}
	return slices.Compact(pipelines)
}
