package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Excess is a loss that no promise covers, and the system's answer to it.
type Excess struct {
	// Pipeline is empty for the loss of the quorum.
	Pipeline string `json:"pipeline,omitempty"`
	Cause    string `json:"cause"`
	// Error is the explicit error. Without one nothing is excused, so the system must have recovered everything.
	Error string `json:"error"`
}

// excessTable decides which missing messages and stopped tasks are no violation. Both a cause in the fault log and
// an explicit error are required. A gap, duplicate or fork that a reader accepts is never excused.
type excessTable struct {
	pipelines map[int]*Excess
	// quorum is nil unless the quorum is lost for good. It excuses all pipelines but unaffected.
	quorum     *Excess
	unaffected []int
	// pending holds the violations that an explicit error may still excuse, at most maxViolationsPerPromise for each
	// pipeline.
	pending map[int][]Violation
}

func (f *findings) observeExcess(event any) {
	table := &f.excesses
	switch event := event.(type) {
	case *DataDestroyed:
		if pipeline := f.topology.Endpoints[event.Task].Pipeline; table.pipelines[pipeline] == nil {
			cause := fmt.Sprintf("the disks of all replicas of %s, %v, were lost within one repair time", f.topology.FormatEndpoint(event.Task), event.Nodes)
			table.pipelines[pipeline] = &Excess{Pipeline: f.topology.Pipelines[pipeline].Name, Cause: cause}
		}
	case *QuorumDestroyed:
		table.quorum = &Excess{Cause: fmt.Sprintf("the disks of the voters %v are lost, and the others are no majority", event.Nodes)}
	case *Unaffected:
		table.unaffected = event.Pipelines
	case *Submitted:
		if event.Outcome == OutcomeAccepted {
			table.quorum = nil // Stale disks can still form a quorum.
		} else if table.quorum != nil && event.Outcome == OutcomeRefused {
			table.quorum.Error = event.Detail
		}
	}
}

// noteExplicitError records that the system has told its user of a loss in pipeline.
func (f *findings) noteExplicitError(pipeline int, detail string) {
	if excess := f.excesses.pipelines[pipeline]; excess != nil {
		excess.Error = cmp.Or(excess.Error, detail)
	}
}

// reportLoss is report for missing data or progress in pipeline, which an Excess may explain.
func (f *findings) reportLoss(pipeline int, promise Promise, format string, arguments ...any) {
	table := &f.excesses
	if table.quorum == nil && table.pipelines[pipeline] == nil {
		f.report(promise, format, arguments...)
	} else if len(table.pending[pipeline]) < maxViolationsPerPromise {
		table.pending[pipeline] = append(table.pending[pipeline], f.formatViolation(promise, format, arguments...))
	}
}

func (t *excessTable) isExcused(pipeline int) bool {
	isExplicit := func(excess *Excess) bool { return excess != nil && excess.Error != "" }
	return isExplicit(t.pipelines[pipeline]) || isExplicit(t.quorum) && !slices.Contains(t.unaffected, pipeline)
}

func (f *findings) reportUnexcusedLosses() {
	table := &f.excesses
	for _, pipeline := range slices.Sorted(maps.Keys(table.pending)) {
		if table.isExcused(pipeline) {
			continue
		}
		for _, violation := range table.pending[pipeline] {
			violation.Detail += " (faults exceeded the promises, but no explicit error accounts for this)"
			f.addViolation(violation)
		}
	}
}

// ListExcesses returns the losses that no promise covers. It follows Finish.
func (c *Checker) ListExcesses() []Excess {
	table, excesses := &c.findings.excesses, []Excess{}
	if table.quorum != nil {
		excesses = append(excesses, *table.quorum)
	}
	for _, pipeline := range slices.Sorted(maps.Keys(table.pipelines)) {
		excesses = append(excesses, *table.pipelines[pipeline])
	}
	return append(excesses, c.flow.spools.listExcesses()...)
}
