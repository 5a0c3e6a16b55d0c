package scheduler

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/placement"
)

// ownerAbsenceTimeout is how long the owner of a task that no other node can run may be Down before it counts as a loss.
// One that returns sooner continues without a replay.
const ownerAbsenceTimeout = 7 * time.Second

// step is one planned operation.
type step struct {
	operation controlstate.Operation
	// task is the record that the operation changes, or nil if it changes a node.
	task *controlstate.Task
	// isFailover is set for the Assign of a task whose owner was lost.
	isFailover bool
}

// plan computes the operations that give each reviewed task a running owner and a standby. It is a pure function of
// the state, the nodes' conditions and the calls made to it.
type plan struct {
	state   *controlstate.State
	planner *placement.Planner
	// failedNode is the node that this plan marks down, or "".
	failedNode string
	// isPending reports whether a proposal that changes a task is in flight.
	isPending func(*controlstate.Task) bool
	// mayBeMoving, if not nil, reports whether a move may need a task's standby to stay in the owner's zone.
	mayBeMoving func(ident.TaskID) bool
	// getDowntime, if not nil, returns for how long the named node has been Down.
	getDowntime func(name string) time.Duration

	nodeSteps  []step
	tasks      []*controlstate.Task
	isReviewed map[ident.TaskID]bool
}

func newPlan(state *controlstate.State, getCondition func(string) placement.Condition, isPending func(*controlstate.Task) bool) *plan {
	return &plan{state: state, planner: placement.NewPlanner(state, getCondition), isPending: isPending, isReviewed: map[ident.TaskID]bool{}}
}

// markDown declares node failed and reviews its roles. Its condition must be Failed.
func (p *plan) markDown(node *controlstate.Node) {
	p.failedNode = node.Member.Name
	p.nodeSteps = append(p.nodeSteps, step{operation: controlstate.MarkDown{Member: node.Member, JoinCount: node.JoinCount}})
	p.reviewNodes(p.failedNode)
}

func (p *plan) removeNode(node *controlstate.Node) {
	p.nodeSteps = append(p.nodeSteps, step{operation: controlstate.Remove{Member: node.Member, JoinCount: node.JoinCount}})
}

func (p *plan) reviewNodes(names ...string) {
	for _, name := range names {
		p.reviewTasks(p.state.TasksOwnedBy(name))
		p.reviewTasks(p.state.TasksWithEitherStandby(name))
	}
}

func (p *plan) reviewPipelines(ids ...ident.PipelineID) {
	for _, id := range ids {
		p.reviewTasks(p.state.TasksOfPipeline(id))
	}
}

func (p *plan) reviewTasks(tasks []*controlstate.Task) {
	for _, task := range tasks {
		isUrgent := p.failedNode != "" && task.Owner.Name == p.failedNode
		if !p.isReviewed[task.ID] && (isUrgent || !p.isPending(task)) {
			p.isReviewed[task.ID] = true
			p.tasks = append(p.tasks, task)
		}
	}
}

// computeSteps ends the plan. All owners are chosen first, because a standby avoids the zone of the consumer's owner.
func (p *plan) computeSteps() []step {
	for _, task := range p.tasks {
		if p.hasRunningOwner(task) && (!task.IsLogOnly && p.planner.CanOwn(task.Owner.Name, task) || placement.HasLostMostWitnesses(p.state, task)) {
			continue
		}
		if owner := p.planner.ChooseOwner(task); owner != nil {
			p.planner.SetOwner(task.ID, owner.Member)
		}
	}
	steps := slices.Clone(p.nodeSteps)
	for _, task := range p.tasks {
		if planned := p.planner.Task(task.ID); planned.Owner != task.Owner || planned.IsLogOnly != task.IsLogOnly {
			steps = append(steps, p.assignTask(task, planned.Owner))
		} else if assign, isNeeded := p.reviewLogOnlyOwner(task); isNeeded {
			steps = append(steps, step{operation: assign, task: task})
		} else if change, isNeeded := p.reviewStandbys(task); isNeeded {
			steps = append(steps, step{operation: change, task: task})
		}
	}
	return steps
}

// hasRunningOwner trusts the state over the notices of other deciders, who propose their own failovers.
func (p *plan) hasRunningOwner(task *controlstate.Task) bool {
	return p.state.IsLive(task.Owner) && task.Owner.Name != p.failedNode
}

func (p *plan) assignTask(task *controlstate.Task, owner ident.Member) step {
	isFailover := !task.Owner.IsZero() && !p.hasRunningOwner(task)
	p.planner.SetOwner(task.ID, owner)
	standbys := p.planner.ChooseStandbys(task, p.planner.HasFailed, false)
	p.planner.SetRoles(task.ID, owner, standbys)
	operation := controlstate.Assign{Task: task.ID, Epoch: task.Epoch, Owner: owner, Standby: standbys.First, SecondStandby: standbys.Second}
	operation.EnablesClaims = true
	return step{operation: operation, task: task, isFailover: isFailover}
}

// reviewLogOnlyOwner plans an owner for the log of a task that no node can run, because only an owner repairs a log and
// replaces its witnesses.
func (p *plan) reviewLogOnlyOwner(task *controlstate.Task) (assign controlstate.Assign, isNeeded bool) {
	hasLog := task.Witnesses.Generation > 0
	if !hasLog || !task.IsLogOnly && !p.isOwnerLost(task) {
		return assign, false
	}
	owner := p.planner.ChooseLogOnlyOwner(task)
	if owner == nil || owner.Member == task.Owner {
		return assign, false
	}
	return controlstate.Assign{Task: task.ID, Epoch: task.Epoch, Owner: owner.Member, EnablesClaims: true, IsLogOnly: true}, true
}

// isOwnerLost reports whether the incarnation that owns task has ended, or has been Down for ownerAbsenceTimeout.
func (p *plan) isOwnerLost(task *controlstate.Task) bool {
	node, found := p.state.Node(task.Owner.Name)
	return !found || node.Member != task.Owner || p.getDowntime != nil && p.getDowntime(task.Owner.Name) >= ownerAbsenceTimeout
}

// reviewStandbys plans the standbys of a task that keeps its owner. It leaves that to the failover of an owner whose
// verdict is imminent, which may already have announced its choice.
func (p *plan) reviewStandbys(task *controlstate.Task) (change controlstate.SetStandby, isNeeded bool) {
	if !p.hasRunningOwner(task) || task.IsLogOnly || p.planner.HasFailed(task.Owner.Name) {
		return change, false
	}
	isMoving := p.mayBeMoving != nil && p.mayBeMoving(task.ID)
	standbys := p.planner.ChooseStandbys(task, func(name string) bool { return name == p.failedNode }, isMoving)
	change = newSetStandby(task, standbys)
	if isMoving && standbys.First == task.Standby {
		change.MoveID = task.MoveID
	}
	// The standbys hold instances for as long as the record names a move.
	endsMove := change.MoveID != task.MoveID
	if standbys == placement.GetStandbys(task) && !endsMove {
		return change, false
	}
	p.planner.SetRoles(task.ID, task.Owner, standbys)
	return change, true
}

func newSetStandby(task *controlstate.Task, standbys placement.Standbys) controlstate.SetStandby {
	return controlstate.SetStandby{Task: task.ID, Epoch: task.Epoch, Standby: standbys.First, SecondStandby: standbys.Second}
}
