package coordinator

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/measure"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

// selectNodes evaluates a selector. Where it leaves a choice, only nodes without a fault are chosen.
func (f *fleet) selectNodes(selector scenario.Selector, random *rand.Rand) []*node {
	matches := func(*node) bool { return true }
	switch {
	case selector.Zones > 0:
		matches = f.drawGroups(random, selector.Zones, func(n *node) int { return n.zone })
	case selector.Cells > 0:
		matches = f.drawGroups(random, selector.Cells, func(n *node) int { return n.cell })
	case selector.Voters == scenario.VotersMajority:
		return drawSubset(random, f.listNodes(f.isVoter), len(f.voters.Disks)/2+1)
	case selector.Voters == scenario.VotersAll:
		matches = f.isVoter
	case selector.HoldersOfBusiestTask > 0:
		holders := f.listHolders(slices.MaxFunc(f.plan.Topology.ListAllTasks(), func(a, b checker.EndpointID) int {
			return cmp.Compare(f.tasks.Get(a).InputCount, f.tasks.Get(b).InputCount)
		}))
		return holders[:min(len(holders), selector.HoldersOfBusiestTask)]
	case selector.Class != "":
		matches = func(n *node) bool { return n.class.Class == selector.Class }
	case selector.HostsOfStage != "":
		isOfStage := func(id checker.EndpointID) bool { return f.plan.GetStage(id).Name == selector.HostsOfStage }
		matches = func(n *node) bool { return slices.ContainsFunc(f.tasks.ListOwnedBy(n.name), isOfStage) }
	}
	if selector.Random == 0 {
		return f.listNodes(matches)
	}
	return drawSubset(random, f.listNodes(func(n *node) bool { return len(n.faults) == 0 && matches(n) }), selector.Random)
}

// drawGroups draws count zones or cells that have nodes, but no scheduled fault. It ignores leaves, because in a large
// fleet nearly every group has one at any time.
func (f *fleet) drawGroups(random *rand.Rand, count int, getGroup func(*node) int) (isInDrawnGroup func(*node) bool) {
	hasScheduledFault := func(n *node) bool {
		return slices.ContainsFunc(n.faults, func(active *fault) bool { return active.logged.Index != measure.LeaveIndex })
	}
	var groups []int
	for group := range f.scenario.Zones {
		members := f.listNodes(func(n *node) bool { return getGroup(n) == group })
		if len(members) > 0 && !slices.ContainsFunc(members, hasScheduledFault) {
			groups = append(groups, group)
		}
	}
	groups = drawSubset(random, groups, count)
	return func(n *node) bool { return slices.Contains(groups, getGroup(n)) }
}

// selectPipelines evaluates a selector for an action on clients. "all" and "random" count pipelines. Every other
// selector means the pipelines with a task on the selected nodes.
func (f *fleet) selectPipelines(selector scenario.Selector, random *rand.Rand) []int {
	pipelineCount := len(f.plan.Pipelines)
	if selector.All || selector == (scenario.Selector{Random: selector.Random}) {
		return random.Perm(pipelineCount)[:min(pipelineCount, cmp.Or(selector.Random, pipelineCount))]
	}
	var pipelines []int
	nodes := f.selectNodes(selector, random)
	for _, id := range f.tasks.ListMatching(func(task *measure.Task) bool { return slices.Contains(nodes, f.byName[task.Owner]) }) {
		pipelines = append(pipelines, f.plan.Topology.Endpoints[id].Pipeline)
	}
	return slices.Compact(pipelines)
}
