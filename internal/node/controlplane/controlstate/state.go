package controlstate

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
)

// State is one node's copy of the control state. The records and slices that it returns are immutable: callers may
// retain them and must not modify them. Lists are sorted by name or id.
type State struct {
	clusterID       uint64
	configEpoch     uint64
	voters          []ident.Member
	fencedAddresses []string
	// These are the values of GenerationFounder and AncestorGenerations. No operation reads them.
	generationFounder   string
	ancestorGenerations []uint64
	// taskEpochFloor is below the epoch of every later Assign. See epoch_floor.go.
	taskEpochFloor uint64
	// protocolVersion rises only at a barrier. See protocol_version.go.
	protocolVersion uint32
	fadeTimeoutMs   uint32 // See SetFadeTimeout.

	nodes           nodeTable
	revokedNames    table[string, struct{}]
	drainedMembers  table[string, ident.Member] // Removed while draining.
	spoolDisks      table[string, ident.Member] // See SetSpoolDisk.
	linkReports     table[string, LinkReport]
	cellReports     table[string, CellReport]
	surveys         table[string, *Survey]
	secrets         table[string, *Secret]
	revokedTokens   table[string, struct{}]
	pipelines       table[ident.PipelineID, *Pipeline]
	pipelinesByName map[string]*Pipeline
	tasksByPipeline taskIndex[ident.PipelineID]
	tasksByOwner    taskIndex[string]
	tasksByStandby  taskIndex[string]
	// tasksBySecondStandby and tasksByFormerOwner omit the tasks without one.
	tasksBySecondStandby, tasksByFormerOwner taskIndex[string]

	// nodesByCell is built on demand, and is nil after a change of nodes.
	nodesByCell map[string][]*Node

	// shadowedTasks holds the replicated record of each task for which readers see a newer one from Overlay.
	// Operations and snapshots use only replicated records.
	shadowedTasks map[ident.TaskID]*Task

	// Submissions have their own history, so that the cluster's own requests cannot evict those of users.
	proposals, submissions requestHistory

	interner mapInterner
	change   Change
}

// NewState returns the state of a node that knows no cluster.
func NewState() *State {
	return &State{
		pipelinesByName:      map[string]*Pipeline{},
		tasksByPipeline:      taskIndex[ident.PipelineID]{},
		tasksByOwner:         taskIndex[string]{},
		tasksByStandby:       taskIndex[string]{},
		tasksBySecondStandby: taskIndex[string]{},
		tasksByFormerOwner:   taskIndex[string]{},
		shadowedTasks:        map[ident.TaskID]*Task{},
	}
}

// Node returns the record of the named node.
func (s *State) Node(name string) (*Node, bool) { return s.nodes.get(name) }

// Nodes returns all node records.
func (s *State) Nodes() []*Node { return s.nodes.listValues() }

// CountNodes is len(Nodes()), without the copy that Nodes causes at the next change.
func (s *State) CountNodes() int { return len(s.nodes.keys) }

// IsLive reports whether exactly this incarnation is Up or Draining.
func (s *State) IsLive(member ident.Member) bool {
	node, found := s.Node(member.Name)
	return found && node.Member == member && node.Status != NodeDown
}

// IsDown reports whether the named node is Down or has no record.
func (s *State) IsDown(name string) bool {
	node, found := s.Node(name)
	return !found || node.Status == NodeDown
}

// IsRevoked reports whether the name is locked out of the cluster.
func (s *State) IsRevoked(name string) bool {
	_, found := s.revokedNames.get(name)
	return found
}

// RevokedNames returns the names that are locked out of the cluster, sorted.
func (s *State) RevokedNames() []string { return slices.Clone(s.revokedNames.keys) }

// Pipeline returns the record of a pipeline.
func (s *State) Pipeline(id ident.PipelineID) (*Pipeline, bool) { return s.pipelines.get(id) }

// PipelineByName returns the record of the named pipeline.
func (s *State) PipelineByName(name string) (*Pipeline, bool) {
	pipeline, found := s.pipelinesByName[name]
	return pipeline, found
}

// Pipelines returns all pipeline records, sorted by id.
func (s *State) Pipelines() []*Pipeline { return s.pipelines.listValues() }

// Task returns the record of a task.
func (s *State) Task(id ident.TaskID) (*Task, bool) { return s.tasksByPipeline[id.Pipeline()].get(id) }

// TasksOfPipeline returns a pipeline's tasks in stage and partition order.
func (s *State) TasksOfPipeline(id ident.PipelineID) []*Task {
	return s.tasksByPipeline[id].listValues()
}

// TasksOwnedBy returns the tasks of all incarnations of the named node, or the unplaced tasks for "".
func (s *State) TasksOwnedBy(name string) []*Task { return s.tasksByOwner[name].listValues() }

// ListTasksWithFormerOwner returns the log-only tasks that last ran on the named node.
func (s *State) ListTasksWithFormerOwner(name string) []*Task {
	return s.tasksByFormerOwner[name].listValues()
}

// TasksWithStandby returns the tasks whose standby is the named node, or those without a standby for "".
func (s *State) TasksWithStandby(name string) []*Task { return s.tasksByStandby[name].listValues() }

// TasksWithSecondStandby returns the tasks whose second standby is the named node.
func (s *State) TasksWithSecondStandby(name string) []*Task {
	return s.tasksBySecondStandby[name].listValues()
}

// TasksWithEitherStandby returns TasksWithStandby followed by TasksWithSecondStandby.
func (s *State) TasksWithEitherStandby(name string) []*Task {
	return append(slices.Clip(s.TasksWithStandby(name)), s.TasksWithSecondStandby(name)...)
}

// TakeChange returns what changed since the previous call.
func (s *State) TakeChange() Change {
	change := s.change
	s.change = Change{}
	return Change{
		Nodes:     sortUnique(change.Nodes),
		Pipelines: sortUnique(change.Pipelines),
		Tasks:     sortUnique(change.Tasks),
		Secrets:   sortUnique(change.Secrets),
		Tokens:    sortUnique(change.Tokens),
		Voters:    change.Voters,
	}
}

// Overlay shows readers a task record that another node of this generation has already executed, until this state
// reaches its Version. It ignores an older record, and that of an unknown task.
func (s *State) Overlay(task *Task) {
	visible, found := s.Task(task.ID)
	if !found || visible.Version >= task.Version {
		return
	}
	if s.shadowedTasks[task.ID] == nil {
		s.shadowedTasks[task.ID] = visible
	}
	s.indexTask(task)
}

func (s *State) storeNode(node Node) {
	node.Version++
	node.Labels = s.interner.internMap(node.Labels)
	s.nodes.put(node.Member.Name, &node)
	s.nodesByCell = nil
	s.change.Nodes = append(s.change.Nodes, node.Member.Name)
}

func (s *State) storePipeline(pipeline Pipeline) {
	pipeline.Version++
	s.indexPipeline(&pipeline)
}

func (s *State) indexPipeline(pipeline *Pipeline) {
	s.pipelines.put(pipeline.ID, pipeline)
	s.pipelinesByName[pipeline.Spec.GetName()] = pipeline
	s.change.Pipelines = append(s.change.Pipelines, pipeline.ID)
}

func (s *State) deletePipeline(pipeline *Pipeline) {
	for _, task := range s.TasksOfPipeline(pipeline.ID) {
		s.deleteTask(task.ID)
	}
	s.pipelines.remove(pipeline.ID)
	delete(s.pipelinesByName, pipeline.Spec.GetName())
	s.change.Pipelines = append(s.change.Pipelines, pipeline.ID)
}

func (s *State) deleteTask(id ident.TaskID) {
	task, _ := s.Task(id)
	s.tasksByPipeline.remove(id.Pipeline(), id)
	s.tasksByOwner.remove(task.Owner.Name, id)
	s.tasksByStandby.remove(task.Standby, id)
	if task.SecondStandby != "" {
		s.tasksBySecondStandby.remove(task.SecondStandby, id)
	}
	if task.FormerOwner != "" {
		s.tasksByFormerOwner.remove(task.FormerOwner, id)
	}
	delete(s.shadowedTasks, id)
	s.change.Tasks = append(s.change.Tasks, id)
}

// loadTask returns the replicated record of a task.
func (s *State) loadTask(id ident.TaskID) (*Task, bool) {
	if task, found := s.shadowedTasks[id]; found {
		return task, true
	}
	return s.Task(id)
}

// storeTask writes the next version of a replicated record.
func (s *State) storeTask(task Task) {
	task.Version++
	if visible, found := s.Task(task.ID); found && visible.Version > task.Version {
		s.shadowedTasks[task.ID] = &task
		return
	}
	delete(s.shadowedTasks, task.ID)
	s.indexTask(&task)
}

// indexTask makes a record visible to readers.
func (s *State) indexTask(task *Task) {
	if previous, found := s.Task(task.ID); found {
		if previous.Owner.Name != task.Owner.Name {
			s.tasksByOwner.remove(previous.Owner.Name, task.ID)
		}
		if previous.FormerOwner != task.FormerOwner && previous.FormerOwner != "" {
			s.tasksByFormerOwner.remove(previous.FormerOwner, task.ID)
		}
		if previous.Standby != task.Standby {
			s.tasksByStandby.remove(previous.Standby, task.ID)
		}
		if previous.SecondStandby != task.SecondStandby && previous.SecondStandby != "" {
			s.tasksBySecondStandby.remove(previous.SecondStandby, task.ID)
		}
	}
	s.tasksByPipeline.put(task.ID.Pipeline(), task)
	s.tasksByOwner.put(task.Owner.Name, task)
	s.tasksByStandby.put(task.Standby, task)
	if task.FormerOwner != "" {
		s.tasksByFormerOwner.put(task.FormerOwner, task)
	}
	if task.SecondStandby != "" {
		s.tasksBySecondStandby.put(task.SecondStandby, task)
	}
	s.change.Tasks = append(s.change.Tasks, task.ID)
}

// IsDegraded reports whether the named node has the status NodeDegraded.
func (s *State) IsDegraded(name string) bool {
	node, found := s.Node(name)
	return found && node.Status == NodeDegraded
}
