package placement

import (
	"slices"

	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// The costs of an owner.
const (
	costOwnerNeighborZone  = 10 * controlstate.MinLoad
	costOwnerPerSharedTask = 100 * controlstate.MinLoad
	costOwnerNoMemory      = 400 * controlstate.MinLoad
	// standbyLoadDivisor discounts the roles that use mostly the downlink.
	standbyLoadDivisor = 4
)

// ChooseOwner returns the node to which task should be assigned, or nil if none can run it. It prefers the nodes that
// hold the task's log: those that an owner has reported, and otherwise the standbys, a consumer's owner, and the
// restarted owner itself. A working owner keeps a task with large state until another node holds its log.
func (p *Planner) ChooseOwner(task *controlstate.Task) *controlstate.Node {
	isAllowed := func(node *controlstate.Node) bool {
		return task.IsLogOnly || node.Member != task.Owner && (!p.hasWorkingOwner(task) || !p.NeedsLargeCopy(task, node.Member.Name))
	}
	node := p.chooseAllowedOwner(task, isAllowed)
	if node == nil && (!p.hasRunningOwner(task) || task.IsLogOnly) {
		return p.chooseDegradedOwner(task)
	}
	return node
}

// ChooseLogOnlyOwner returns the node that should own the log of a task that no node can run, or nil. It prefers nodes
// that are up, then the present owner, then the other nodes that probably hold the log.
func (p *Planner) ChooseLogOnlyOwner(task *controlstate.Task) *controlstate.Node {
	const (
		costNoReplica = 1 << iota
		costSuspected
		costNewOwner
		costNotUp
	)
	var best cheapest
	replicas := p.sortByReplica(task, p.listLikelyReplicas(task))
	for _, node := range p.state.Nodes() {
		if name := node.Member.Name; node.Status != controlstate.NodeDown && !p.HasFailed(name) {
			cost := costIf(node.Status != controlstate.NodeUp, costNotUp) + costIf(node.Member != task.Owner, costNewOwner) +
				costIf(!p.IsResponsive(name), costSuspected) + costIf(!slices.Contains(replicas, name), costNoReplica)
			best.offer(node, cost, rendezvous.Key(task.ID).Score(name))
		}
	}
	return best.node
}

// ChooseOtherOwner returns the best allowed node to which task could move, or nil. That node may have to copy its log.
func (p *Planner) ChooseOtherOwner(task *controlstate.Task, isAllowed func(name string) bool) *controlstate.Node {
	return p.chooseAllowedOwner(task, func(node *controlstate.Node) bool { return node.Member != task.Owner && isAllowed(node.Member.Name) })
}

func (p *Planner) chooseAllowedOwner(task *controlstate.Task, isAllowed func(*controlstate.Node) bool) *controlstate.Node {
	for _, name := range p.sortByReplica(task, p.listLikelyReplicas(task)) {
		if node, found := p.state.Node(name); found && isAllowed(node) && p.getCondition(name) != Failed && p.CanOwn(name, task) {
			return node
		}
	}
	return p.runSearch(p.newOwnerSearch(task, isAllowed))
}

func (p *Planner) hasRunningOwner(task *controlstate.Task) bool {
	return p.state.IsLive(task.Owner) && p.getCondition(task.Owner.Name) != Failed
}

func (p *Planner) hasWorkingOwner(task *controlstate.Task) bool {
	return p.hasRunningOwner(task) && !p.state.IsDegraded(task.Owner.Name)
}

// chooseDegradedOwner returns the least loaded degraded node that can run task, or nil. A slow owner is better than none.
func (p *Planner) chooseDegradedOwner(task *controlstate.Task) *controlstate.Node {
	var best cheapest
	stage := FindStage(p.state, task.ID)
	for _, node := range p.state.Nodes() {
		if name := node.Member.Name; node.Status == controlstate.NodeDegraded && p.getCondition(name) != Failed &&
			matchesConstraints(node, stage) && hasHandler(node, stage) && p.hasCapacity(node, task, stage) {
			best.offer(node, p.GetOwnedLoad(name), 0)
		}
	}
	return best.node
}

// ChooseLessLoadedOwner is ChooseEquallySpreadOwner among the stable nodes whose owned load is at most maxLoad.
func (p *Planner) ChooseLessLoadedOwner(task *controlstate.Task, maxLoad int) *controlstate.Node {
	return p.ChooseEquallySpreadOwner(task, func(name string) bool {
		return p.getCondition(name) == Stable && p.HasHeadroom(name) && p.GetOwnedLoad(name)+p.GetLoadSurcharge(name, task) <= maxLoad
	})
}

// ChooseEquallySpreadOwner returns another allowed node on which task would be spread at least as well as now, and be
// no farther from its home, or nil. That is a complete replica if its state is large. The task's owner must have a record.
func (p *Planner) ChooseEquallySpreadOwner(task *controlstate.Task, isAllowed func(name string) bool) *controlstate.Node {
	owner, _ := p.state.Node(task.Owner.Name)
	rateConflict := p.newOwnerConflictRater(task)
	currentConflict, currentDistance := rateConflict(owner), rateDistance(p.state, p.findHome(task), owner)
	choice := p.newOwnerSearch(task, func(node *controlstate.Node) bool {
		return node != owner && isAllowed(node.Member.Name) && rateConflict(node) <= currentConflict && !p.NeedsLargeCopy(task, node.Member.Name)
	})
	choice.restrict(func(result rating) bool { return result.distance <= currentDistance })
	return p.runSearch(choice)
}

// GetOwnedLoad returns the total load of the tasks of the named node, planned ones included. It is higher on a slower link.
func (p *Planner) GetOwnedLoad(name string) int {
	return weighLoad(p.state, name, p.getLoad(name).owned)
}

// GetStandbyLoad is GetOwnedLoad for the tasks whose standby is the named node.
func (p *Planner) GetStandbyLoad(name string) int {
	return weighLoad(p.state, name, p.getLoad(name).standby)
}

// GetSecondStandbyLoad is GetStandbyLoad for second standbys.
func (p *Planner) GetSecondStandbyLoad(name string) int {
	return weighLoad(p.state, name, p.getLoad(name).secondStandby)
}

// ComputeMeanLoad returns the mean of GetOwnedLoad over a sample of the nodes that are eligible for task.
func (p *Planner) ComputeMeanLoad(task *controlstate.Task) float64 {
	nodes, sum := p.sampleEligibleNodes(FindStage(p.state, task.ID)), 0
	for _, node := range nodes {
		sum += p.GetOwnedLoad(node.Member.Name)
	}
	return float64(sum) / float64(max(1, len(nodes)))
}

func (p *Planner) listLikelyReplicas(task *controlstate.Task) []string {
	if task.Owner.IsZero() {
		return nil
	}
	names := []string{task.Standby, task.SecondStandby}
	if task.IsLogOnly && p.hasRunningOwner(task) {
		return []string{task.Owner.Name}
	}
	if p.hasWorkingOwner(task) {
		return names // A planned move has the time to copy the log to a better node.
	}
	for _, id := range listConsumers(p.state, task.ID) {
		consumer, _ := p.state.Task(id)
		names = append(names, consumer.Owner.Name)
	}
	if node, found := p.state.Node(task.Owner.Name); found && node.Member.IsRestartOf(task.Owner) {
		if !p.hasFleetRestarted(task) {
			return append(names, task.Owner.Name)
		}
		// The standby has nothing prepared either, and this way no log of the fleet needs a repair.
		return slices.Insert(names, 0, task.Owner.Name)
	}
	return names
}

// hasFleetRestarted takes the witnesses of task as a sample of the fleet.
func (p *Planner) hasFleetRestarted(task *controlstate.Task) bool {
	ended := slices.DeleteFunc(slices.Clone(task.Witnesses.Members), func(member ident.Member) bool {
		return p.state.IsLive(member) && p.IsResponsive(member.Name)
	})
	return 2*len(ended) > len(task.Witnesses.Members)
}

func (p *Planner) newOwnerSearch(task *controlstate.Task, isAllowed func(*controlstate.Node) bool) search {
	stage, home, rateConflict := FindStage(p.state, task.ID), p.findHome(task), p.newOwnerConflictRater(task)
	return search{task: task, role: "owner", origin: home, rateNode: func(node *controlstate.Node) (rating, bool) {
		if !isAllowed(node) || !p.hasCapacity(node, task, stage) {
			return rating{}, false
		}
		load := p.getLoad(node.Member.Name)
		roleLoad := load.owned + (load.standby+load.secondStandby)/standbyLoadDivisor
		conflict := rateConflict(node) + costIf(!p.hasMemoryBesideStandbys(node, task, stage), costOwnerNoMemory)
		return rating{conflict, rateDistance(p.state, home, node), p.rateLoad(node.Member.Name, roleLoad, task)}, true
	}}
}

// newOwnerConflictRater returns the conflict cost of making a node the owner of task. The owner holds a replica of
// each producer's log and each consumer's owner one of this log, so on a flat network all of them belong in different zones.
func (p *Planner) newOwnerConflictRater(task *controlstate.Task) func(*controlstate.Node) int {
	var zones []string
	for _, id := range p.listProducers(task.ID) {
		zones = append(zones, p.listZones(p.Task(id).Owner.Name, p.Task(id).Standby)...)
	}
	for _, id := range listConsumers(p.state, task.ID) {
		zones = append(zones, p.listZones(p.Task(id).Owner.Name)...)
	}
	if p.state.HasGeography() {
		zones = nil
	}
	ownerCounts := p.getOwnerCounts(task.ID.Pipeline())
	return func(node *controlstate.Node) int {
		sharedCount := ownerCounts[node.Member.Name]
		if node.Member.Name == task.Owner.Name {
			sharedCount--
		}
		return sharedCount*costOwnerPerSharedTask + costIf(slices.Contains(zones, node.Zone), costOwnerNeighborZone)
	}
}
