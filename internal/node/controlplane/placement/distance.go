package placement

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// On a mesh, a task's owner and its other follower are in the pipeline's home, and its standby is in an adjacent cell.
// See journal/decisions/locality.md.

const (
	// costPerHop is how much more load a node must have than one in an adjacent cell for a role to leave its cell.
	costPerHop = 48 * controlstate.MinLoad
	// minRelocationGain is what a change must save beyond the task's own load. Loads that vary by less cannot reverse it.
	minRelocationGain      = costPerHop / 4
	maxJointlyPlannedCount = 8
	// secondLinkLoadFactor is the cost of a standby's load above MinLoad, if its cell is behind another one.
	secondLinkLoadFactor = 8
)

// findHome returns the cell in which task should run, or "" if any will do. Until a pipeline has a home, its tasks join the first one.
func (p *Planner) findHome(task *controlstate.Task) string {
	if !p.state.HasGeography() {
		return ""
	}
	if home, found := p.state.FindHome(task.ID.Pipeline()); found {
		return home
	}
	for _, other := range p.state.TasksOfPipeline(task.ID.Pipeline()) {
		if node, found := p.state.Node(p.Task(other.ID).Owner.Name); found {
			return node.GetCell()
		}
	}
	return ""
}

// rateDistance returns the cost of the hops from origin, which may be "", to node.
func rateDistance(state *controlstate.State, origin string, node *controlstate.Node) int {
	if origin == "" {
		return 0
	}
	return costPerHop * state.CountHops(origin, node.GetCell())
}

// rateStandbyDistance returns 0 for a standby that is adjacent to an owner at home. An owner elsewhere gets its standby on the way
// home, so that its return needs no copy.
func (p *Planner) rateStandbyDistance(home string, owner, node *controlstate.Node) int {
	if home == "" {
		return 0
	}
	detour := rateDistance(p.state, home, node) - max(costPerHop-rateDistance(p.state, home, owner), 0)
	return max(0, rateDistance(p.state, owner.GetCell(), node)-costPerHop) + max(0, detour)/2
}

// rateSecondLink keeps the standby of a busy task in a linked cell. A further link costs backhaul and latency for each message,
// whereas a wide spread shortens the failover of a lost cell for each task, so the idle tasks are the ones to spread.
func (p *Planner) rateSecondLink(task *controlstate.Task, owner, node *controlstate.Node) int {
	survey, found := p.state.Survey(owner.GetCell())
	isBehind := func(distance controlstate.Distance) bool { return distance.Cell == node.GetCell() }
	if !found || !slices.ContainsFunc(survey.ListSeparateCells()[len(survey.ListLinkedCells()):], isBehind) {
		return 0
	}
	return min(secondLinkLoadFactor*(task.Load()-controlstate.MinLoad), costPerHop)
}

// findSecondStandbyCell returns the home, unless the owner is too far from it to return after the next failover.
func (p *Planner) findSecondStandbyCell(home string, owner *controlstate.Node) string {
	if rateDistance(p.state, home, owner) > costPerHop {
		return owner.GetCell()
	}
	return home
}

// ChooseCheaperOwner returns the node to which task should move because of its distance from its home, or nil. A task leaves
// its home only if the nodes there have much more load.
//
// The owners of a pipeline's tasks choose at the same time. So that they choose different nodes, each first plans the tasks before its own.
func (p *Planner) ChooseCheaperOwner(task *controlstate.Task, isAllowed func(name string) bool) *controlstate.Node {
	if p.chooseCheaperOwnerAlone(task, isAllowed) == nil {
		return nil
	}
	tasks := p.state.TasksOfPipeline(task.ID.Pipeline())
	for _, other := range tasks {
		if target, found := p.state.Node(other.Standby); found && other.MoveID != 0 && other != task {
			p.SetOwner(other.ID, target.Member)
		}
	}
	index := slices.Index(tasks, task)
	for _, other := range tasks[max(0, index-maxJointlyPlannedCount):max(0, index)] {
		if target := p.chooseCheaperOwnerAlone(other, isAllowed); target != nil && other.MoveID == 0 {
			p.SetOwner(other.ID, target.Member)
		}
	}
	return p.chooseCheaperOwnerAlone(task, isAllowed)
}

func (p *Planner) chooseCheaperOwnerAlone(task *controlstate.Task, isAllowed func(name string) bool) *controlstate.Node {
	owner, found := p.state.Node(task.Owner.Name)
	if _, hasHome := p.state.FindHome(task.ID.Pipeline()); !found || !hasHome {
		return nil
	}
	choice := p.newOwnerSearch(task, func(node *controlstate.Node) bool { return node == owner || isAllowed(node.Member.Name) })
	current, _ := choice.rateNode(owner)
	if standby, found := p.state.Node(task.Standby); found && isEligible(standby, FindStage(p.state, task.ID)) {
		if result, isAcceptable := choice.rateNode(standby); isAcceptable && result.distance == 0 && isWorthRelocation(current, result, task) {
			return standby // It needs no copy.
		}
	}
	return p.findCheaperNode(choice, current)
}

// ChooseNearerStandbys returns the standbys of task with a distant one replaced. It finds nothing if no node is worth the copy.
func (p *Planner) ChooseNearerStandbys(task *controlstate.Task, isAllowed func(name string) bool) (standbys Standbys, found bool) {
	standbys = GetStandbys(task)
	if _, hasHome := p.state.FindHome(task.ID.Pipeline()); !hasHome {
		return standbys, false
	}
	if nearer := p.findNearerStandby(task, standbys.First, standbys.Second, false, isAllowed); nearer != "" && p.CanKeepStandby(task, nearer) {
		return Standbys{nearer, standbys.Second}, true
	}
	if nearer := p.findNearerStandby(task, standbys.Second, standbys.First, true, isAllowed); nearer != "" {
		return Standbys{standbys.First, nearer}, true
	}
	return standbys, false
}

// findNearerStandby returns the node that should replace the standby name, or "".
func (p *Planner) findNearerStandby(task *controlstate.Task, name, partner string, isSecond bool, isAllowed func(name string) bool) string {
	standby, found := p.state.Node(name)
	if !found {
		return ""
	}
	choice := p.newStandbySearch(task, partner, isSecond, isAllowed)
	current, _ := choice.rateNode(standby)
	if current.distance == 0 {
		return ""
	}
	choice.restrict(func(result rating) bool { return result.distance < current.distance })
	return getName(p.findCheaperNode(choice, current))
}

func (p *Planner) findCheaperNode(choice search, current rating) *controlstate.Node {
	if current.distance == 0 && current.sum() < costPerHop {
		return nil
	}
	choice.restrict(func(result rating) bool { return isWorthRelocation(current, result, choice.task) })
	return p.runSearch(choice)
}

// isWorthRelocation requires a lower cost with the task's load at the target, so that the reverse change is never worth it.
func isWorthRelocation(current, target rating, task *controlstate.Task) bool {
	return target.sum()+task.Load()+minRelocationGain <= current.sum()
}
