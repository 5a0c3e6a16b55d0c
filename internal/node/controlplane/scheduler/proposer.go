package scheduler

import (
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/placement"
	"furrow.example/furrow/internal/platform"
)

const (
	proposalTimeout = 3 * time.Second
	// maxRequestSteps keeps a request well below the size limit of a consensus command.
	maxRequestSteps = 512
	// maxPendingTaskCount bounds the work in flight. The sweep takes up the rest. Failovers are exempt.
	maxPendingTaskCount = 8 * maxRequestSteps
)

// proposer sends plans to the control plane, and keeps this node from proposing the same change twice at a time.
type proposer struct {
	*view
	// pendingTasks holds the change in flight of each task.
	pendingTasks         map[ident.TaskID]step
	pendingFailoverCount int
	// isQuorumInDoubt is set from a failed proposal until the next proof of a quorum. Proposals that cannot commit
	// would otherwise accumulate, and all execute when the quorum returns.
	isQuorumInDoubt bool
}

func newProposer(shared *view) *proposer {
	return &proposer{view: shared, pendingTasks: map[ident.TaskID]step{}}
}

// proposeFailover proposes the failure of node together with the new owners and standbys of its tasks. It needs no
// other proof of a quorum, because a decider reaches a verdict only while it hears one.
// isDuplicate means that an earlier plan may have started other successors, which this one must not displace before it commits.
//
// A duplicate is skipped while a failover of this voter is in flight. The earlier command is then probably just as slow, and each
// further one conflicts with it. The verdict is repeated until node is Down.
func (p *proposer) proposeFailover(node *controlstate.Node, isDuplicate bool) {
	if p.canAct() && (!isDuplicate || p.pendingFailoverCount == 0) {
		failover := p.startPlan()
		failover.markDown(node)
		steps := failover.computeSteps()
		p.proposeSteps(steps)
		p.sendIntents(slices.DeleteFunc(slices.Clone(steps), func(planned step) bool {
			assign, isAssign := planned.operation.(controlstate.Assign)
			return isDuplicate && isAssign && assign.Owner.Name != planned.task.Standby
		}), true)
	}
}

// proposePlan proposes whatever the tasks and nodes that fillPlan adds need.
func (p *proposer) proposePlan(fillPlan func(*plan)) {
	if !p.canAct() || p.isQuorumInDoubt || len(p.pendingTasks) >= maxPendingTaskCount {
		return
	}
	review := p.startPlan()
	fillPlan(review)
	steps := review.computeSteps()
	p.proposeSteps(steps[:min(len(steps), maxPendingTaskCount-len(p.pendingTasks))])
}

// startPlan returns an empty plan in which the capacity of this node's assignments in flight is taken.
func (p *proposer) startPlan() *plan {
	started := newPlan(p.state, p.getCondition, p.isPending)
	started.mayBeMoving, started.getDowntime = p.moves.mayBeMoving, p.history.getDowntime
	for _, id := range slices.Sorted(maps.Keys(p.pendingTasks)) {
		assign, isAssign := p.pendingTasks[id].operation.(controlstate.Assign)
		if task, found := p.state.Task(id); isAssign && !assign.IsLogOnly && found && p.isPending(task) && p.reservesCapacity(id) {
			started.planner.SetRoles(id, assign.Owner, placement.Standbys{First: assign.Standby, Second: assign.SecondStandby})
		}
	}
	return started
}

func (p *proposer) isPending(task *controlstate.Task) bool {
	planned, found := p.pendingTasks[task.ID]
	return found && planned.task.Version == task.Version
}

func (p *proposer) proposeSteps(steps []step) {
	for batch := range slices.Chunk(steps, maxRequestSteps) {
		operations := make([]controlstate.Operation, len(batch))
		for index, step := range batch {
			operations[index] = step.operation
			if step.task != nil {
				p.pendingTasks[step.task.ID] = step
			}
			if step.isFailover {
				p.pendingFailoverCount++
			}
		}
		p.control.Propose(p.env.Random.Uint64(), operations, proposalTimeout, func(results []error, err error) {
			p.finishSteps(batch, results, err)
		})
	}
}

func (p *proposer) finishSteps(steps []step, results []error, err error) {
	for index, step := range steps {
		if step.task != nil && p.pendingTasks[step.task.ID].task == step.task {
			delete(p.pendingTasks, step.task.ID)
		}
		if step.isFailover {
			p.pendingFailoverCount--
		}
		if assign, isAssign := step.operation.(controlstate.Assign); isAssign && err == nil && results[index] == nil {
			p.logAssignment(step.task, assign, !step.isFailover)
		}
	}
	if err != nil && !p.isQuorumInDoubt {
		p.env.Logger.Warn("scheduling waits for a quorum", "error", err)
		p.isQuorumInDoubt = true
		p.pollQuorum()
	}
}

func (p *proposer) pollQuorum() {
	p.control.CheckQuorum(func(hasQuorum bool) {
		if hasQuorum {
			p.isQuorumInDoubt = false
		} else {
			platform.RunAfterTimeout(p.env, p.getBackoff, p.pollQuorum)
		}
	})
}
