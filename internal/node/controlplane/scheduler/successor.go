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

// successor plans the failovers of the tasks whose standby or second standby this node is.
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
		for _, owner := range s.listAffectedOwners(name) {
			s.prepared[owner] = s.planAssignments(owner)
			for _, assign := range s.prepared[owner] {
				s.prepareTakeover(assign, false)
			}
		}
	case detector.Failed:
		s.env.Clock.AfterFunc(0, func() { delete(s.prepared, name) }) // A local verdict uses it first.
	case detector.Alive:
		delete(s.prepared, name)
	}
}

// listAffectedOwners returns the named node, and the silent owners of the tasks for which this node succeeds it as standby.
func (s *successor) listAffectedOwners(name string) []string {
	owners := []string{name}
	for _, task := range s.state.TasksWithSecondStandby(s.env.Self.Name) {
		if owner := task.Owner.Name; task.Standby == name && s.detector.Health(owner) != detector.Alive && !slices.Contains(owners, owner) {
			owners = append(owners, owner)
		}
	}
	return owners
}

func (s *successor) takeOverTasks(failed string) {
	for _, owner := range s.listAffectedOwners(failed) {
		assignments, isPrepared := s.prepared[owner]
		if !isPrepared {
			assignments = s.planAssignments(owner)
		}
		for _, assign := range assignments {
			if record, expected, isCurrent := s.predictAssignment(assign); isCurrent && s.isNextOwner(record, detector.Failed) {
				for _, listener := range s.listeners {
					listener(record, expected)
				}
			}
		}
	}
}

// isNextOwner reports whether this node is a standby of task, and each node before it has minHealth or a worse one.
func (s *successor) isNextOwner(task *controlstate.Task, minHealth detector.Health) bool {
	self := s.env.Self.Name
	return s.detector.Health(task.Owner.Name) >= minHealth &&
		(task.Standby == self || task.SecondStandby == self && s.detector.Health(task.Standby) >= minHealth)
}

// planAssignments returns the steps of the failover of owner that promote this node from standby.
func (s *successor) planAssignments(owner string) (assignments []controlstate.Assign) {
	isOwnRole := func(task *controlstate.Task) bool {
		return task.Owner.Name == owner && s.isNextOwner(task, detector.Suspected)
	}
	node, found := s.state.Node(owner)
	if !found || node.Status == controlstate.NodeDown || !slices.ContainsFunc(s.state.TasksOwnedBy(owner), isOwnRole) {
		return nil
	}
	for _, planned := range s.predictFailover(node, func(*controlstate.Task) bool { return false }) {
		if assign, isAssign := planned.operation.(controlstate.Assign); isAssign && planned.isFailover && assign.Owner == s.env.Self && isOwnRole(planned.task) {
			assignments = append(assignments, assign)
		}
	}
	return assignments
}
