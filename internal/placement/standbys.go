package placement

import (
	"maps"
	"slices"

	"furrow.example/furrow/internal/controlstate"
)

// sharedStandbyCount is the number of standbys that the tasks of one node share. Fewer would concentrate the node's
// load after its failure; more would cost connections.
const sharedStandbyCount = 4

// The costs of a standby.
const (
	costStandbyOwnsPipelineTask = 40
	// costStandbyNotShared is the load difference at which a nearly empty node beats the owner's shared standbys.
	costStandbyNotShared = 6 * costPerRole
	// costStandbyHandshake applies during a failover, whose first commit waits for the new standby.
	costStandbyHandshake    = 200
	costStandbyConsumerZone = 300
	costStandbyIsConsumer   = 300
	costStandbyOwnerZone    = 2000
	costStandbyNoCapacity   = 4000
)

// ChooseStandby returns the name of the best standby for task, or "" if only its owner is eligible. The task's
// planned owner must have a record. isFailover states that the task is stalled until the standby has been reached.
func (p *Planner) ChooseStandby(task *controlstate.Task, isFailover bool) string {
	owner, _ := p.state.Node(task.Owner.Name)
	stage, ownerCounts := FindStage(p.state, task.ID), p.getOwnerCounts(task.ID.Pipeline())
	peers, useCounts := p.listPeers(owner.Member.Name), p.getLoad(owner.Member.Name).standbyUseCounts
	consumer := ""
	if consumers := listConsumers(p.state, task.ID); len(consumers) > 0 {
		consumer = p.Task(consumers[0]).Owner.Name
	}
	consumerZones := p.listZones(consumer)

	rateNode := func(node *controlstate.Node) (rating, bool) {
		name := node.Member.Name
		load, isShared, isPeer := p.getLoad(name), useCounts[name] > 0, slices.Contains(peers, name)
		return rating{
			conflict: costIf(!p.hasCapacity(node, task, stage), costStandbyNoCapacity) +
				costIf(node.Zone == owner.Zone, costStandbyOwnerZone) +
				costIf(name == consumer, costStandbyIsConsumer) +
				costIf(slices.Contains(consumerZones, node.Zone), costStandbyConsumerZone) +
				costIf(ownerCounts[name] > 0, costStandbyOwnsPipelineTask),
			load: (load.ownedCount+load.standbyCount+useCounts[name])*costPerRole +
				costIf(!isShared && len(useCounts) >= sharedStandbyCount, costStandbyNotShared) +
				costIf(!isShared && !isPeer, costNewPeer) +
				costIf(isFailover && !isPeer, costStandbyHandshake),
		}, node != owner
	}
	hints := slices.Concat(peers, slices.Sorted(maps.Keys(useCounts)))
	if node := p.runSearch(search{task: task, role: "standby", hints: hints, rateNode: rateNode}); node != nil {
		return node.Member.Name
	}
	return ""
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
	case !p.hasCapacity(node, task, stage):
		return StandbyFull
	case slices.Contains(p.listZones(task.Owner.Name), node.Zone) && spansSeveralZones(p.state.Nodes()):
		return StandbySameZone
	default:
		return StandbyIndependent
	}
}
