package placement

import (
	"cmp"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// A pipeline needs all of its tasks, so they should lose their witness majorities together or not at all. Up to maxGroupSize
// tasks of a pipeline therefore prefer the same members. That preference follows from the control state alone, so their owners
// agree without a message. See journal/decisions/correlated-witnesses.md.

const (
	maxGroupSize = 16
	// From minTolerantClusterSize, some witness of a set is restarting most of the time, and one counts only as stale.
	minTolerantClusterSize = 100
	// A set is outdated if under one in outdatedSetDivisor of its members would be chosen again. It is then from a much smaller
	// cluster, in which all sets had the same early nodes, or from another home.
	outdatedSetDivisor = 3
)

// witnessGroup names the tasks that prefer the same witnesses.
type witnessGroup struct {
	pipeline ident.PipelineID
	index    int
}

// findWitnessGroup counts the partitions of retired stages too, so that an update moves no task to another group.
func findWitnessGroup(state *controlstate.State, task ident.TaskID) witnessGroup {
	taskIndex := task.Partition()
	if pipeline, found := state.Pipeline(task.Pipeline()); found {
		stages := pipeline.Spec.GetStages()
		for _, stage := range stages[:min(len(stages), task.StageIndex())] {
			taskIndex += max(1, int(stage.GetParallelism()))
		}
	}
	return witnessGroup{task.Pipeline(), taskIndex / maxGroupSize}
}

// listTasks returns the records of the group of task, in order.
func (g witnessGroup) listTasks(state *controlstate.State, task ident.TaskID) []*controlstate.Task {
	tasks := state.TasksOfPipeline(g.pipeline)
	index, _ := slices.BinarySearchFunc(tasks, task, func(record *controlstate.Task, id ident.TaskID) int { return cmp.Compare(record.ID, id) })
	nearby := slices.Clone(tasks[max(0, index-maxGroupSize):min(len(tasks), index+maxGroupSize)])
	return slices.DeleteFunc(nearby, func(record *controlstate.Task) bool { return findWitnessGroup(state, record.ID) != g })
}

// witnessChooser caches what ChooseWitnesses derives from the control state.
type witnessChooser struct {
	state *controlstate.State
	// candidates is nil after a change of the membership.
	candidates *witnessCandidates
	// preferred holds the result for each group index of a pipeline.
	preferred map[ident.PipelineID]map[int][]ident.Member
}

func newWitnessChooser(state *controlstate.State) *witnessChooser {
	return &witnessChooser{state: state, preferred: map[ident.PipelineID]map[int][]ident.Member{}}
}

func (c *witnessChooser) handleChange(change controlstate.Change) {
	if len(change.Nodes) > 0 || change.Voters {
		c.candidates = nil
		clear(c.preferred)
	}
	for _, id := range change.Pipelines {
		delete(c.preferred, id)
	}
	for _, id := range change.Tasks {
		delete(c.preferred, id.Pipeline())
	}
}

// ChooseWitnesses returns the witnesses that the group of task prefers, sorted; see fitWitnessesToZones. The caller must not
// modify the result. It is the best recorded set of the group until none is acceptable, because each change costs a consensus command.
func (p *Policy) ChooseWitnesses(task ident.TaskID) []ident.Member {
	c, group := p.witnesses, findWitnessGroup(p.state, task)
	members, found := c.preferred[group.pipeline][group.index]
	if !found {
		members = c.chooseForGroup(group, group.listTasks(c.state, task))
		if c.preferred[group.pipeline] == nil {
			c.preferred[group.pipeline] = map[int][]ident.Member{}
		}
		c.preferred[group.pipeline][group.index] = members
	}
	return members
}

// chooseForGroup prefers the acceptable set with the most members that are up, and then that of the most tasks. So the first
// owner that has replaced a stale set decides for all.
func (c *witnessChooser) chooseForGroup(group witnessGroup, tasks []*controlstate.Task) (best []ident.Member) {
	if c.candidates == nil {
		c.candidates = listWitnessCandidates(c.state)
	}
	fresh, bestScore := c.candidates.chooseMembers(group, tasks), 0
	for index, task := range tasks {
		members := task.Witnesses.Members
		hasSameSet := func(other *controlstate.Task) bool { return slices.Equal(other.Witnesses.Members, members) }
		if len(members) == 0 || slices.IndexFunc(tasks, hasSameSet) < index || !c.isAcceptable(members, fresh) {
			continue
		}
		taskCount := countMatches(tasks, hasSameSet)
		if score := countUpMembers(c.state, members)*maxGroupSize + taskCount; score > bestScore {
			best, bestScore = members, score
		}
	}
	if best == nil {
		return fresh
	}
	return best
}

// isAcceptable reports whether a recorded set may stay, although fresh would be chosen now.
func (c *witnessChooser) isAcceptable(members, fresh []ident.Member) bool {
	candidateCount := len(c.candidates.nodes)
	switch {
	case candidateCount < minWitnessCount:
		return true // A smaller set could not make a manifest durable.
	case len(members) < maxWitnessCount && len(fresh) > countUpMembers(c.state, members):
		return false // An incomplete set takes every node.
	case HasTooManyStaleWitnesses(c.state, members) || isSafer(c.state, fresh, members):
		return false
	case c.candidates.zoneLimit < len(fresh) && !keepsMajorityAfterZoneLoss(c.state, members):
		return false
	case candidateCount < minTolerantClusterSize && slices.ContainsFunc(members, c.hasRestarted):
		return false // It counts toward no bare majority, although the cluster looks complete.
	default:
		return outdatedSetDivisor*countMatches(members, func(member ident.Member) bool { return slices.Contains(fresh, member) }) >= len(fresh)
	}
}

func (c *witnessChooser) hasRestarted(member ident.Member) bool {
	node, found := c.state.Node(member.Name)
	return found && node.Member != member && node.Status == controlstate.NodeUp
}

func countMatches[T any](values []T, isMatch func(T) bool) (count int) {
	for _, value := range values {
		count += costIf(isMatch(value), 1)
	}
	return count
}
