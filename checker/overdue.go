package checker

// overdueTable counts, for each pipeline, the messages that missed the delivery deadline.
type overdueTable map[int]int

// observeDeadline counts the messages that are unacknowledged or on an edge.
func (f *flow) observeDeadline() {
	queuedCounts, unacknowledgedCounts := map[int]int{}, map[int]int{}
	for id := range f.senders {
		endpoint, pipeline := &f.senders[id], f.topology.Endpoints[id].Pipeline
		queuedCount := endpoint.queuedInputCount
		if stepCount, hasOutputs := endpoint.measureTail(); !hasOutputs { // These inputs are processed, and yield nothing.
			queuedCount = max(0, queuedCount-stepCount)
		}
		queuedCounts[pipeline] += queuedCount + len(endpoint.edges[consumer])
		unacknowledgedCounts[pipeline] += endpoint.unacknowledgedCount
	}
	for pipeline := range f.topology.Pipelines {
		// An unacknowledged message is on an edge too, unless only its acknowledgement is late.
		f.overdue[pipeline] = max(f.overdue[pipeline]+queuedCounts[pipeline], unacknowledgedCounts[pipeline])
		if count := f.overdue[pipeline]; count > 0 {
			f.reportLoss(pipeline, Liveness, "%d messages of %s missed the delivery deadline", count, f.topology.Pipelines[pipeline].Name)
		}
	}
}

// CountOverdue returns the number of messages that were in flight at DeadlinePassed, or that their producer could not
// publish by then. It leaves out the pipelines whose losses are excused.
func (c *Checker) CountOverdue() (total int) {
	for pipeline, count := range c.flow.overdue {
		if !c.findings.excesses.isExcused(pipeline) {
			total += count
		}
	}
	return total
}
