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
		zones := drawSubset(random, f.listZonesWithoutFault(), selector.Zones)
		matches = func(n *node) bool { return slices.Contains(zones, n.zone) }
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

// listZonesWithoutFault ignores leaves, because in a large fleet nearly every zone has one at any time.
func (f *fleet) listZonesWithoutFault() []int {
	var zones []int
	for zone := range min(f.scenario.Zones, f.scenario.CountNodes()) {
		faulted := f.listNodes(func(n *node) bool {
			return n.zone == zone && slices.ContainsFunc(n.faults, func(active *fault) bool { return active.logged.Index != measure.LeaveIndex })
		})
		if len(faulted) == 0 {
			zones = append(zones, zone)
		}
	}
	return zones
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
