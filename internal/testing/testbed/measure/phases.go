package measure

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/report"
)

const (
	slowestSampleCount = 20
	maxNearbyFaults    = 10
	// nearbyFaultTime is how long before a sample's fault the start or the end of another one counts as near it.
	nearbyFaultTime = 3 * time.Second
)

type phase struct{ name, endingTrace string }

// phases lists the steps of a failover. The last one ends with the sample.
var phases = [...]phase{
	{"suspicion", history.NodeSuspected},
	{"verdict", history.NodeFailed},
	{"consensus", history.TaskAssigned},
	{"notify", history.TaskAcquired},
	{"fence", history.LogFenced},
	{"restore", history.TaskRestored},
	{"replay", history.TaskReplayed},
	{"manifest", history.LogOpened},
	{"commit", history.FirstOutputCommitted},
	{"delivery", ""},
}

var fenceIndex = findPhase(history.LogFenced)

// isBypassed reports whether the failover has not waited for the phase: a takeover fences the log before its assignment.
func (p phase) isBypassed(endsAfterFence bool) bool {
	return endsAfterFence && (p.endingTrace == history.TaskAssigned || p.endingTrace == history.TaskAcquired)
}

// phaseEnds holds the end of each of the phases, or 0 if it was not observed.
type phaseEnds [len(phases)]time.Duration

func findPhase(endingTrace string) int {
	return slices.IndexFunc(phases[:], func(candidate phase) bool { return candidate.endingTrace == endingTrace })
}

func (e *phaseEnds) setOnce(endingTrace string, end time.Duration) {
	if index := findPhase(endingTrace); index >= 0 {
		e[index] = cmp.Or(e[index], end)
	}
}

func (e *phaseEnds) clearFrom(endingTrace string) { clear(e[findPhase(endingTrace):]) }

// failoverResults accumulates the closed outages.
type failoverResults struct {
	*run
	samples                   Histogram
	phaseDurations, phaseEnds [len(phases)]Histogram
	details                   report.FailoverDetails
}

func (r *failoverResults) add(closed *outage, end time.Duration) {
	duration := end - closed.loss.at
	switch {
	case closed.isResumed() && duration <= minSampledWait:
		r.details.ResumedWithinOneSecond++
	case closed.unavailableReason != "":
		closed.loss.cause.unavailableCount++
		r.details.Unavailable = append(r.details.Unavailable, report.UnavailableTask{
			Task: r.plan.Topology.FormatEndpoint(closed.task), Reason: closed.unavailableReason,
			At: r.convertInstant(closed.loss.at), DurationMS: ConvertToMilliseconds(duration),
		})
	default:
		r.addSample(closed, end)
	}
}

func (r *failoverResults) addSample(closed *outage, end time.Duration) {
	lost := closed.loss
	r.samples.Add(end - lost.at)
	r.getTemplate(r.getPipeline(closed.task)).failovers.Add(end - lost.at)
	lost.cause.failover.Add(end - lost.at)
	if closed.isResumed() {
		r.details.WaitedForOldNode++
	}
	sample := report.FailoverSample{
		Task: r.plan.Topology.FormatEndpoint(closed.task), DurationMS: ConvertToMilliseconds(end - lost.at),
		At: r.convertInstant(lost.at), Action: string(lost.cause.Action), From: lost.node, To: closed.replacement, IsUnfinished: closed.isUnfinished,
		AssignmentCount: closed.assignmentCount, PhaseEnds: r.addPhases(closed, end), NearbyFaults: r.describeNearbyFaults(lost, end),
	}
	if closed.hasLostStandby {
		r.details.LostStandby = append(r.details.LostStandby, sample)
	}
	r.details.Slowest = append(r.details.Slowest, sample)
	slices.SortStableFunc(r.details.Slowest, func(a, b report.FailoverSample) int { return cmp.Compare(b.DurationMS, a.DurationMS) })
	r.details.Slowest = r.details.Slowest[:min(len(r.details.Slowest), slowestSampleCount)]
}

// addPhases gives each phase the time by which it ended after all earlier phases, because phases overlap.
func (r *failoverResults) addPhases(closed *outage, end time.Duration) map[string]float64 {
	ends, start := closed.phaseEnds, closed.loss.at
	ends.setOnce(history.NodeSuspected, closed.loss.suspectedAt)
	ends.setOnce(history.NodeFailed, closed.loss.failedAt)
	ends[len(ends)-1] = end

	endsByName, latest := map[string]float64{}, start
	for index, phaseEnd := range ends {
		if phaseEnd = min(phaseEnd, end); phaseEnd != 0 {
			r.phaseEnds[index].Add(phaseEnd - start)
			endsByName[phases[index].name] = ConvertToMilliseconds(phaseEnd - start)
			if fenceEnd := ends[fenceIndex]; phases[index].isBypassed(fenceEnd != 0 && phaseEnd > fenceEnd) {
				phaseEnd = latest
			}
			r.phaseDurations[index].Add(phaseEnd - min(latest, phaseEnd))
			latest = max(latest, phaseEnd)
		}
	}
	return endsByName
}

func (r *failoverResults) describeNearbyFaults(lost *loss, end time.Duration) []string {
	var descriptions []string
	describe := func(fault *faultState, verb string, at time.Duration) {
		if at < lost.at-nearbyFaultTime || at > end || fault == lost.cause && at == fault.at {
			return
		}
		targets := strings.Join(fault.Nodes, ", ")
		if len(fault.Nodes) > 3 {
			targets = fmt.Sprintf("%d nodes", len(fault.Nodes))
		} else if fault.Action.TargetsPipelines() {
			targets = fmt.Sprintf("%d pipelines", len(fault.Pipelines))
		}
		descriptions = append(descriptions, fmt.Sprintf("%s of %s %s at %+d ms", fault.Action, targets, verb, (at-lost.at).Milliseconds()))
	}
	for _, fault := range r.faultLog {
		describe(fault, "started", fault.at)
		describe(fault, "ended", fault.end)
	}
	return descriptions[:min(len(descriptions), maxNearbyFaults)]
}

func (r *failoverResults) write(result *report.Report) {
	for index, current := range phases {
		r.details.Phases = append(r.details.Phases, report.Phase{
			Name: current.name, Duration: r.phaseDurations[index].Summarize(), End: r.phaseEnds[index].Summarize(),
		})
	}
	result.Failover, result.FailoverDetails = r.samples.Summarize(), r.details
	result.UnavailableTasks = len(r.details.Unavailable)
	noteUnfinished(result, "failovers", r.details.Unfinished)
}

func noteUnfinished(result *report.Report, subject string, count int) {
	if count > 0 {
		result.Notes = append(result.Notes, fmt.Sprintf("%d %s did not finish, and count until the end of the run", count, subject))
	}
}
