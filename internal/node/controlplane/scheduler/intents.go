package scheduler

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/controlplane/placement"
	"furrow.example/furrow/internal/node/controlplane/scheduler/schedulerpb"
	"furrow.example/furrow/internal/platform"
)

// Intents let the next owner work while it waits for its assignment. At the suspicion it learns which nodes will be its
// standbys, and claims the log. If it is not the standby, which is then suspected too, it also starts to prepare. At the
// verdict it takes over, while consensus is still running.

// WatchIntents adds a listener for the failovers to this node that a voter has planned or, if isProposed, has just
// proposed. It gets the task's record, and the one that the task will have if the failover commits.
func (s *Scheduler) WatchIntents(listener func(record, expected *controlstate.Task, isProposed bool)) {
	s.intentListeners = append(s.intentListeners, listener)
}

// WatchCandidacies adds a listener for the tasks that will probably fail over to this node, although it is not their standby.
func (s *Scheduler) WatchCandidacies(listener func(record *controlstate.Task)) {
	s.candidacyListeners = append(s.candidacyListeners, listener)
}

// handleSuspicion plans in advance the failover of suspect, and again those of the suspected owners whose standby it is.
func (s *Scheduler) handleSuspicion(suspect string, health detector.Health) {
	v := s.view
	// A voter that is behind suspects many nodes that are only late, and each intent costs a claim at 11 witnesses.
	if health != detector.Suspected || !v.canAct() || v.env.Budget.IsBehind() {
		return
	}
	owners := []string{suspect}
	for _, task := range v.state.TasksWithStandby(suspect) {
		if name := task.Owner.Name; v.detector.Health(name) == detector.Suspected && !slices.Contains(owners, name) {
			owners = append(owners, name)
		}
	}
	for _, name := range owners {
		if node, found := v.state.Node(name); found && v.rankSelf(name) == 0 {
			v.sendIntents(v.predictFailover(node, s.proposer.isPending), false)
		}
	}
}

// predictFailover assumes that all suspected nodes fail. Planning is deterministic, so the verdict then normally gives the same plan.
func (v *view) predictFailover(node *controlstate.Node, isPending func(*controlstate.Task) bool) []step {
	failover := newPlan(v.state, func(name string) placement.Condition {
		if condition := v.getCondition(name); condition != placement.Suspected {
			return condition
		}
		return placement.Failed
	}, isPending)
	failover.markDown(node)
	return failover.computeSteps()
}

func (v *view) sendIntents(steps []step, isProposed bool) {
	for _, planned := range steps {
		if assign, isAssign := planned.operation.(controlstate.Assign); isAssign && planned.isFailover {
			if !isProposed && v.state.HasProtocol4() && assign.Owner.Name == planned.task.Standby {
				continue // It has made the same plan.
			}
			v.env.Network.Send(assign.Owner.Name, platform.ServiceScheduler, platform.ClassUrgent, &schedulerpb.Intent{
				Task: uint64(assign.Task), Epoch: assign.Epoch, Standby: assign.Standby, SecondStandby: assign.SecondStandby, IsProposed: isProposed,
			})
		}
	}
}

func (s *Scheduler) handleIntent(_ ident.Member, intent *schedulerpb.Intent) {
	s.prepareTakeover(controlstate.Assign{
		Task: ident.TaskID(intent.Task), Epoch: intent.Epoch, Owner: s.view.env.Self, Standby: intent.Standby, SecondStandby: intent.SecondStandby,
	}, intent.IsProposed)
}

// prepareTakeover passes a planned assignment to this node to the listeners.
func (s *Scheduler) prepareTakeover(assign controlstate.Assign, isProposed bool) {
	env := s.view.env
	record, expected, isCurrent := s.view.predictAssignment(assign)
	if !isCurrent {
		return
	}
	for _, name := range [...]string{assign.Standby, assign.SecondStandby} {
		if name != "" {
			env.Network.EnsureSession(name)
		}
	}
	if record.Standby != env.Self.Name {
		for _, listener := range s.candidacyListeners {
			listener(record)
		}
	}
	for _, listener := range s.intentListeners {
		listener(record, expected, isProposed)
	}
}

// predictAssignment returns the record of a task before and after assign, if that would take it from another node.
func (v *view) predictAssignment(assign controlstate.Assign) (record, expected *controlstate.Task, isCurrent bool) {
	record, found := v.state.Task(assign.Task)
	if !found || record.Epoch != assign.Epoch || record.Owner.Name == assign.Owner.Name {
		return nil, nil, false
	}
	return record, v.state.PredictAssignment(record, assign), true
}
