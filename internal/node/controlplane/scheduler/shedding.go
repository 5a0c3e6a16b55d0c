package scheduler

import (
	"math"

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
	// A full link alone gives up fewer, because the other links are probably half full, and each role costs them a copy.
	maxFullLinkShedCount = 2
)

type roleKind uint8

const (
	roleOwner roleKind = iota
	roleStandby
	roleSecondStandby
)

// nodeRole names the roles of one kind that one node has.
type nodeRole struct {
	node string
	kind roleKind
}

// sheddingPlan takes as many roles from overloaded nodes as the other nodes can receive in one round. A node starts to
// shed above placement.OverloadFactor times the mean load, or when its link is full and slower than others. It continues down to the
// mean, because it has backlogs. A full link that is no slower gives only standbys, and only to a nearly empty node: an owner would take its backlog along.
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
	if source.kind != roleOwner {
		getLoad, minOverload = p.planner.GetStandbyLoad, minStandbyOverload
		planTarget = func(task *controlstate.Task, isAllowed func(string) bool) string {
			return p.planStandby(task, source.kind, isAllowed)
		}
	}
	if source.kind == roleSecondStandby {
		getLoad = p.planner.GetSecondStandbyLoad
	}
	if len(tasks) == 0 {
		return
	}
	tasks = sortBusiestFirst(tasks)
	limits := p.findLimits(source, getLoad(source.node), minOverload, tasks[0])
	for _, task := range tasks[:min(len(tasks), maxShedCount)] {
		load := getLoad(source.node)
		// A task that is most of the load would overload its target instead, and an idle one relieves nothing.
		if limits.roleCount == 0 || load <= limits.meanLoad || 2*task.Load() > load || task.KiBPerSecond == 0 || isPlanned(p.planner, task) {
			continue
		}
		if target := planTarget(task, func(name string) bool {
			return p.planner.IsResponsive(name) && p.planner.HasHeadroom(name) && p.copyCounts[name] < maxCopiesPerTarget &&
				getLoad(name)+p.planner.GetLoadSurcharge(name, task) <= min(limits.targetLoad, computeMaxTargetLoad(load, task))
		}); target != "" {
			p.shedRoles[source] = limits.isOverloaded
			p.copyCounts[target]++
			limits.roleCount--
		}
	}
}

// sheddingLimits bounds what one source gives up in one round.
type sheddingLimits struct {
	roleCount, meanLoad, targetLoad int
	// isOverloaded means that the source continues in the next round, whatever its link.
	isOverloaded bool
}

// findLimits takes the source's load, and one of its tasks.
func (p *sheddingPlan) findLimits(source nodeRole, load, minOverload int, task *controlstate.Task) sheddingLimits {
	isFull := p.planner.IsLinkFull(source.node)
	if !isFull && !p.previousShedRoles[source] && load < minOverload {
		return sheddingLimits{}
	}
	limits := sheddingLimits{meanLoad: int(p.planner.ComputeMeanLoad(task)), targetLoad: math.MaxInt}
	switch {
	case isFull && p.planner.HasSlowerLink(source.node):
		limits.roleCount = maxFullLinkShedCount
	case p.previousShedRoles[source], load >= minOverload && load > placement.OverloadFactor*limits.meanLoad:
		limits.roleCount, limits.isOverloaded = maxShedCount, true
	case isFull && source.kind != roleOwner:
		limits.roleCount, limits.targetLoad = maxFullLinkShedCount, limits.meanLoad/2
	}
	return limits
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

func (p *sheddingPlan) planStandby(task *controlstate.Task, kind roleKind, isAllowed func(name string) bool) (target string) {
	if !p.planner.CanOwn(task.Owner.Name, task) {
		return "" // The standby is about to take over.
	}
	if task.GetRecovery().HasLargeState {
		return "" // The copy would cost more than the standby's role does in minutes.
	}
	target = p.planner.ChooseOtherStandby(task, kind == roleSecondStandby, isAllowed)
	standbys := placement.Standbys{First: target, Second: task.SecondStandby}
	if kind == roleSecondStandby {
		standbys = placement.Standbys{First: task.Standby, Second: target}
	}
	if target == "" || !p.planner.CanKeepStandby(task, standbys.First) {
		return ""
	}
	p.planner.SetRoles(task.ID, task.Owner, standbys)
	p.standbyChanges = append(p.standbyChanges, newSetStandby(task, standbys))
	return target
}
