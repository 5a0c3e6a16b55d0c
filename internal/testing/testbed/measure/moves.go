package measure

import (
	"slices"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/report"
)

// sameOccasionTime is the time within which the failovers of one node's tasks count as one false failover.
const sameOccasionTime = time.Second

// moveTracker counts moved tasks by cause, and false failovers. A move away from a node without a fault is a false failover
// unless its proposer reports it as planned.
type moveTracker struct {
	*run
	moves []move
	// planned holds the assignments that their proposers have reported as planned, which may be after the move.
	planned map[assignment]bool
	// statuses holds what the voters have last reported of each node, and degradedUntil the end of its last degradation.
	statuses      map[string]history.NodeStatusChanged
	degradedUntil map[string]time.Duration
}

type assignment struct {
	task  checker.EndpointID
	epoch uint64
}

type move struct {
	assignment
	from string
	at   time.Duration
	// These describe the node from at the time of the move.
	wasLost, hadFault, wasDraining, wasDegraded bool
}

func newMoveTracker(shared *run) *moveTracker {
	return &moveTracker{
		run: shared, planned: map[assignment]bool{},
		statuses: map[string]history.NodeStatusChanged{}, degradedUntil: map[string]time.Duration{},
	}
}

func (t *moveTracker) observeMove(id checker.EndpointID, previous Task, wasOwnerLost bool) {
	if !t.isMeasured() || previous.Owner == "" {
		return
	}
	hasFault := slices.ContainsFunc(t.faultLog, func(fault *faultState) bool {
		return t.now-reactionTime <= fault.end && slices.Contains(fault.Nodes, previous.Owner)
	})
	status := t.statuses[previous.Owner]
	t.moves = append(t.moves, move{
		assignment: assignment{id, t.tasks.Get(id).Epoch}, from: previous.Owner, at: t.now,
		wasLost: wasOwnerLost || t.isLost(previous.Owner), hadFault: hasFault,
		wasDraining: status.IsDraining, wasDegraded: status.IsDegraded || t.now < t.degradedUntil[previous.Owner]+reactionTime,
	})
}

func (t *moveTracker) observe(record checker.Record) {
	switch event := record.Event.(type) {
	case *history.NodeStatusChanged:
		if t.statuses[event.Node].IsDegraded {
			t.degradedUntil[event.Node] = t.now
		}
		t.statuses[event.Node] = *event
	case *history.Trace:
		if id, found := t.tasks.ids[event.Task]; found && event.Message == history.TaskAssigned && event.IsPlanned {
			t.planned[assignment{id, event.Epoch}] = true
		}
	}
}

func (t *moveTracker) countCause(m move, counts *report.Moves) {
	switch isPlanned := t.planned[m.assignment]; {
	case m.wasLost && !isPlanned:
		counts.Failure++
	case m.wasDraining:
		counts.Drain++
	case m.wasDegraded:
		counts.Degradation++
	case isPlanned:
		counts.Rebalancing++
	default:
		counts.Failure++
	}
}

func (t *moveTracker) finish(result *report.Report) {
	occasionEnds := map[string]time.Duration{}
	for _, m := range t.moves {
		t.countCause(m, &result.Moves)
		if !m.wasLost && !m.hadFault && !t.planned[m.assignment] && m.at > occasionEnds[m.from] {
			occasionEnds[m.from] = m.at + sameOccasionTime
			result.FalseFailovers++
			result.FailoverDetails.False = append(result.FailoverDetails.False, report.FalseFailover{Node: m.from, At: t.convertInstant(m.at)})
		}
	}
	result.FalseFailoverRatio = computeRatio(int64(result.FalseFailovers), result.Fades)
	result.Control.MovedTasks = len(t.moves)
	if len(t.moves) > 0 {
		result.Control.MessagesPerMovedTask = computeRatio(result.Control.Messages, int64(len(t.moves)))
	}
}
