package measure

import (
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/report"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

// controlTracker measures the quorum, joins, leaves, submissions and the size of the control state.
type controlTracker struct {
	*run
	// quorumLostAt is never while there is a quorum.
	quorumLostAt, withoutQuorum time.Duration
	// leftAt holds the nodes whose leave has not committed.
	leftAt                     map[string]time.Duration
	joins, leaves, submissions Histogram
	outcomes                   map[checker.Outcome]int
	stateSizes                 []report.StateSize
}

func newControlTracker(shared *run) *controlTracker {
	return &controlTracker{run: shared, quorumLostAt: never, leftAt: map[string]time.Duration{}, outcomes: map[checker.Outcome]int{}}
}

func (t *controlTracker) observe(record checker.Record) {
	if !t.isMeasured() {
		return
	}
	switch event := record.Event.(type) {
	case *FleetChanged:
		t.updateQuorumTime()
	case *FaultStarted:
		if event.Fault.Action == scenario.Drain {
			for _, node := range event.Fault.Nodes {
				t.leftAt[node] = t.now
			}
		}
	case *NodeLost:
		if !event.HasNotice {
			t.leftAt[record.Node] = t.now
		}
	case *NodeReturned:
		delete(t.leftAt, record.Node)
	case *history.LeaveCommitted:
		if leftAt, found := t.leftAt[event.Node]; found {
			t.leaves.Add(t.now - leftAt)
			delete(t.leftAt, event.Node)
		}
	case *history.Trace:
		if event.Message == history.JoinedCluster {
			t.joins.Add(event.Duration)
		}
	case *history.Status:
		if event.StateBytes > 0 {
			t.stateSizes = append(t.stateSizes, report.StateSize{At: t.convertInstant(t.now), Bytes: event.StateBytes})
		}
	case *checker.Submitted:
		if t.outcomes[event.Outcome]++; event.Outcome == checker.OutcomeAccepted {
			t.submissions.Add(event.Elapsed)
		}
	}
}

func (t *controlTracker) updateQuorumTime() {
	t.withoutQuorum += max(0, t.now-t.quorumLostAt)
	if t.quorumLostAt = t.now; t.hasQuorum {
		t.quorumLostAt = never
	}
}

func (t *controlTracker) finish(result *report.Report) {
	t.updateQuorumTime()
	control := &result.Control
	control.WithoutQuorumMS = ConvertToMilliseconds(t.withoutQuorum)
	control.JoinCommit, control.LeaveCommit, control.Submit = t.joins.Summarize(), t.leaves.Summarize(), t.submissions.Summarize()
	control.Submissions, control.StateSizes = t.outcomes, t.stateSizes
}
