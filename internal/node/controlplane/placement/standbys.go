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
	return p.ChooseStandbyAmong(task, "", func(string) bool { return true })
}

// ChooseStandbyAmong is ChooseStandby among the allowed nodes. partner is the task's other standby, or "".
func (p *Planner) ChooseStandbyAmong(task *controlstate.Task, partner string, isAllowed func(name string) bool) string {
	owner, _ := p.state.Node(task.Owner.Name)
	stage, ownerCounts := FindStage(p.state, task.ID), p.getOwnerCounts(task.ID.Pipeline())
	sameOwnerLoads := p.getStandbyLoads(owner.Member.Name)
	consumer := ""
	if consumers := listConsumers(p.state, task.ID); len(consumers) > 0 {
		consumer = p.Task(consumers[0]).Owner.Name
	}
	otherZones := p.listZones(consumer, partner)

	rateNode := func(node *controlstate.Node) (rating, bool) {
		name := node.Member.Name
		load := p.getLoad(name)
		return rating{
			conflict: costIf(!p.hasStandbyCapacity(node, task, stage), costStandbyNoCapacity) +
				costIf(node.Zone == owner.Zone, costStandbyOwnerZone) +
				costIf(name == consumer, costStandbyIsConsumer) +
				costIf(slices.Contains(otherZones, node.Zone), costStandbyFollowerZone) +
				costIf(ownerCounts[name] > 0, costStandbyOwnsPipelineTask),
			load: load.owned + load.standby + load.secondStandby + sameOwnerLoadFactor*sameOwnerLoads[name] + load.newStandbyCount*costStandbyPerCopy,
		}, node != owner && name != partner && isAllowed(name)
	}
	choice := search{task: task, role: "standby", rateNode: rateNode}
	if recorded, _ := p.state.Task(task.ID); recorded.Owner.IsZero() {
		choice.sampleSize = min(sampleSize, max(2, len(p.listEligibleNodes(stage))/newTaskSampleDivisor))
	}
	if node := p.runSearch(choice); node != nil {
		return node.Member.Name
	}
	return ""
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
	// StandbySameZone is the grade of a node that fails together with the owner's zone.
	StandbySameZone
	// StandbyIndependent is the highest grade.
	StandbyIndependent
)

// GradeStandby returns the grade of the named node as the standby of task.
func (p *Planner) GradeStandby(task *controlstate.Task, name string) StandbyGrade {
	node, found := p.state.Node(name)
	stage := FindStage(p.state, task.ID)
	switch {
	case !found || name == task.Owner.Name || !isEligible(node, stage):
		return StandbyIneligible
	case !p.hasStandbyCapacity(node, task, stage):
		return StandbyFull
	case slices.Contains(p.listZones(task.Owner.Name), node.Zone) && spansSeveralZones(p.state.Nodes()):
		return StandbySameZone
	default:
		return StandbyIndependent
	}
}

// CanKeepStandby reports whether the named node has the highest grade as the standby of task, and has not failed.
func (p *Planner) CanKeepStandby(task *controlstate.Task, name string) bool {
	return p.GradeStandby(task, name) == StandbyIndependent && p.getCondition(name) != Failed
}
