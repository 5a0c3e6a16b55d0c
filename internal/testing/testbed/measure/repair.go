package measure

import (
	"slices"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/report"
)

const replicaCount = 3

// repairTracker measures repair_ms: one sample for each lost node and each task with a replica on it. A sample ends
// when the owner reports a repair onto three live nodes, or when all lost replicas have returned with their data.
type repairTracker struct {
	*run
	open    map[checker.EndpointID]*repair
	samples Histogram
}

type repair struct {
	losses []*loss
	// hasLostData means that one of the replicas returned with an altered disk.
	hasLostData bool
}

func newRepairTracker(shared *run) *repairTracker {
	return &repairTracker{run: shared, open: map[checker.EndpointID]*repair{}}
}

func (t *repairTracker) observe(record checker.Record) {
	switch event := record.Event.(type) {
	case *NodeLost:
		for _, id := range t.tasks.ListMatching(func(task *Task) bool { return task.HasReplicaOn(record.Node) }) {
			if t.open[id] == nil {
				t.open[id] = &repair{}
			}
			t.open[id].losses = append(t.open[id].losses, t.losses[record.Node])
		}
	case *NodeReturned:
		for id, current := range t.open {
			if t.tasks.Get(id).HasReplicaOn(record.Node) {
				current.hasLostData = current.hasLostData || event.IsDiskAltered
				t.closeIfReplicated(id)
			}
		}
	case *history.Trace:
		id, found := t.tasks.ids[event.Task]
		if found && event.Message == history.LogRepaired && t.open[id] != nil && event.Epoch == t.tasks.Get(id).replicaEpoch {
			t.open[id].hasLostData = false
			t.closeIfReplicated(id)
		}
	}
}

func (t *repairTracker) closeIfReplicated(id checker.EndpointID) {
	isIncomplete := func(set []string) bool { return len(set) < replicaCount || slices.ContainsFunc(set, t.isLost) }
	if !t.open[id].hasLostData && !slices.ContainsFunc(t.tasks.Get(id).ReplicaSets, isIncomplete) {
		t.closeRepair(id)
	}
}

func (t *repairTracker) closeRepair(id checker.EndpointID) {
	for _, lost := range t.open[id].losses {
		t.samples.Add(t.now - lost.at)
	}
	delete(t.open, id)
}

func (t *repairTracker) hasOpenSamples() bool { return len(t.open) > 0 }

func (t *repairTracker) finish(result *report.Report) {
	noteUnfinished(result, "repairs", len(t.open))
	for id := range t.open {
		t.closeRepair(id)
	}
	result.Repair = t.samples.Summarize()
}
