package placement

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// ChooseStandbys returns the standbys that a task should have with its planned owner, which must have a record. If
// isMoving, the first standby is the target of a move.
//
// A node that holds the log costs no repair and can take over at once. So the second standby succeeds the first, and a
// node without the log enters last.
func (p *Planner) ChooseStandbys(recorded *controlstate.Task, isLost func(name string) bool, isMoving bool) Standbys {
	task := p.Task(recorded.ID)
	holders := p.sortByReplica(task, []string{recorded.Standby, recorded.SecondStandby})
	if isMoving || p.rankReplica(task, recorded.Standby) != rankIncomplete {
		holders = slices.Insert(holders, 0, recorded.Standby) // It may be hot.
	}
	holders = slices.DeleteFunc(holders, func(name string) bool { return isLost(name) || p.GradeStandby(task, name) == StandbyIneligible })
	isRelocation := p.state.HasGeography() && task.Owner != recorded.Owner && p.hasWorkingOwner(recorded)
	if isRelocation && p.GradeStandby(task, recorded.Owner.Name) == StandbyIndependent {
		holders = append(holders, recorded.Owner.Name)
	}

	var chosen Standbys
	if isMoving && len(holders) > 0 && holders[0] == recorded.Standby && p.GradeStandby(task, recorded.Standby) >= StandbySameZone {
		chosen.First = recorded.Standby
	} else {
		chosen.First = p.chooseFirstStandby(task, p.dropDistantHolders(task, holders, isRelocation, "", false))
	}
	if chosen.First != "" && p.NeedsSecondStandby(task) {
		holders = slices.DeleteFunc(holders, func(name string) bool { return name == chosen.First })
		holders = p.dropDistantHolders(task, holders, isRelocation, chosen.First, true)
		chosen.Second = p.chooseSecondStandby(task, chosen.First, holders, task.Owner != recorded.Owner && !p.state.HasGeography())
	}
	return chosen
}

// dropDistantHolders lets a planned move take the standbys of small state along. A failover keeps them, and saves the copies.
func (p *Planner) dropDistantHolders(task *controlstate.Task, holders []string, isRelocation bool, partner string, isSecond bool) []string {
	if !isRelocation || task.GetRecovery().HasLargeState {
		return holders
	}
	return slices.DeleteFunc(slices.Clone(holders), func(name string) bool { return p.findNearerStandby(task, name, partner, isSecond, allowAll) != "" })
}

// NeedsSecondStandby is false if the second follower of task should be its consumer's owner, which saves a copy of each
// output. That is not worth a copy of large state whenever the consumer moves. While the nodes that can run a last stage lack
// headroom, its third copy goes to any other node.
func (p *Planner) NeedsSecondStandby(task *controlstate.Task) bool {
	return task.GetRecovery().HasLargeState || len(p.state.DownstreamTasks(task.ID)) == 0 && !p.lacksHeadroom(FindStage(p.state, task.ID))
}

// chooseFirstStandby returns the first of holders with the highest grade, unless another node has a higher one.
func (p *Planner) chooseFirstStandby(task *controlstate.Task, holders []string) string {
	best, bestGrade := "", StandbyIneligible
	for _, name := range holders {
		if grade := p.GradeStandby(task, name); grade > bestGrade {
			best, bestGrade = name, grade
		}
	}
	if bestGrade < StandbyIndependent {
		if other := p.ChooseStandby(task); p.GradeStandby(task, other) > bestGrade {
			return other
		}
	}
	return best
}

// chooseSecondStandby returns the first of holders. If avoidsOwnerZone, small state is worth a copy to another zone.
func (p *Planner) chooseSecondStandby(task *controlstate.Task, first string, holders []string, avoidsOwnerZone bool) string {
	for _, name := range holders {
		if !avoidsOwnerZone || task.GetRecovery().HasLargeState || p.GradeStandby(task, name) != StandbySameZone {
			return name
		}
	}
	return getName(p.runSearch(p.newStandbySearch(task, first, true, allowAll)))
}
