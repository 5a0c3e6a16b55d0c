package measure

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/report"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

// CompleteTimeBreakdown derives result.TimeBreakdown from the figures that Meter.Finish has written.
func CompleteTimeBreakdown(result *report.Report, definition *scenario.Scenario) {
	breakdown, limits := &result.TimeBreakdown, computePhaseLimits(definition)
	for index, current := range result.FailoverDetails.Phases {
		breakdown.Phases = append(breakdown.Phases, report.PhaseTime{Phase: current, LimitMS: ConvertToMilliseconds(limits[index])})
	}
	breakdown.Resources, breakdown.SlowestCauses = listResourceUses(result), groupSlowSamples(result.FailoverDetails.Slowest)
	breakdown.SlowestResult = describeSlowestResult(result)
}

// computePhaseLimits returns the earliest end of each phase. A loss shows after a one-way delay, and differs from a fade
// only when it has outlasted the longest one. The replacement could do everything else during that wait, except commit
// its first output, in one round trip and one fsync, and send it to a reader.
func computePhaseLimits(definition *scenario.Scenario) (limits phaseEnds) {
	oneWayTime := (definition.ComputeTypicalRTT() + definition.ComputeTypicalJitter()) / 2
	var syncTime time.Duration
	for _, class := range definition.Nodes {
		syncTime += class.FsyncDelay * time.Duration(class.Count) / time.Duration(definition.CountNodes())
	}
	increments := phaseEnds{0: oneWayTime, len(phases) - 1: oneWayTime}
	increments[findPhase(history.NodeFailed)] = cmp.Or(definition.Network.Fades, &scenario.Fades{}).Max
	increments[findPhase(history.FirstOutputCommitted)] = 2*oneWayTime + syncTime
	var end time.Duration
	for index, increment := range increments {
		end += increment
		limits[index] = end
	}
	return limits
}

func findMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

func listResourceUses(result *report.Report) (uses []report.ResourceUse) {
	if result.MeasuredSeconds == 0 {
		return nil
	}
	compareNodes := func(name string, getUse func(report.Link) float64) {
		use, values := report.ResourceUse{Name: name}, []float64{}
		for _, link := range result.Radio.ByNode {
			if values = append(values, getUse(link)); getUse(link) > use.Busiest {
				use.Busiest, use.BusiestNode = getUse(link), link.Node
			}
		}
		use.Median = findMedian(values)
		uses = append(uses, use)
	}
	compareNodes("cpu", func(link report.Link) float64 { return link.CPUUse })
	compareNodes("link", func(link report.Link) float64 { return link.LinkUse })
	compareNodes("disk", func(link report.Link) float64 { return link.DiskUse })
	if mesh := result.Mesh; mesh != nil {
		uses = append(uses,
			report.ResourceUse{Name: "cell", Median: mesh.Cells.MedianUtilization, Busiest: mesh.Cells.HighestUtilization},
			report.ResourceUse{Name: "backhaul", Median: mesh.Links.MedianUtilization, Busiest: mesh.Links.HighestUtilization})
	}
	return uses
}

// groupSlowSamples keeps the order of samples, which is slowest first.
func groupSlowSamples(samples []report.FailoverSample) (causes []report.SlowCause) {
	for _, sample := range samples {
		name := findCause(sample)
		index := slices.IndexFunc(causes, func(cause report.SlowCause) bool { return cause.Cause == name })
		if index < 0 {
			index, causes = len(causes), append(causes, report.SlowCause{Cause: name, MaxMS: sample.DurationMS})
		}
		causes[index].Count++
		if sample.AssignmentCount > 1 {
			causes[index].ReassignedCount++
		}
		if len(sample.NearbyFaults) > 0 {
			causes[index].OverlappedCount++
		}
	}
	return causes
}

// findCause names the longest phase of sample, unless that does not explain it.
func findCause(sample report.FailoverSample) string {
	longestName, lastName := "", "the fault"
	var longest, latestEnd float64
	for index, current := range phases {
		end, isObserved := sample.PhaseEnds[current.name]
		fenceEnd, isFenced := sample.PhaseEnds[phases[fenceIndex].name]
		if !isObserved || sample.IsUnfinished && index == len(phases)-1 || current.isBypassed(isFenced && end > fenceEnd) {
			continue
		}
		if end-latestEnd > longest {
			longestName, longest = current.name, end-latestEnd
		}
		lastName, latestEnd = current.name, max(latestEnd, end)
	}
	switch {
	case sample.IsUnfinished:
		return "unfinished after " + lastName
	case sample.AssignmentCount == 0:
		return "waiting for the old node"
	}
	return longestName
}

func describeSlowestResult(result *report.Report) string {
	if result.Latency.Count == 0 || len(result.Timeline) == 0 {
		return ""
	}
	slowest := slices.MaxFunc(result.Timeline, func(a, b report.Second) int { return cmp.Compare(a.Latency.Max, b.Latency.Max) })
	scheduledAt := slowest.At - slowest.Latency.Max/1000 // The second ends at At, so this is up to 1 s late.
	var actions []string
	for _, fault := range result.FaultLog {
		if fault.At <= slowest.At && fault.End >= scheduledAt-1 && !slices.Contains(actions, fault.Action) {
			actions = append(actions, fault.Action)
		}
	}
	return fmt.Sprintf("The slowest result was under way from %.0f s to %.0f s, during: %s.", scheduledAt, slowest.At, cmp.Or(strings.Join(actions, ", "), "no fault"))
}
