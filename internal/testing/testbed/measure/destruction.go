package measure

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/report"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

// maxRepairTime is the time within which losses count as simultaneous. It is fixed, so that a slow repair is no excuse.
const maxRepairTime = 10 * time.Second

// destructionTracker finds in the fault log the tasks that have lost more disks at once than the promises cover.
type destructionTracker struct {
	*run
	onDestroyed func(*checker.DataDestroyed)
	// lostDisks holds, for each task, the fault that took each replica that it has lost since its last repair.
	lostDisks    map[checker.EndpointID]map[replica]*faultState
	quorumLosses []period
}

// replica is a node in one of Task.ReplicaSets.
type replica struct {
	setIndex int
	node     string
}

type period struct{ start, end time.Duration }

func newDestructionTracker(shared *run, onDestroyed func(*checker.DataDestroyed)) *destructionTracker {
	return &destructionTracker{run: shared, onDestroyed: onDestroyed, lostDisks: map[checker.EndpointID]map[replica]*faultState{}}
}

func (t *destructionTracker) observe(record checker.Record) {
	switch event := record.Event.(type) {
	case *FleetChanged:
		if last := len(t.quorumLosses) - 1; last >= 0 {
			t.quorumLosses[last].end = min(t.quorumLosses[last].end, t.now)
		}
		if !event.HasQuorum {
			t.quorumLosses = append(t.quorumLosses, period{t.now, never})
		}
	case *FaultEnded:
		if event.Fault.Return == scenario.IntactDisk {
			return
		}
		for _, node := range event.Fault.Nodes {
			for _, id := range t.tasks.ListMatching(func(task *Task) bool { return task.HasReplicaOn(node) }) {
				t.addLostDisk(id, node, t.faults[event.Fault])
			}
		}
	case *history.Trace:
		if id, found := t.tasks.ids[event.Task]; found && event.Message == history.LogRepaired && event.Epoch == t.tasks.Get(id).replicaEpoch {
			delete(t.lostDisks, id)
		}
	}
}

func (t *destructionTracker) addLostDisk(id checker.EndpointID, node string, cause *faultState) {
	if t.lostDisks[id] == nil {
		t.lostDisks[id] = map[replica]*faultState{}
	}
	for setIndex, set := range t.tasks.Get(id).ReplicaSets {
		getCause := func(name string) *faultState { return t.lostDisks[id][replica{setIndex, name}] }
		if !slices.Contains(set, node) || getCause(node) != nil {
			continue
		}
		t.lostDisks[id][replica{setIndex, node}] = cause
		if slices.ContainsFunc(set, func(name string) bool { return getCause(name) == nil }) {
			continue
		}
		ordered := slices.SortedFunc(slices.Values(set), func(a, b string) int { return cmp.Compare(getCause(a).at, getCause(b).at) })
		survivor := ordered[len(ordered)-1]
		if t.measureRepairableTime(survivor, period{getCause(ordered[0]).at, getCause(survivor).at}) <= maxRepairTime {
			t.onDestroyed(&checker.DataDestroyed{Task: id, Nodes: set})
		}
	}
}

// measureRepairableTime returns the part of whole in which there was a quorum, and source had no fault.
func (t *destructionTracker) measureRepairableTime(source string, whole period) (total time.Duration) {
	obstacles := append(slices.Clone(t.quorumLosses), period{whole.end, never})
	for _, fault := range t.faultLog {
		if slices.Contains(fault.Nodes, source) && fault.Action != scenario.ClockSkew {
			obstacles = append(obstacles, period{fault.at, fault.end})
		}
	}
	slices.SortFunc(obstacles, func(a, b period) int { return cmp.Compare(a.start, b.start) })
	position := whole.start
	for _, obstacle := range obstacles {
		total += max(0, obstacle.start-position)
		position = max(position, obstacle.end)
	}
	return total
}

func (*destructionTracker) finish(*report.Report) {}
