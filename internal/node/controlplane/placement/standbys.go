package placement

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// The costs of a standby.
const (
	costStandbyOwnsPipelineTask = 4 * controlstate.MinLoad
	costStandbyFollowerZone     = 10 * controlstate.MinLoad
	costStandbyIsConsumer       = 30 * controlstate.MinLoad
	costStandbyOwnerZone        = 200 * controlstate.MinLoad
	costStandbyNoCapacity       = 400 * controlstate.MinLoad
	// costStandbyOwnerCell outweighs the hops to any usual cell.
	costStandbyOwnerCell = costStandbyNoCapacity - controlstate.MinLoad
	// costStandbyPerCopy spreads the repairs after one failure, which the emptiest node would otherwise receive alone.
	costStandbyPerCopy = 6 * controlstate.MinLoad
	// sameOwnerLoadFactor weighs the tasks that a standby would take over in the same failover, which compete for its link.
	sameOwnerLoadFactor = 3
)

// newTaskSampleDivisor limits the sample for the standby of a new task to a part of the eligible nodes. Pipelines that are
// submitted together get the same owner from concurrent planners, and must not also get the same standby.
const newTaskSampleDivisor = 6

// ChooseStandby returns the name of the best standby for task, or "" if only its owner is eligible. The task's
// planned owner must have a record.
func (p *Planner) ChooseStandby(task *controlstate.Task) string {
	return getName(p.runSearch(p.newStandbySearch(task, "", false, allowAll)))
}

func allowAll(string) bool { return true }

// ChooseOtherStandby returns an allowed node that can replace the first or the second standby of task and is no farther away, or "".
func (p *Planner) ChooseOtherStandby(task *controlstate.Task, isSecond bool, isAllowed func(name string) bool) string {
	name, partner := task.Standby, task.SecondStandby
	if isSecond {
		name, partner = partner, name
	}
	choice := p.newStandbySearch(task, partner, isSecond, isAllowed)
	if standby, found := p.state.Node(name); found {
		current, _ := choice.rateNode(standby)
		choice.restrict(func(result rating) bool { return result.distance <= current.distance })
	}
	return getName(p.runSearch(choice))
}

// newStandbySearch describes the choice of the first or the second standby. partner is the other one, or "".
func (p *Planner) newStandbySearch(task *controlstate.Task, partner string, isSecond bool, isAllowed func(name string) bool) search {
	owner, _ := p.state.Node(task.Owner.Name)
	stage, ownerCounts := FindStage(p.state, task.ID), p.getOwnerCounts(task.ID.Pipeline())
	sameOwnerLoads := p.getStandbyLoads(owner.Member.Name)
	consumer := ""
	if consumers := listConsumers(p.state, task.ID); len(consumers) > 0 {
		consumer = p.Task(consumers[0]).Owner.Name
	}
	choice, rateSite := p.newStandbySiteRater(task, owner, consumer, partner, isSecond)
	choice.rateNode = func(node *controlstate.Node) (rating, bool) {
		name, result := node.Member.Name, rateSite(node)
		load := p.getLoad(name)
		result.conflict += costIf(!p.hasStandbyCapacity(node, task, stage), costStandbyNoCapacity) +
			costIf(name == consumer, costStandbyIsConsumer) + costIf(ownerCounts[name] > 0, costStandbyOwnsPipelineTask)
		result.load = p.rateLoad(name, load.owned+load.standby+load.secondStandby, task) +
			sameOwnerLoadFactor*sameOwnerLoads[name] + load.newStandbyCount*costStandbyPerCopy
		return result, node != owner && name != partner && isAllowed(name)
	}
	if recorded, _ := p.state.Task(task.ID); recorded.Owner.IsZero() {
		choice.maxSampleSize = max(2, len(p.sampleEligibleNodes(stage))/newTaskSampleDivisor)
	}
	return choice
}

// newStandbySiteRater returns a search without rateNode, and the costs of a standby that depend on its zone and cell.
func (p *Planner) newStandbySiteRater(
	task *controlstate.Task, owner *controlstate.Node, consumer, partner string, isSecond bool,
) (search, func(*controlstate.Node) rating) {
	choice, home := search{task: task, role: "standby"}, p.findHome(task)
	if home == "" {
		otherZones := p.listZones(consumer, partner)
		return choice, func(node *controlstate.Node) rating {
			return rating{conflict: costIf(node.Zone == owner.Zone, costStandbyOwnerZone) + costIf(slices.Contains(otherZones, node.Zone), costStandbyFollowerZone)}
		}
	}
	if first, found := p.state.Node(partner); isSecond && found && !p.state.CanFailTogether(owner, first) {
		choice.origin = p.findSecondStandbyCell(home, owner)
		return choice, func(node *controlstate.Node) rating {
			return rating{distance: rateDistance(p.state, choice.origin, node)}
		}
	}
	choice.origin = owner.GetCell()
	return choice, func(node *controlstate.Node) rating {
		distance := p.rateStandbyDistance(home, owner, node)
		if owner.GetCell() == home { // An owner elsewhere returns through its standby.
			distance += p.rateSecondLink(task, owner, node)
		}
		return rating{conflict: costIf(p.state.CanFailTogether(owner, node), costStandbyOwnerCell), distance: distance}
	}
}

func (p *Planner) hasStandbyCapacity(node *controlstate.Node, task *controlstate.Task, stage *furrowv1.StageSpec) bool {
	return p.hasCapacity(node, task, stage) && (!hasStandbyInstance(task, stage) || p.hasMemoryBesideStandbys(node, task, stage))
}

// StandbyGrade orders the standbys of a task by how much of a failover they can take. Only a higher grade is worth
// the repair that replacing a standby causes.
type StandbyGrade uint8

const (
	// StandbyIneligible is the grade of a node that is absent, draining or unable to run the task, and of "".
	StandbyIneligible StandbyGrade = iota
	// StandbyFull is the grade of a node without the capacity for the task.
	StandbyFull
	// StandbySameZone is the grade of a node that fails together with the owner's zone or cell.
	StandbySameZone
	// StandbyIndependent is the highest grade.
	StandbyIndependent
)

// GradeStandby returns the grade of the named node as the standby of task.
func (p *Planner) GradeStandby(task *controlstate.Task, name string) StandbyGrade {
	node, found := p.state.Node(name)
	owner, hasOwner := p.state.Node(task.Owner.Name)
	stage := FindStage(p.state, task.ID)
	switch {
	case !found || name == task.Owner.Name || !isEligible(node, stage):
		return StandbyIneligible
	case !p.hasStandbyCapacity(node, task, stage):
		return StandbyFull
	case hasOwner && p.state.CanFailTogether(owner, node) && spansSeveralZones(p.state.Nodes()):
		return StandbySameZone
	default:
		return StandbyIndependent
	}
}

// CanKeepStandby reports whether the named node has the highest grade as the standby of task, and has not failed.
func (p *Planner) CanKeepStandby(task *controlstate.Task, name string) bool {
	return p.GradeStandby(task, name) == StandbyIndependent && p.getCondition(name) != Failed
}
