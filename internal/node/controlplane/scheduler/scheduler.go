// Package scheduler turns the control state and the failure detector's verdicts into commands: it places tasks,
// fails them over, keeps their standbys, drains and removes nodes, replaces voters and rebalances load.
//
// Every node runs a Scheduler, which acts while its node is a voter. No voter is the leader. For each event the
// voters are ranked; the first acts at once and the next ones after a backoff, by when they normally find nothing to
// do. Every operation is conditional, so a lost race is harmless. A periodic sweep finds whatever was missed, which
// is also the only retry mechanism.
package scheduler

import (
	"fmt"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/controlplane/placement"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// reactingVoterCount is the number of voters that react to an event.
const reactingVoterCount = 3

// Control is the part of control.Service that the scheduler uses.
type Control interface {
	State() *controlstate.State
	Watch(listener func(controlstate.Change))
	IsVoter() bool
	Propose(requestID uint64, operations []controlstate.Operation, timeout time.Duration, done func(results []error, err error))
	Submit(requestID uint64, operations []controlstate.Operation, timeout time.Duration, done func(results []error, err error))
	ProposeDeferred(operations []controlstate.Operation, timeout time.Duration, done func(results []error, err error))
	CheckQuorum(done func(hasQuorum bool))
	ListSilentVoters(done func(names []string))
	Reconfigure(voters []ident.Member)
}

// Detector is the part of detector.Detector that the scheduler uses.
type Detector interface {
	Health(name string) detector.Health
	Watch(listener func(name string, health detector.Health))
	IsVerdictImminent(name string) bool
	IsAwaitingRejoin(name string) bool
	WatchVerdicts(listener func(detector.Verdict))
	WatchLocalVerdicts(listener func(name string))
}

// Scheduler is one node's scheduler.
type Scheduler struct {
	view      *view
	proposer  *proposer
	mover     *mover
	relocator *relocator
	homer     *homer
	sweeper   *sweeper
	voters    *voterKeeper
	successor *successor

	dueNodes     *delayQueue[string]
	duePipelines *delayQueue[ident.PipelineID]

	intentListeners    []func(record, expected *controlstate.Task, isProposed bool)
	candidacyListeners []func(*controlstate.Task)
}

// New starts the scheduler.
func New(env platform.Env, control Control, detector Detector, checkStandby StandbyCheck) *Scheduler {
	shared := &view{env: env, control: control, state: control.State(), detector: detector, suspicionTimes: map[string]time.Duration{}}
	shared.history, shared.moves = newMembershipHistory(env.Clock, shared.state), newMoveTracker(env.Clock, shared.state)
	s := &Scheduler{view: shared, proposer: newProposer(shared)}
	s.mover = &mover{view: shared, checkStandby: checkStandby}
	s.relocator = &relocator{view: shared, mover: s.mover, searches: map[ident.TaskID]*relocation{}}
	s.homer = newHomer(shared, &mover{view: shared, checkStandby: checkStandby, isDeferred: true})
	s.sweeper = newSweeper(shared, s.proposer, s.mover)
	s.voters = newVoterKeeper(shared, s.proposer)
	s.dueNodes = newDelayQueue(env.Clock, func(names []string) {
		s.proposer.proposePlan(func(p *plan) { p.reviewNodes(names...) })
	})
	s.duePipelines = newDelayQueue(env.Clock, func(ids []ident.PipelineID) {
		s.proposer.proposePlan(func(p *plan) { p.reviewPipelines(ids...) })
	})
	control.Watch(s.handleChange)
	detector.Watch(shared.recordHealth)
	detector.Watch(s.handleSuspicion)
	detector.WatchVerdicts(s.handleVerdict)
	s.successor = newSuccessor(shared, s.prepareTakeover)
	platform.HandleMessages(env, platform.ServiceScheduler, s.handleIntent)
	return s
}

// ExplainUnplaced says why a task has no running owner and what would give it one. It returns "" if the task has one
// or does not exist.
func (s *Scheduler) ExplainUnplaced(id ident.TaskID) string {
	state := s.view.state
	task, found := state.Task(id)
	if !found {
		return ""
	}
	if owner, _ := state.Node(task.Owner.Name); state.IsLive(task.Owner) && !task.IsLogOnly {
		if owner.MeetsConstraints(placement.FindStage(state, id)) {
			return ""
		}
		return s.ExplainMissingTarget(task)
	}
	explanation := s.ExplainMissingTarget(task)
	formerOwner, hasRecord := state.Node(task.FormerOwner)
	switch {
	case explanation == "":
		return "its assignment has not committed yet; that needs a quorum of voters"
	case task.Owner.IsZero() || hasRecord && formerOwner.Status != controlstate.NodeDown:
		return explanation
	case task.IsLogOnly:
		return fmt.Sprintf("owner %q has failed; it resumes when node %[1]q returns, because %s", task.FormerOwner, explanation)
	}
	return fmt.Sprintf("it resumes when node %q returns, because %s", task.Owner.Name, explanation)
}

// ExplainMissingTarget returns why no node that is up can run task, or "" if one can.
func (s *Scheduler) ExplainMissingTarget(task *controlstate.Task) string {
	upNodes := placement.ListUpNodes(s.view.state)
	if len(upNodes) == 0 {
		return "no node is up; start one"
	}
	if requirement := s.view.newPlanner().FindUnmetRequirement(task, upNodes); requirement != "" {
		return fmt.Sprintf("no node that is up has %s; add such a node or update the pipeline", requirement)
	}
	return ""
}

// Move migrates a task to the named node, and calls done when the assignment has committed or failed. It first
// waits for that node to prepare, up to readinessTimeout and at most for maxReadinessTimeout.
func (s *Scheduler) Move(task ident.TaskID, node string, readinessTimeout time.Duration, done func(error)) {
	requested := move{task: task, target: node, isRequested: true, deadline: s.view.env.Clock.Now() + min(readinessTimeout, maxReadinessTimeout)}
	s.view.env.Clock.AfterFunc(0, func() { s.mover.startMove(requested, done) })
}

// RelocateTask looks for another node that can start the code of a task of this node, and moves the task there. Each call
// tries at most one node. failed is the spec of the code that did not start, which may be retired.
func (s *Scheduler) RelocateTask(task ident.TaskID, failed *furrowv1.StageSpec) {
	s.view.env.Clock.AfterFunc(0, func() { s.relocator.tryNextNode(task, failed) })
}

func (s *Scheduler) handleVerdict(verdict detector.Verdict) {
	proposeFailover := func() {
		name := verdict.Node.Member.Name
		node, found := s.view.state.Node(name)
		isCurrent := found && node.JoinCount == verdict.Node.JoinCount && s.view.state.IsLive(verdict.Node.Member)
		if isCurrent && s.view.detector.Health(name) == detector.Failed {
			s.proposer.proposeFailover(node, verdict.IsDuplicate)
		}
	}
	settleTime, rank := s.view.getRemainingSettleTime(), 0
	if verdict.IsDuplicate {
		rank = max(1, s.view.rankSelf(verdict.Node.Member.Name))
	}
	if settleTime > 0 || rank > 0 {
		platform.RunAfterTimeout(s.view.env, func() time.Duration { return settleTime + time.Duration(rank)*s.view.getBackoff() }, proposeFailover)
	} else {
		proposeFailover()
	}
}

// handleChange does constant work for each changed record.
func (s *Scheduler) handleChange(change controlstate.Change) {
	state := s.view.state
	for _, name := range change.Nodes {
		s.view.history.recordChange(name)
	}
	for _, id := range change.Tasks {
		s.homer.recordChange(id)
		s.view.moves.recordChange(id)
		s.relocator.recordChange(id)
	}
	if !slices.Contains(state.Voters(), s.view.env.Self) {
		return
	}
	s.voters.handleChange(change)
	for _, name := range change.Nodes {
		s.scheduleNode(name)
		if node, found := state.Node(name); found && node.Status == controlstate.NodeUp {
			s.sweeper.handleUpNode()
		}
	}
	for _, id := range change.Tasks {
		// When nodes fail together, the failover of one may choose another.
		if task, found := state.Task(id); found && !task.Owner.IsZero() {
			if !state.IsLive(task.Owner) || state.IsDegraded(task.Owner.Name) {
				s.scheduleNode(task.Owner.Name)
				continue
			}
			for _, name := range [...]string{task.Standby, task.SecondStandby} {
				if standby, found := state.Node(name); found && standby.Status != controlstate.NodeUp {
					s.scheduleNode(name)
				}
			}
		}
	}
	if len(change.Pipelines) > 0 {
		rankPipeline := s.view.newPipelineRanker()
		for _, id := range change.Pipelines {
			if rank := rankPipeline(id); rank < reactingVoterCount {
				s.duePipelines.addKey(id, time.Duration(rank)*s.view.getBackoff())
			}
		}
	}
}

func (s *Scheduler) scheduleNode(name string) {
	if rank := s.view.rankSelf(name); rank < reactingVoterCount {
		s.dueNodes.addKey(name, time.Duration(rank)*s.view.getBackoff())
	}
}
