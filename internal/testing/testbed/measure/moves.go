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

// moveTracker counts moved tasks and false failovers. A move away from a node without a fault is a false failover
// unless its proposer reports it as planned.
type moveTracker struct {
	*run
	movedCount int
	// unexplained holds the moves from nodes without a fault that have not been reported as planned.
	unexplained []move
}

type move struct {
	task  checker.EndpointID
	epoch uint64
	from  string
	at    time.Duration
}

func newMoveTracker(shared *run) *moveTracker { return &moveTracker{run: shared} }

func (t *moveTracker) observeMove(id checker.EndpointID, previous Task, wasOwnerLost bool) {
	if !t.isMeasured() || previous.Owner == "" {
		return
	}
	t.movedCount++
	hasFault := slices.ContainsFunc(t.faultLog, func(fault *faultState) bool {
		return t.now-reactionTime <= fault.end && slices.Contains(fault.Nodes, previous.Owner)
	})
	if !wasOwnerLost && !hasFault && t.isLive(previous.Owner) {
		t.unexplained = append(t.unexplained, move{task: id, epoch: t.tasks.Get(id).Epoch, from: previous.Owner, at: t.now})
	}
}

func (t *moveTracker) observe(record checker.Record) {
	trace, ok := record.Event.(*history.Trace)
	if !ok || trace.Message != history.TaskAssigned || !trace.IsPlanned {
		return
	}
	if id, found := t.tasks.ids[trace.Task]; found {
		t.unexplained = slices.DeleteFunc(t.unexplained, func(m move) bool { return m.task == id && m.epoch == trace.Epoch })
	}
}

func (t *moveTracker) finish(result *report.Report) {
	occasionEnds := map[string]time.Duration{}
	for _, m := range t.unexplained {
		if m.at > occasionEnds[m.from] {
			occasionEnds[m.from] = m.at + sameOccasionTime
			result.FalseFailovers++
			result.FailoverDetails.False = append(result.FailoverDetails.False, report.FalseFailover{Node: m.from, At: t.convertInstant(m.at)})
		}
	}
	result.FalseFailoverRatio = computeRatio(int64(result.FalseFailovers), result.Fades)
	result.Control.MovedTasks = t.movedCount
	if t.movedCount > 0 {
		result.Control.MessagesPerMovedTask = computeRatio(result.Control.Messages, int64(t.movedCount))
	}
}
