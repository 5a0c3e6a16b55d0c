package scheduler

import (
	"furrow.example/furrow/internal/controlstate"
	"furrow.example/furrow/internal/placement"
)

const (
	// A node starts to shed roles above overloadFactor times the mean load, and continues down to the mean, because the
	// tasks that stay have backlogs.
	overloadFactor = 2
	// minSheddingLoad is a small part of any link.
	minSheddingLoad = 16 * controlstate.MinLoad
	// maxCopiesPerTarget is the number of logs that one downlink receives in a round.
	maxCopiesPerTarget = 3
)

// sheddingPlan takes as many roles from overloaded nodes as the other nodes can receive in one round.
//
// Successive failures can leave a few survivors with more tasks than their links carry. Those tasks make little progress
// where they are, so the interruption of a move costs nothing, and each round of waiting adds to their backlogs.
type sheddingPlan struct {
	planner *placement.Planner
	// shedNodes holds the nodes that shed a role in this round, and previousShedNodes those of the last round.
	shedNodes, previousShedNodes map[string]bool
	copyCounts                   map[string]int

	moves          []move
	standbyChanges []controlstate.SetStandby
}

func newSheddingPlan(planner *placement.Planner, previousShedNodes map[string]bool) *sheddingPlan {
	return &sheddingPlan{planner: planner, shedNodes: map[string]bool{}, previousShedNodes: previousShedNodes, copyCounts: map[string]int{}}
}

// mustShed reports whether the named node, whose roles of one kind have a total of load, should give up that for task.
func (p *sheddingPlan) mustShed(name string, load int, task *controlstate.Task) bool {
	isShedding := p.shedNodes[name] || p.previousShedNodes[name]
	// A node whose load is mostly one task gains nothing from passing it on, and none gains from passing on an idle one.
	if task.KiBPerSecond == 0 || 2*task.Load() > load || !isShedding && load < minSheddingLoad {
		return false
	}
	meanLoad := p.planner.ComputeMeanLoad(task)
	return float64(load) > overloadFactor*meanLoad || isShedding && float64(load) > meanLoad
}

// shedTasks accepts a flapping node as a target, since the overload may be the cause of its false verdicts.
func (p *sheddingPlan) shedTasks(tasks []*controlstate.Task) {
	for _, task := range sortBusiestFirst(tasks) {
		load := p.planner.GetOwnedLoad(task.Owner.Name)
		if !p.mustShed(task.Owner.Name, load, task) {
			continue
		}
		target := p.planner.ChooseEquallySpreadOwner(task, func(name string) bool {
			return p.copyCounts[name] < maxCopiesPerTarget && p.planner.GetOwnedLoad(name) <= computeMaxTargetLoad(load, task)
		})
		if target != nil {
			p.planner.SetRoles(task.ID, target.Member, "")
			p.recordCopy(task.Owner.Name, target.Member.Name)
			p.moves = append(p.moves, move{task: task.ID, target: target.Member.Name})
		}
	}
}

// shedStandbys follows shedTasks. A standby receives all that its task writes, and the commits wait for it.
func (p *sheddingPlan) shedStandbys(tasks []*controlstate.Task) {
	for _, task := range sortBusiestFirst(tasks) {
		load := p.planner.GetStandbyLoad(task.Standby)
		if isMoving(p.planner, task) || !p.mustShed(task.Standby, load, task) || !p.planner.CanOwn(task.Owner.Name, task) {
			continue
		}
		target := p.planner.ChooseStandby(task)
		if p.copyCounts[target] < maxCopiesPerTarget && p.planner.GetStandbyLoad(target) <= computeMaxTargetLoad(load, task) &&
			p.planner.CanKeepStandby(task, target) {
			p.planner.SetRoles(task.ID, task.Owner, target)
			p.recordCopy(task.Standby, target)
			p.standbyChanges = append(p.standbyChanges, controlstate.SetStandby{Task: task.ID, Epoch: task.Epoch, Standby: target})
		}
	}
}

func (p *sheddingPlan) recordCopy(source, target string) {
	p.shedNodes[source] = true
	p.copyCounts[target]++
}
