package placement

import (
	"cmp"
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// replicaRank orders nodes by how much of a task's log they would have to copy.
type replicaRank uint8

const (
	rankComplete replicaRank = iota
	rankFormer
	rankIncomplete
)

// rankReplica returns rankComplete for every node if the task's state is small, because its owner then reports no replicas.
func (p *Planner) rankReplica(task *controlstate.Task, name string) replicaRank {
	recovery := task.GetRecovery()
	switch node, found := p.state.Node(name); {
	case !recovery.HasLargeState:
		return rankComplete
	case found && slices.Contains(recovery.CompleteReplicas, node.Member):
		return rankComplete
	case found && slices.ContainsFunc(slices.Concat(recovery.CompleteReplicas, recovery.FormerReplicas), node.Member.HasSameDisk):
		return rankFormer
	default:
		return rankIncomplete
	}
}

// NeedsLargeCopy reports whether the named node would have to copy much of a large log before it could run task.
func (p *Planner) NeedsLargeCopy(task *controlstate.Task, name string) bool {
	return p.rankReplica(task, name) != rankComplete
}

// sortByReplica appends the reported replicas of task to names, and orders all by rank. It keeps the order of equal ranks.
func (p *Planner) sortByReplica(task *controlstate.Task, names []string) []string {
	recovery := task.GetRecovery()
	for _, member := range slices.Concat(recovery.CompleteReplicas, recovery.FormerReplicas) {
		names = append(names, member.Name)
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(p.rankReplica(task, a), p.rankReplica(task, b)) })
	return names
}
