package placement

import (
	"slices"

	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
)

const (
	followerCount = 2
	// substituteSampleSize is small because the control state does not record substitutes. A node that looks idle would
	// otherwise collect them without ever looking busier.
	substituteSampleSize = 2
	// A node is overloaded when its roles as owner and standby exceed minOverload, and OverloadFactor times the mean of
	// meanLoadSampleSize nodes.
	minOverload        = controlstate.MaxLoad
	meanLoadSampleSize = 24
)

// OverloadFactor is the multiple of the mean load above which a node gives up roles.
const OverloadFactor = 2

// The costs of a follower that has no other role in the task. Each outweighs all earlier ones and any load.
const (
	costFollowerBusyLink = 1 << (iota + 24)
	costFollowerWithoutSession
	costFollowerSameZone
	costFollowerSuspected
	costFollowerDraining
	costFollowerDegraded
)

// RankFollowers returns the followers that this node should use now for the log of a task that it owns: two, or fewer
// if no more nodes are usable. isExcluded may be nil.
//
// The first choice is the task's standbys, which then hold the log at failover. The next is the consumer's owner,
// whose replica doubles as the delivery. Only these are worth a repair: any other current follower stays while it
// is usable and not overloaded. The membership is scanned only when a follower is missing.
func (p *Policy) RankFollowers(task ident.TaskID, current []ident.Member, isExcluded func(ident.Member) bool) []ident.Member {
	p.refreshMembership()
	choice := followerChoice{policy: p, current: current, isExcluded: isExcluded}
	if own, found := p.state.Node(p.env.Self.Name); found {
		choice.copies = append(make([]*controlstate.Node, 0, 1+followerCount), own)
	}
	record, found := p.state.Task(task)
	if found {
		if record.Owner != p.env.Self && !p.CanOwn(record) {
			choice.addPreferred(record.Owner.Name) // Without a quorum, only a replica can take the task back.
		}
		choice.addPreferred(record.Standby)
		choice.addPreferred(record.SecondStandby)
		choice.addConsumer(task)
	}
	for _, member := range current {
		if p.state.IsLive(member) && len(choice.chosen) < followerCount && !isOverloaded(p.state, member.Name) && !lacksHeadroom(p.state, task, member.Name) {
			choice.addPreferred(member.Name)
		}
	}
	isReplacement := len(current) > 0 || found && record.Witnesses.Generation > 0
	for len(choice.chosen) < followerCount {
		node := choice.findSubstitute(task, isReplacement)
		if node == nil {
			break
		}
		choice.addNode(node)
	}
	return choice.chosen
}

// IsConfinedToOneZone reports whether this node and all of followers are in one zone or one cell, although nodes of others are up.
func (p *Policy) IsConfinedToOneZone(followers ...ident.Member) bool {
	p.refreshMembership()
	own, found := p.state.Node(p.env.Self.Name)
	copies := append(make([]*controlstate.Node, 0, 1+followerCount), own)
	for _, follower := range followers {
		if node, found := p.state.Node(follower.Name); found {
			copies = append(copies, node)
		}
	}
	return found && p.areConfined(copies)
}

// areConfined is IsConfinedToOneZone for the records of this node, which comes first, and of others.
func (p *Policy) areConfined(copies []*controlstate.Node) bool {
	own := copies[0]
	return p.hasSeveralZones && !slices.ContainsFunc(copies, func(node *controlstate.Node) bool { return node.Zone != own.Zone }) ||
		p.hasSeveralCells && !slices.ContainsFunc(copies, func(node *controlstate.Node) bool { return !p.state.ShareCell(own, node) })
}

// followerChoice is the working state of one call of RankFollowers.
type followerChoice struct {
	policy     *Policy
	current    []ident.Member
	isExcluded func(ident.Member) bool

	chosen []ident.Member
	// copies holds the records of the owner, if it has one, and of the chosen followers.
	copies []*controlstate.Node
}

func (c *followerChoice) addNode(node *controlstate.Node) {
	c.chosen, c.copies = append(c.chosen, node.Member), append(c.copies, node)
}

// wouldConfine reports whether node, as the last follower, would put all three copies in one zone or one cell.
func (c *followerChoice) wouldConfine(node *controlstate.Node) bool {
	return len(c.copies) == followerCount && c.policy.areConfined(append(c.copies, node))
}

// hasZoneConflict is wouldConfine on a mesh. A flat network has a third zone at no cost.
func (c *followerChoice) hasZoneConflict(node *controlstate.Node) bool {
	if c.policy.state.HasGeography() {
		return c.wouldConfine(node)
	}
	return slices.ContainsFunc(c.copies, func(other *controlstate.Node) bool { return other.Zone == node.Zone })
}

func (c *followerChoice) isUsable(node *controlstate.Node) bool {
	member := node.Member
	return node.Status != controlstate.NodeDown && member.Name != c.policy.env.Self.Name && !slices.Contains(c.chosen, member) &&
		c.policy.detector.Health(member.Name) != detector.Failed && (c.isExcluded == nil || !c.isExcluded(member))
}

// isSuspectedNewcomer reports whether node should not become a follower now. Most suspicions are fades, so they do
// not displace a current follower.
func (c *followerChoice) isSuspectedNewcomer(node *controlstate.Node) bool {
	return c.policy.detector.Health(node.Member.Name) == detector.Suspected && !slices.Contains(c.current, node.Member)
}

// addPreferred adds the named node unless it is unusable or draining, or would confine the copies.
func (c *followerChoice) addPreferred(name string) (isAdded bool) {
	node, found := c.policy.state.Node(name)
	if len(c.chosen) == followerCount || !found || node.Status != controlstate.NodeUp || !c.isUsable(node) || c.isSuspectedNewcomer(node) {
		return false
	}
	if c.wouldConfine(node) {
		return false
	}
	c.addNode(node)
	return true
}

// addConsumer adds the node of one downstream task, and prefers one that is a follower already.
func (c *followerChoice) addConsumer(task ident.TaskID) {
	consumers := listConsumers(c.policy.state, task)
	for _, mustBeCurrent := range []bool{true, false} {
		for _, id := range consumers {
			name := c.locateConsumer(id)
			isCurrent := slices.ContainsFunc(c.current, func(member ident.Member) bool { return member.Name == name })
			if isCurrent == mustBeCurrent && c.addPreferred(name) {
				return
			}
		}
	}
}

// locateConsumer returns the owner of a task or, if that has failed, the standby that is about to take over.
// Anticipating the failover saves a second repair.
func (c *followerChoice) locateConsumer(id ident.TaskID) string {
	consumer, found := c.policy.state.Task(id)
	switch {
	case !found:
		return ""
	case !c.policy.state.IsLive(consumer.Owner) || c.policy.detector.Health(consumer.Owner.Name) == detector.Failed:
		if consumer.SecondStandby != "" && c.policy.detector.Health(consumer.Standby) == detector.Failed {
			return consumer.SecondStandby
		}
		return consumer.Standby
	default:
		return consumer.Owner.Name
	}
}

// findSubstitute returns the least loaded of a sample of the nearest remaining nodes, or nil. A log is stalled during a
// replacement, so an existing session matters then. For a new log it would only attract replicas to the nodes through
// which others joined.
func (c *followerChoice) findSubstitute(task ident.TaskID, isReplacement bool) *controlstate.Node {
	env, state := c.policy.env, c.policy.state
	key, origin, conflictFreeCount := rendezvous.Key(task), "", 0
	if own, found := state.Node(env.Self.Name); found && state.HasGeography() {
		origin = own.GetCell()
	}
	var best cheapest
	for node := range shuffleNearbyNodes(state, origin, key) {
		if conflictFreeCount == substituteSampleSize {
			break
		}
		if !c.isUsable(node) {
			continue
		}
		name, isNewcomer := node.Member.Name, !slices.Contains(c.current, node.Member)
		cost := costIf(node.Status == controlstate.NodeDraining, costFollowerDraining) +
			costIf(node.Status == controlstate.NodeDegraded, costFollowerDegraded) +
			costIf(c.isSuspectedNewcomer(node), costFollowerSuspected) +
			costIf(lacksHeadroom(state, task, name), costFollowerBusyLink) +
			costIf(c.hasZoneConflict(node), costFollowerSameZone) +
			costIf(isNewcomer && isReplacement && !env.Network.HasSession(name), costFollowerWithoutSession)
		if cost == 0 {
			conflictFreeCount++
		}
		switch {
		case best.node != nil && cost > best.cost:
		case isNewcomer:
			cost += 1 + getVoterLoad(state, name) + sumRoleLoads(state, name)
		case isOverloaded(state, name):
			cost += sumRoleLoads(state, name) / OverloadFactor // A smaller gain is not worth a repair.
		}
		best.offer(node, cost+rateDistance(state, origin, node), key.Score(name))
	}
	return best.node
}

// lacksHeadroom reports whether the named node should hold no copy of task without another role in it: because its link is busy, and
// slower than others, full of what it receives, or needed for the roles that only its kind of node can have.
func lacksHeadroom(state *controlstate.State, task ident.TaskID, name string) bool {
	if !state.LinkReport(name).IsBusy {
		return false
	}
	node, _ := state.Node(name)
	stage := FindStage(state, task)
	return state.LinkReport(name).IsSlower || state.LinkReport(name).IsDownlinkFull || isEligible(node, stage) && NewPlanner(state, nil).lacksHeadroom(stage)
}

// isOverloaded keeps a node that sheds its tasks from remaining a follower of them all.
func isOverloaded(state *controlstate.State, name string) bool {
	load := sumRoleLoads(state, name)
	if load <= minOverload {
		return false
	}
	visitedCount, sampleCount, sampleLoad := 0, 0, 0
	for node := range shuffleNodes(state.Nodes(), rendezvous.NewKey("load", name)) {
		if node.Status == controlstate.NodeUp {
			sampleLoad += sumRoleLoads(state, node.Member.Name)
			sampleCount++
		}
		if visitedCount++; visitedCount == meanLoadSampleSize {
			break
		}
	}
	return load*sampleCount > OverloadFactor*sampleLoad
}

func sumRoleLoads(state *controlstate.State, name string) int {
	load := SumLoads(state.TasksOwnedBy(name)) + SumLoads(state.TasksWithStandby(name)) + SumLoads(state.TasksWithSecondStandby(name))
	return weighLoad(state, name, load)
}
