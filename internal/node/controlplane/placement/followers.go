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
	costFollowerWithoutSession = 1 << (iota + 24)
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
		choice.zones = append(make([]string, 0, 1+followerCount), own.Zone)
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
		if p.state.IsLive(member) && len(choice.chosen) < followerCount && !isOverloaded(p.state, member.Name) {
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

// IsConfinedToOneZone reports whether this node and all of followers are in one zone, although nodes of others are up.
func (p *Policy) IsConfinedToOneZone(followers ...ident.Member) bool {
	p.refreshMembership()
	own, found := p.state.Node(p.env.Self.Name)
	return found && p.hasSeveralZones && !slices.ContainsFunc(followers, func(follower ident.Member) bool {
		node, found := p.state.Node(follower.Name)
		return found && node.Zone != own.Zone
	})
}

// followerChoice is the working state of one call of RankFollowers.
type followerChoice struct {
	policy     *Policy
	current    []ident.Member
	isExcluded func(ident.Member) bool

	chosen []ident.Member
	// zones holds the zones of the owner and of the chosen followers.
	zones []string
}

func (c *followerChoice) addNode(node *controlstate.Node) {
	c.chosen, c.zones = append(c.chosen, node.Member), append(c.zones, node.Zone)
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

// addPreferred adds the named node unless it is unusable or draining, or would put all three copies in one zone.
func (c *followerChoice) addPreferred(name string) (isAdded bool) {
	node, found := c.policy.state.Node(name)
	if len(c.chosen) == followerCount || !found || node.Status != controlstate.NodeUp || !c.isUsable(node) || c.isSuspectedNewcomer(node) {
		return false
	}
	if c.policy.hasSeveralZones && len(c.zones) == followerCount && c.zones[0] == node.Zone && c.zones[1] == node.Zone {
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
		return consumer.Standby
	default:
		return consumer.Owner.Name
	}
}

// findSubstitute returns the least loaded of a sample of the remaining nodes, or nil. A log is stalled during a
// replacement, so an existing session matters then. For a new log it would only attract replicas to the nodes through
// which others joined.
func (c *followerChoice) findSubstitute(task ident.TaskID, isReplacement bool) *controlstate.Node {
	env, state := c.policy.env, c.policy.state
	key, nodes := rendezvous.Key(task), state.Nodes()
	var best cheapest
	for offset, conflictFreeCount := 0, 0; offset < len(nodes) && conflictFreeCount < substituteSampleSize; offset++ {
		node := nodes[permuteIndex(key, offset, len(nodes))]
		if !c.isUsable(node) {
			continue
		}
		name, isNewcomer := node.Member.Name, !slices.Contains(c.current, node.Member)
		cost := costIf(node.Status == controlstate.NodeDraining, costFollowerDraining) +
			costIf(node.Status == controlstate.NodeDegraded, costFollowerDegraded) +
			costIf(c.isSuspectedNewcomer(node), costFollowerSuspected) +
			costIf(slices.Contains(c.zones, node.Zone), costFollowerSameZone) +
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
		best.offer(node, cost, key.Score(name))
	}
	return best.node
}

// isOverloaded keeps a node that sheds its tasks from remaining a follower of them all.
func isOverloaded(state *controlstate.State, name string) bool {
	load := sumRoleLoads(state, name)
	if load <= minOverload {
		return false
	}
	nodes, key := state.Nodes(), rendezvous.NewKey("load", name)
	sampleCount, sampleLoad := 0, 0
	for offset := range min(len(nodes), meanLoadSampleSize) {
		if node := nodes[permuteIndex(key, offset, len(nodes))]; node.Status == controlstate.NodeUp {
			sampleCount++
			sampleLoad += sumRoleLoads(state, node.Member.Name)
		}
	}
	return load*sampleCount > OverloadFactor*sampleLoad
}

func sumRoleLoads(state *controlstate.State, name string) int {
	return sumLoads(state.TasksOwnedBy(name)) + sumLoads(state.TasksWithStandby(name)) + sumLoads(state.TasksWithSecondStandby(name))
}
