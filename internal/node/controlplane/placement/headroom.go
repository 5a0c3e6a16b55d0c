package placement

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// maxLinkWeight leaves a link that is slower still to package degradation, which takes all of its roles.
const maxLinkWeight = 2.5

// weighLoad returns load as it would burden the fastest known link, if the named node's link is slower.
func weighLoad(state *controlstate.State, name string, load int) int {
	if report := state.LinkReport(name); report.IsSlower {
		return int(float64(load) * min(max(1, state.CompareCapacity(report.CapacityKiBPerSecond)), maxLinkWeight))
	}
	return load
}

// rateLoad returns the cost of load on the named node, and of the part of task's load that a slower link adds.
func (p *Planner) rateLoad(name string, load int, task *controlstate.Task) int {
	return weighLoad(p.state, name, load+task.Load()) - task.Load()
}

// GetLoadSurcharge returns how much more than its Load task counts on the named node.
func (p *Planner) GetLoadSurcharge(name string, task *controlstate.Task) int {
	return p.rateLoad(name, 0, task)
}

// IsLinkFull reports whether the link of the named node is full, and not only because of a burst.
func (p *Planner) IsLinkFull(name string) bool {
	report := p.state.LinkReport(name)
	return report.IsFull() && report.IsBusy
}

// HasHeadroom reports whether the named node can take an optional role. Moves among busy nodes would only add their copies.
func (p *Planner) HasHeadroom(name string) bool { return !p.state.LinkReport(name).IsBusy }

// HasSlowerLink reports whether the roles of the named node count more than those of others.
func (p *Planner) HasSlowerLink(name string) bool { return p.state.LinkReport(name).IsSlower }

// lacksHeadroom reports whether most nodes that can run stage are busy, and most nodes of the fleet are not.
func (p *Planner) lacksHeadroom(stage *furrowv1.StageSpec) bool {
	fleetBusyCount := 0
	for _, report := range p.state.LinkReports() {
		fleetBusyCount += costIf(report.IsBusy, 1)
	}
	if fleetBusyCount == 0 || 2*fleetBusyCount > p.state.CountNodes() {
		return false
	}
	nodes := p.sampleEligibleNodes(stage)
	return 2*len(slices.DeleteFunc(slices.Clone(nodes), func(node *controlstate.Node) bool { return p.HasHeadroom(node.Member.Name) })) > len(nodes)
}
