package scheduler

import (
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/placement"
)

const (
	// Each of these loads, in KiB/s, occupies about half of a field radio with the copies that it causes. A standby receives
	// a task's inputs besides its log.
	minOwnedOverload   = 24 * controlstate.MinLoad
	minStandbyOverload = 16 * controlstate.MinLoad
	// A round takes up to maxShedCount roles of each kind from a node, and gives another up to maxCopiesPerTarget.
	maxShedCount       = 16
	maxCopiesPerTarget = 3
)

// nodeRole names the roles of one node as an owner, or those as a standby.
type nodeRole struct {
	node      string
	isStandby bool
}

// sheddingPlan takes as many roles from overloaded nodes as the other nodes can receive in one round. A node starts to
// shed above placement.OverloadFactor times the mean load. It continues down to the mean, because it has backlogs.
//
// Successive failures can leave a few survivors with more tasks than their links carry. Those tasks make little progress
// where they are, so the interruption of a move costs nothing, and each round of waiting adds to their backlogs.
type sheddingPlan struct {
	planner *placement.Planner
	// shedRoles holds the sources of this round, and previousShedRoles those of the last one.
	shedRoles, previousShedRoles map[nodeRole]bool
	copyCounts                   map[string]int

	moves          []move
	standbyChanges []controlstate.SetStandby
}

func newSheddingPlan(planner *placement.Planner, previousShedRoles map[nodeRole]bool) *sheddingPlan {
	return &sheddingPlan{planner: planner, shedRoles: map[nodeRole]bool{}, previousShedRoles: previousShedRoles, copyCounts: map[string]int{}}
}

// shedIfOverloaded plans other nodes for the busiest of tasks, for which source has its role.
func (p *sheddingPlan) shedIfOverloaded(source nodeRole, tasks []*controlstate.Task) {
	getLoad, planTarget, minOverload := p.planner.GetOwnedLoad, p.planOwner, minOwnedOverload
	if source.isStandby {
		getLoad, planTarget, minOverload = p.planner.GetStandbyLoad, p.planStandby, minStandbyOverload
	}
	isShedding := p.previousShedRoles[source]
	if len(tasks) == 0 || !isShedding && getLoad(source.node) < minOverload {
		return
	}
	tasks = sortBusiestFirst(tasks)
	meanLoad := int(p.planner.ComputeMeanLoad(tasks[0]))
	if !isShedding && getLoad(source.node) <= placement.OverloadFactor*meanLoad {
		return
	}
	for _, task := range tasks[:min(len(tasks), maxShedCount)] {
		load := getLoad(source.node)
		// A task that is most of the load would overload its target instead, and an idle one relieves nothing.
		if load <= meanLoad || 2*task.Load() > load || task.KiBPerSecond == 0 || isPlanned(p.planner, task) {
			continue
		}
		if target := planTarget(task, func(name string) bool {
			return p.planner.IsResponsive(name) && p.copyCounts[name] < maxCopiesPerTarget && getLoad(name) <= computeMaxTargetLoad(load, task)
		}); target != "" {
			p.shedRoles[source] = true
			p.copyCounts[target]++
		}
	}
}

// planOwner accepts a flapping node, since the overload may be the cause of its failures.
func (p *sheddingPlan) planOwner(task *controlstate.Task, isAllowed func(name string) bool) (target string) {
	node := p.planner.ChooseEquallySpreadOwner(task, isAllowed)
	if node == nil {
		return ""
	}
	p.planner.SetOwner(task.ID, node.Member)
	p.moves = append(p.moves, move{task: task.ID, target: node.Member.Name})
	return node.Member.Name
}

func (p *sheddingPlan) planStandby(task *controlstate.Task, isAllowed func(name string) bool) (target string) {
	if !p.planner.CanOwn(task.Owner.Name, task) {
		return "" // The standby is about to take over.
	}
	if task.GetRecovery().HasLargeState {
		return "" // The copy would cost more than the standby's role does in minutes.
	}
	if target = p.planner.ChooseOtherStandby(task, isAllowed); !p.planner.CanKeepStandby(task, target) {
		return ""
	}
	standbys := placement.Standbys{First: target, Second: task.SecondStandby}
	p.planner.SetRoles(task.ID, task.Owner, standbys)
	p.standbyChanges = append(p.standbyChanges, newSetStandby(task, standbys))
	return target
}
