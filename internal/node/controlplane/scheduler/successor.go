package scheduler

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
)

// WatchSuccessions adds a listener for the tasks that this node should take over on a local verdict, without a voter. It
// gets the task's record, and the one that the task should have afterwards.
func (s *Scheduler) WatchSuccessions(listener func(record, expected *controlstate.Task)) {
	s.successor.listeners = append(s.successor.listeners, listener)
}

// successor plans the failovers of the tasks whose standby this node is.
//
// It computes the plan for all tasks of the suspect, as its other standbys and the voters do, and keeps its own steps. So
// they spread the next standbys without a message, and a voter's assignment normally equals the successor's own.
type successor struct {
	*view
	prepareTakeover func(assign controlstate.Assign, isProposed bool)
	listeners       []func(record, expected *controlstate.Task)
	// prepared holds the assignments to this node for each Suspected owner.
	prepared map[string][]controlstate.Assign
}

func newSuccessor(shared *view, prepareTakeover func(controlstate.Assign, bool)) *successor {
	s := &successor{view: shared, prepareTakeover: prepareTakeover, prepared: map[string][]controlstate.Assign{}}
	shared.detector.Watch(s.handleHealth)
	shared.detector.WatchLocalVerdicts(s.takeOverTasks)
	return s
}

func (s *successor) handleHealth(name string, health detector.Health) {
	switch health {
	case detector.Suspected:
		if !s.state.HasProtocol4() || s.env.Budget.IsBehind() {
			return
		}
		s.prepared[name] = s.planAssignments(name)
		for _, assign := range s.prepared[name] {
			s.prepareTakeover(assign, false)
		}
	case detector.Failed:
		s.env.Clock.AfterFunc(0, func() { delete(s.prepared, name) }) // A local verdict uses it first.
	case detector.Alive:
		delete(s.prepared, name)
	}
}

func (s *successor) takeOverTasks(owner string) {
	assignments, isPrepared := s.prepared[owner]
	if !isPrepared {
		assignments = s.planAssignments(owner)
	}
	for _, assign := range assignments {
		if record, expected, isCurrent := s.predictAssignment(assign); isCurrent {
			for _, listener := range s.listeners {
				listener(record, expected)
			}
		}
	}
}

// planAssignments returns the steps of the failover of owner that promote this node from standby.
func (s *successor) planAssignments(owner string) (assignments []controlstate.Assign) {
	isOwnRole := func(task *controlstate.Task) bool { return task.Standby == s.env.Self.Name && task.Owner.Name == owner }
	node, found := s.state.Node(owner)
	if !found || !slices.ContainsFunc(s.state.TasksOwnedBy(owner), isOwnRole) {
		return nil
	}
	for _, planned := range s.predictFailover(node, func(*controlstate.Task) bool { return false }) {
		if assign, isAssign := planned.operation.(controlstate.Assign); isAssign && planned.isFailover && assign.Owner == s.env.Self && isOwnRole(planned.task) {
			assignments = append(assignments, assign)
		}
	}
	return assignments
}
