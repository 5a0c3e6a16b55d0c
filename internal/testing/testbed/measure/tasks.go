package measure

import (
	"fmt"
	"slices"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/workload"
)

// Task is what the records say about the placement of one task.
type Task struct {
	// Owner is the node that has, or was assigned, the highest Epoch.
	Owner string
	Epoch uint64
	// assignedEpoch is the highest epoch that its owner has reported as assigned.
	assignedEpoch uint64
	// ReplicaSets holds the sets of nodes that the untrimmed log is spread over. The last one is the current set, and
	// the only one once repair has finished.
	ReplicaSets  [][]string
	replicaEpoch uint64
	// Status is the latest report of the owner, made at ReportedAt.
	Status     history.TaskStatus
	ReportedAt time.Duration
	// Reporter made that report. It is not Owner if several nodes have taken the task over in the same epoch.
	Reporter string
	// WasRunningAt is the time of the latest report, of any owner, that the task runs.
	WasRunningAt time.Duration
	// runningEpoch is the epoch of that report. plannedEpoch is the highest epoch whose assignment was planned.
	runningEpoch, plannedEpoch uint64
	InputCount                 uint64
}

// HasCompletedPlannedMove reports whether the task has run in a planned epoch in which its state earlier had not.
func (t *Task) HasCompletedPlannedMove(earlier Task) bool {
	return t.runningEpoch > earlier.runningEpoch && t.runningEpoch == t.plannedEpoch
}

// ListReplicas returns the current replica set.
func (t *Task) ListReplicas() []string {
	if len(t.ReplicaSets) == 0 {
		return nil
	}
	return t.ReplicaSets[len(t.ReplicaSets)-1]
}

// HasReplicaOn reports whether node holds a part of the task's untrimmed log.
func (t *Task) HasReplicaOn(node string) bool {
	return slices.ContainsFunc(t.ReplicaSets, func(set []string) bool { return slices.Contains(set, node) })
}

// TaskTable follows the tasks of a plan. It needs the records of each node in order, but not those of different nodes.
type TaskTable struct {
	plan  *workload.Plan
	all   []checker.EndpointID
	tasks []Task
	// ids maps the cluster's task ids, as they appear in records, to those of the plan.
	ids map[string]checker.EndpointID
	// onMove runs after a task got a new epoch. previous is its state before.
	onMove func(id checker.EndpointID, previous Task)
}

// NewTaskTable returns a table in which no task has an owner.
func NewTaskTable(plan *workload.Plan) *TaskTable {
	return &TaskTable{
		plan: plan, all: plan.Topology.ListAllTasks(), tasks: make([]Task, len(plan.Topology.Endpoints)),
		ids: map[string]checker.EndpointID{}, onMove: func(checker.EndpointID, Task) {},
	}
}

// Get returns the state of a task, which the caller must not modify.
func (t *TaskTable) Get(id checker.EndpointID) *Task { return &t.tasks[id] }

// ListMatching returns the tasks that satisfy matches.
func (t *TaskTable) ListMatching(matches func(*Task) bool) []checker.EndpointID {
	var matching []checker.EndpointID
	for _, id := range t.all {
		if matches(&t.tasks[id]) {
			matching = append(matching, id)
		}
	}
	return matching
}

// ListOwnedBy returns the tasks whose Owner is node.
func (t *TaskTable) ListOwnedBy(node string) []checker.EndpointID {
	return t.ListMatching(func(task *Task) bool { return task.Owner == node })
}

// Observe updates the table.
func (t *TaskTable) Observe(record checker.Record) {
	switch event := record.Event.(type) {
	case *checker.Stepped:
		if event.Entry != (checker.EntryAccess{}) { // Each instance of a keyed task counts its steps from 1.
			t.tasks[event.Task].InputCount++
		}
		t.tasks[event.Task].InputCount = max(t.tasks[event.Task].InputCount, event.Position.Step)
	case *history.Trace:
		if id, found := t.resolveID(event.Task, event.Pipeline); found {
			t.observeTrace(id, record.Node, event)
		}
	case *history.Status:
		for _, status := range event.Tasks {
			if id, found := t.resolveID(status.Task, status.Pipeline); found && status.Epoch >= t.tasks[id].Epoch {
				t.setOwner(id, record.Node, status.Epoch)
				if status.IsAssigned {
					t.tasks[id].assignedEpoch = status.Epoch
				}
				t.tasks[id].Status, t.tasks[id].ReportedAt, t.tasks[id].Reporter = status, record.Time, record.Node
				if taskstatus.State(status.State) == taskstatus.Running {
					t.tasks[id].WasRunningAt, t.tasks[id].runningEpoch = record.Time, status.Epoch
				}
			}
		}
	}
}

// resolveID finds a task by the cluster's id, PIPELINE.STAGE.PARTITION. The first use of an id must come with the name
// of its pipeline.
func (t *TaskTable) resolveID(clusterID, pipelineName string) (checker.EndpointID, bool) {
	id, found := t.ids[clusterID]
	if found || pipelineName == "" {
		return id, found
	}
	var pipelineID uint64
	var stage, partition int
	if _, err := fmt.Sscanf(clusterID, "%x.%d.%d", &pipelineID, &stage, &partition); err != nil {
		panic(fmt.Sprintf("measure: task id %q: %v", clusterID, err))
	}
	if id, found = t.plan.FindTask(pipelineName, stage, partition); found {
		t.ids[clusterID] = id
	}
	return id, found
}

func (t *TaskTable) observeTrace(id checker.EndpointID, node string, trace *history.Trace) {
	switch task := &t.tasks[id]; trace.Message {
	case history.TaskAssigned:
		t.setOwner(id, trace.Node, trace.Epoch)
		if trace.IsPlanned {
			task.plannedEpoch = max(task.plannedEpoch, trace.Epoch)
		}
	case history.TaskAcquired:
		t.setOwner(id, node, trace.Epoch)
	case history.ReplicasChanged, history.LogRepaired:
		if trace.Epoch < task.replicaEpoch {
			return
		}
		if task.replicaEpoch = trace.Epoch; trace.Message == history.LogRepaired {
			task.ReplicaSets = nil
		}
		task.ReplicaSets = append(task.ReplicaSets, trace.Replicas)
	}
}

// setOwner takes another owner in the same epoch too: a successor starts with the epoch that it expects, which consensus may give to another node.
// That node then stays the owner, or a late report of the successor would hide its loss.
func (t *TaskTable) setOwner(id checker.EndpointID, owner string, epoch uint64) {
	previous := t.tasks[id]
	if epoch > previous.Epoch || epoch == previous.Epoch && epoch > previous.assignedEpoch && owner != previous.Owner {
		t.tasks[id].Owner, t.tasks[id].Epoch, t.tasks[id].Status = owner, epoch, history.TaskStatus{}
		t.onMove(id, previous)
	}
}
