package measure

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/report"
)

const (
	// minSampledWait is the wait for its old node above which a task that was not replaced is a sample.
	minSampledWait = time.Second
	// reactionTime is how long after the end of a fault a failover is still attributed to it.
	reactionTime = 2 * time.Second
)

// failoverTracker measures failover_ms. Each task whose owner is lost without notice opens one outage, and each outage
// ends as a sample, as an unavailable task, or as a task that its old node resumed within minSampledWait.
type failoverTracker struct {
	*run
	catchUps     *catchUpTracker
	publishProbe func(checker.EndpointID)
	// outages holds the open outages of each task. There are several if a replacement is lost before its first output.
	outages map[checker.EndpointID][]*outage
	// standbyLostAt is when each task last lost its standby, or had it promoted.
	standbyLostAt map[checker.EndpointID]time.Duration
	// tokens holds the highest Context.Epoch with which the owner of each task has run a step.
	tokens    map[checker.EndpointID]uint64
	lastSweep time.Duration
	lossCount int
	results   failoverResults
}

// outage is the period from the loss of the instance of a task that had epoch.
type outage struct {
	task  checker.EndpointID
	epoch uint64
	// token is the highest Context.Epoch of that instance. It starts at or below epoch, and can grow beyond it.
	token uint64
	loss  *loss
	// replacement is the newest owner. It is empty while the task is unplaced.
	replacement     string
	assignmentCount int
	// firstNewSequence is the first output that the old instance computed after the loss, or 0. resumedAt is when a
	// reader first received such an output after the node's return.
	firstNewSequence uint64
	resumedAt        time.Duration
	// needsProbe means that the old instance has consumed a probe, which the replacement will therefore not get.
	needsProbe                   bool
	unavailableReason            string
	hasLostStandby, isUnfinished bool
	phaseEnds                    phaseEnds
	catchUp                      *catchUp
}

func newFailoverTracker(shared *run, catchUps *catchUpTracker, publishProbe func(checker.EndpointID)) *failoverTracker {
	return &failoverTracker{
		run: shared, catchUps: catchUps, publishProbe: publishProbe, results: failoverResults{run: shared},
		outages: map[checker.EndpointID][]*outage{}, standbyLostAt: map[checker.EndpointID]time.Duration{},
		tokens: map[checker.EndpointID]uint64{},
	}
}

func (t *failoverTracker) observe(record checker.Record) {
	switch event := record.Event.(type) {
	case *checker.Stepped:
		t.observeReceipt(event.Input, t.now-event.Elapsed)
		t.observeStep(record.Node, event)
	case *checker.Delivered:
		t.observeReceipt(event.Message, t.now)
	case *history.Trace:
		t.observeTrace(event)
	case *NodeLost:
		t.observeLoss(t.losses[record.Node], event.ProbedTasks)
	case *NodeReturned:
		for _, open := range t.listOutages() {
			if open.loss.node == record.Node && !open.isReplaced() {
				t.publishProbe(open.task)
			}
		}
	case *FleetChanged:
		for _, open := range t.listOutages() {
			if open.resumedAt == never {
				open.unavailableReason = cmp.Or(open.unavailableReason, t.explainUnavailability(open.task))
			}
		}
	}
	if t.now-t.lastSweep > reactionTime/10 {
		t.lastSweep = t.now
		for _, open := range t.listOutages() {
			if open.isResumed() && t.now-open.resumedAt > reactionTime {
				t.closeOutage(open, open.resumedAt)
			}
		}
	}
}

func (o *outage) isReplaced() bool { return o.assignmentCount > 0 }
func (o *outage) isResumed() bool  { return !o.isReplaced() && o.resumedAt != never }

func (t *failoverTracker) listOutages() []*outage {
	var all []*outage
	for _, id := range slices.Sorted(maps.Keys(t.outages)) {
		all = append(all, t.outages[id]...)
	}
	return all
}

func (t *failoverTracker) findOutage(id checker.EndpointID, epoch uint64) *outage {
	for _, open := range t.outages[id] {
		if open.epoch == epoch {
			return open
		}
	}
	return nil
}

func (t *failoverTracker) isOpen(id checker.EndpointID, epoch uint64) bool {
	return t.findOutage(id, epoch) != nil
}

func (t *failoverTracker) hasOpenSamples() bool { return len(t.outages) > 0 }

func (t *failoverTracker) observeLoss(lost *loss, probedTasks []checker.EndpointID) {
	for _, id := range t.tasks.ListMatching(func(task *Task) bool { return task.Status.Standby == lost.node }) {
		t.markStandbyLost(id)
	}
	if !lost.hasNotice {
		t.lossCount++
	}
	for _, id := range t.tasks.ListOwnedBy(lost.node) {
		if !t.isMeasurable(id) {
			continue
		}
		if earlier := t.findOutage(id, t.tasks.Get(id).Epoch); earlier != nil {
			if !earlier.isResumed() {
				continue // The task has not run since the earlier loss, whose sample continues.
			}
			t.closeOutage(earlier, earlier.resumedAt)
		}
		t.openOutage(id, lost)
		if !slices.Contains(probedTasks, id) {
			t.publishProbe(id)
		}
	}
}

// isMeasurable is false after a per-node stage, where a probe would wait in the spool of an absent node.
func (t *failoverTracker) isMeasurable(id checker.EndpointID) bool {
	return !t.plan.Pipelines[t.getPipeline(id)].Template.HasPerNodeStage()
}

func (t *failoverTracker) markStandbyLost(id checker.EndpointID) {
	if t.plan.GetStage(id).StartupTime > 0 {
		t.standbyLostAt[id] = t.now
		for _, open := range t.outages[id] {
			open.hasLostStandby = true
		}
	}
}

func (t *failoverTracker) openOutage(id checker.EndpointID, lost *loss) {
	opened := &outage{task: id, epoch: t.tasks.Get(id).Epoch, loss: lost, resumedAt: never}
	opened.token = max(opened.epoch, t.tokens[id])
	opened.catchUp = t.catchUps.holdOpen(lost.cause, t.getPipeline(id), lost.at)
	standbyLostAt, found := t.standbyLostAt[id]
	opened.hasLostStandby = found && t.now-standbyLostAt <= t.plan.GetStage(id).StartupTime
	t.markStandbyLost(id)
	t.outages[id] = append(t.outages[id], opened)
}

// explainUnavailability says why, by the fault log, the task cannot fail over now. It returns "" if it can.
func (t *failoverTracker) explainUnavailability(id checker.EndpointID) string {
	if !t.hasQuorum {
		return "no quorum"
	}
	topology, endpoint := t.plan.Topology, t.plan.Topology.Endpoints[id]
	for _, stage := range topology.ListAncestors(endpoint.Pipeline, endpoint.Stage) {
		for _, needed := range topology.ListTasks(endpoint.Pipeline, stage) {
			for _, set := range t.tasks.Get(needed).ReplicaSets {
				if (needed == id || stage != endpoint.Stage) && !slices.ContainsFunc(set, t.isLive) {
					return "no live replica of " + topology.FormatEndpoint(needed)
				}
			}
		}
	}
	return ""
}

func (t *failoverTracker) observeMove(id checker.EndpointID) {
	owner := t.tasks.Get(id).Owner
	for _, open := range t.outages[id] {
		open.assignmentCount++
		open.replacement = owner
		if open.assignmentCount > 1 { // The first replacement works before its assignment.
			open.phaseEnds.clearFrom(history.TaskAssigned)
		}
		t.replaceConsumedProbe(open)
	}
	if lost := t.losses[owner]; lost != nil && len(t.outages[id]) == 0 && t.isMeasurable(id) {
		t.openOutage(id, lost) // A running task was moved to a node whose loss had not been detected yet.
		t.publishProbe(id)
	}
}

func (t *failoverTracker) replaceConsumedProbe(open *outage) {
	if open.isReplaced() && open.needsProbe {
		open.needsProbe = false
		t.publishProbe(open.task)
	}
}

func (t *failoverTracker) observeTrace(trace *history.Trace) {
	if lost := t.losses[trace.Node]; lost != nil && trace.Message == history.NodeSuspected {
		lost.suspectedAt = cmp.Or(lost.suspectedAt, t.now)
	} else if lost != nil && trace.Message == history.NodeFailed {
		lost.failedAt = cmp.Or(lost.failedAt, t.now)
	} else if id, found := t.tasks.ids[trace.Task]; found && trace.Epoch >= t.tasks.Get(id).Epoch {
		for _, open := range t.outages[id] {
			if trace.Epoch > open.epoch {
				open.phaseEnds.setOnce(trace.Message, t.now)
			}
		}
	}
}

func (t *failoverTracker) observeStep(node string, event *checker.Stepped) {
	task := t.tasks.Get(event.Task)
	if node == task.Owner {
		t.tokens[event.Task] = max(t.tokens[event.Task], event.Epoch)
	}
	for _, open := range t.outages[event.Task] {
		if node == open.loss.node && task.Epoch == open.epoch {
			open.token = max(open.token, event.Epoch)
		}
		if node == open.loss.node && !event.IsReplay && event.Epoch <= open.token && len(event.Outputs) > 0 {
			open.firstNewSequence = cmp.Or(open.firstNewSequence, event.Outputs[0].Sequence)
		}
	}
}

// observeReceipt ends the outages of the sender of message. The payload carries the epoch of the instance that computed
// it, so an old log entry that a replacement delivers ends none.
func (t *failoverTracker) observeReceipt(message checker.Message, receivedAt time.Duration) {
	for _, open := range slices.Clone(t.outages[message.Sender]) {
		if message.Epoch > open.token {
			t.closeOutage(open, receivedAt)
		} else if open.firstNewSequence != 0 && message.Sequence >= open.firstNewSequence {
			open.needsProbe = open.needsProbe || message.IsProbe
			t.replaceConsumedProbe(open)
			if receivedAt >= open.loss.end {
				open.resumedAt = min(open.resumedAt, receivedAt)
			}
		}
	}
}

func (t *failoverTracker) closeOutage(closed *outage, end time.Duration) {
	t.outages[closed.task] = slices.DeleteFunc(t.outages[closed.task], func(open *outage) bool { return open == closed })
	if len(t.outages[closed.task]) == 0 {
		delete(t.outages, closed.task)
	}
	closed.catchUp.release(end)
	t.results.add(closed, end)
}

func (t *failoverTracker) finish(result *report.Report) {
	for _, open := range t.listOutages() {
		if open.isResumed() {
			t.closeOutage(open, open.resumedAt)
		} else {
			t.results.details.Unfinished++
			open.isUnfinished = true
			t.closeOutage(open, t.now)
		}
	}
	result.NodeLosses = t.lossCount
	t.results.write(result)
}
