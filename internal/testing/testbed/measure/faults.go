package measure

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/report"
)

// faultTracker measures how submissions and delivery react to each scheduled fault, and writes the fault log.
type faultTracker struct {
	*run
	reactions []*reaction
	goodput   Goodput
}

// reaction holds instants, each of which is never until it has occurred.
type reaction struct {
	fault     *faultState
	refusedAt time.Duration
	// refusingNodes gave an explicit error for a submission that overlapped the fault.
	refusingNodes map[string]bool
	// acceptedAt is the first acceptance after the fault, and acceptedByRefuserAt the first by one of refusingNodes.
	acceptedAt, acceptedByRefuserAt time.Duration
	// silentPipelines are the affected pipelines without a result since the fault ended. deliveredAt is when the
	// last of them had one.
	silentPipelines map[int]bool
	deliveredAt     time.Duration
	// latencies covers the messages that were scheduled during the fault.
	latencies Histogram
}

func newFaultTracker(shared *run) *faultTracker { return &faultTracker{run: shared} }

func (t *faultTracker) observe(record checker.Record) {
	switch event := record.Event.(type) {
	case *FaultStarted:
		if event.Fault.Index != LeaveIndex {
			t.addReaction(t.faults[event.Fault])
		}
	case *checker.Submitted:
		for _, current := range t.reactions {
			current.observeSubmission(record.Node, event, t.now)
		}
	case *checker.Delivered:
		t.goodput.Add(t.now)
		for _, current := range t.reactions {
			if scheduledAt := event.Message.ScheduledAt; (Period{current.fault.at, current.fault.end}).Contains(scheduledAt) {
				current.latencies.Add(t.now - scheduledAt)
			}
			if t.now >= current.fault.end && current.silentPipelines[event.Pipeline] {
				if delete(current.silentPipelines, event.Pipeline); len(current.silentPipelines) == 0 {
					current.deliveredAt = t.now
				}
			}
		}
	}
}

func (t *faultTracker) addReaction(fault *faultState) {
	added := &reaction{
		fault: fault, refusedAt: never, acceptedAt: never, acceptedByRefuserAt: never, deliveredAt: never,
		refusingNodes: map[string]bool{}, silentPipelines: map[int]bool{},
	}
	for _, pipeline := range t.listAffectedPipelines(fault.Fault) {
		if t.plan.Pipelines[pipeline].Rate > 0 {
			added.silentPipelines[pipeline] = true
		}
	}
	t.reactions = append(t.reactions, added)
}

func (r *reaction) observeSubmission(node string, event *checker.Submitted, now time.Duration) {
	switch event.Outcome {
	case checker.OutcomeRefused, checker.OutcomeUnknown:
		if now-event.Elapsed < r.fault.end {
			r.refusedAt, r.refusingNodes[node] = min(r.refusedAt, now), true
		}
	case checker.OutcomeAccepted:
		if now >= r.fault.end {
			if r.acceptedAt = min(r.acceptedAt, now); r.refusingNodes[node] {
				r.acceptedByRefuserAt = min(r.acceptedByRefuserAt, now)
			}
		}
	}
}

func (t *faultTracker) finish(result *report.Report) {
	for _, fault := range t.faultLog {
		result.FaultLog = append(result.FaultLog, t.describeFault(fault))
	}
	result.Faults = []report.Fault{}
	slices.SortFunc(t.reactions, func(a, b *reaction) int { return cmp.Compare(a.fault.Index, b.fault.Index) })
	for _, current := range t.reactions {
		fault, resumedAt := current.fault, current.acceptedByRefuserAt
		if resumedAt == never {
			resumedAt = current.acceptedAt
		}
		result.Faults = append(result.Faults, report.Fault{
			LoggedFault: t.describeFault(fault),
			Failover:    fault.failover.Summarize(), CatchUp: fault.catchUp.Summarize(), UnavailableTasks: fault.unavailableCount,
			Latency:             current.latencies.Summarize(),
			GoodputRatio:        t.goodput.ComputeWorstRatio(Period{fault.at, min(fault.end, t.now)}, t.baseline),
			RefuseSubmissionsMS: measureInterval(fault.at, current.refusedAt),
			ResumeSubmissionsMS: measureInterval(fault.end, resumedAt),
			ResumeDeliveryMS:    measureInterval(fault.end, current.deliveredAt),
		})
	}
}

func (t *faultTracker) describeFault(fault *faultState) report.LoggedFault {
	return report.LoggedFault{
		Action: string(fault.Action), Return: string(fault.Return), IsScheduled: fault.Index != LeaveIndex,
		At: t.convertInstant(fault.at), End: t.convertInstant(fault.end), Nodes: fault.Nodes,
	}
}

func measureInterval(start, end time.Duration) *float64 {
	if end == never {
		return nil
	}
	return new(ConvertToMilliseconds(end - start))
}
