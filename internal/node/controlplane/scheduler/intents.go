package scheduler

import (
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/controlplane/placement"
	"furrow.example/furrow/internal/node/controlplane/scheduler/schedulerpb"
	"furrow.example/furrow/internal/platform"
)

// Intents let a standby work while it waits for its assignment. At the suspicion it learns which node will be its own
// standby, and obtains a session with it. At the verdict it starts to take over the log, while consensus is still running.

// WatchProposedAssignments adds a listener for the failovers to this node that a voter has just proposed. It gets the
// record that the task will have if the proposal succeeds.
func (s *Scheduler) WatchProposedAssignments(listener func(expected *controlstate.Task)) {
	s.assignmentListeners = append(s.assignmentListeners, listener)
}

// handleSuspicion plans the failover in advance. Planning is deterministic, so the verdict normally gives the same plan.
func (s *Scheduler) handleSuspicion(suspect string, health detector.Health) {
	v := s.view
	node, found := v.state.Node(suspect)
	if health != detector.Suspected || !found || !v.canAct() || v.rankSelf(suspect) != 0 {
		return
	}
	failover := newPlan(v.state, func(name string) placement.Condition {
		if name == suspect {
			return placement.Failed
		}
		return v.getCondition(name)
	}, s.proposer.isPending)
	failover.markDown(node)
	v.sendIntents(failover.computeSteps(), false)
}

func (v *view) sendIntents(steps []step, isProposed bool) {
	for _, planned := range steps {
		if assign, isAssign := planned.operation.(controlstate.Assign); isAssign && planned.isFailover && assign.Owner.Name == planned.task.Standby {
			v.env.Network.Send(assign.Owner.Name, platform.ServiceScheduler, platform.ClassUrgent,
				&schedulerpb.Intent{Task: uint64(assign.Task), Epoch: assign.Epoch, Standby: assign.Standby, IsProposed: isProposed})
		}
	}
}

func (s *Scheduler) handleIntent(_ ident.Member, intent *schedulerpb.Intent) {
	env := s.view.env
	record, found := s.view.state.Task(ident.TaskID(intent.Task))
	if !found || record.Epoch != intent.Epoch || record.Standby != env.Self.Name {
		return
	}
	if intent.Standby != "" {
		env.Network.EnsureSession(intent.Standby)
	}
	if !intent.IsProposed {
		return
	}
	expected := *record
	expected.Owner, expected.Epoch, expected.Standby = env.Self, s.view.state.ComputeNextEpoch(record.Epoch), intent.Standby
	for _, listener := range s.assignmentListeners {
		listener(&expected)
	}
}
