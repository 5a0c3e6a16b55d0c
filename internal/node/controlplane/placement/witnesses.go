package placement

import (
	"slices"

	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

const (
	maxWitnessCount = 11
	minWitnessCount = 3
	// minTolerantWitnessCount is the size from which a set tolerates one absent or draining member.
	minTolerantWitnessCount = 7
	// maxEndangeredWitnessCount remaining members of a full set keep a majority after only two more losses.
	maxEndangeredWitnessCount = 8
)

// The costs of a witness.
const (
	costWitnessVoter         = 1
	costWitnessPerZoneMember = 2
	// costWitnessVoterMajority keeps the loss of the control plane's quorum from also stopping follower replacement.
	costWitnessVoterMajority = 100
	// costWitnessOwner is highest because the owner is absent whenever a failover needs the witnesses.
	costWitnessOwner = 1000
)

// ChooseWitnesses returns the witnesses that this node prefers for its logs, sorted; see fitWitnessesToZones.
// The caller must not modify the result. It stays the same until two members are stale (one, if it has restarted or the set is small), the
// cluster has grown, or only another set survives a zone's loss, because each change costs a consensus command.
func (p *Policy) ChooseWitnesses() []ident.Member {
	p.refreshMembership()
	return p.witnesses
}

// addDegradedCandidates extends upNodes to minWitnessCount, because no log can be created with fewer witnesses. It
// takes degraded nodes first, and then draining ones.
func addDegradedCandidates(state *controlstate.State, upNodes []*controlstate.Node) []*controlstate.Node {
	count := minWitnessCount
	if needsSpareWitness(state) {
		count++
	}
	for _, status := range [...]controlstate.NodeStatus{controlstate.NodeDegraded, controlstate.NodeDraining} {
		for _, node := range state.Nodes() {
			if len(upNodes) < count && node.Status == status {
				upNodes = append(upNodes, node)
			}
		}
	}
	return upNodes
}

// needsSpareWitness reports whether the loss of one of the last three nodes that are up would end the quorum of voters.
// No other node could then become a witness.
func needsSpareWitness(state *controlstate.State) bool {
	voters := state.Voters()
	hasAbsentVoter := slices.ContainsFunc(voters, func(voter ident.Member) bool { return !state.IsLive(voter) })
	return len(voters) > minWitnessCount && hasAbsentVoter && len(ListUpNodes(state)) == minWitnessCount
}

func (p *Policy) needsNewWitnesses(candidates []*controlstate.Node) bool {
	candidateCount, validCount := len(candidates), countUpMembers(p.state, p.witnesses)
	count, zoneLimit := fitWitnessesToZones(candidates)
	switch {
	case candidateCount < minWitnessCount && len(p.witnesses) >= minWitnessCount:
		return false // A smaller set could not make a manifest durable.
	case len(p.witnesses) < maxWitnessCount && count > validCount:
		return true // An incomplete set takes every node.
	case HasTooManyStaleWitnesses(p.state, p.witnesses):
		return true
	case zoneLimit < count && 2*slices.Min(countSurvivorsByZone(p.state, p.witnesses)) <= len(p.witnesses):
		return true
	case slices.ContainsFunc(p.witnesses, p.hasRestarted):
		return true // It counts toward no bare majority, although the cluster looks complete.
	default:
		// A set from a much smaller cluster consists of the same early nodes as every other set of that time.
		return candidateCount >= 2*p.witnessCandidateCount
	}
}

func (p *Policy) hasRestarted(member ident.Member) bool {
	node, found := p.state.Node(member.Name)
	return found && node.Member != member && node.Status == controlstate.NodeUp
}

// HasTooManyStaleWitnesses reports whether a set must be replaced because members are absent, draining or restarted.
func HasTooManyStaleWitnesses(state *controlstate.State, witnesses []ident.Member) bool {
	staleCount := len(witnesses) - countUpMembers(state, witnesses)
	areAllLive := !slices.ContainsFunc(witnesses, func(member ident.Member) bool { return !state.IsLive(member) })
	if staleCount == 1 && len(witnesses) == minWitnessCount+1 && areAllLive && needsSpareWitness(state) {
		return false
	}
	return staleCount > 1 || staleCount == 1 && (len(witnesses) < minTolerantWitnessCount || lacksOneAfterZoneLoss(state, witnesses))
}

// MustReplaceWitnesses reports whether the replacement of a set must not wait: because a drain waits for it, or because
// stale members have left it with at most 8, or without a majority after the loss of some zone.
func (p *Policy) MustReplaceWitnesses(witnesses []ident.Member) bool {
	isDraining := func(member ident.Member) bool {
		node, found := p.state.Node(member.Name)
		return found && node.Status == controlstate.NodeDraining
	}
	upCount := countUpMembers(p.state, witnesses)
	return slices.ContainsFunc(witnesses, isDraining) || upCount < len(witnesses) && upCount <= maxEndangeredWitnessCount ||
		!keepsMajorityAfterZoneLoss(p.state, witnesses) && keepsMajorityAfterZoneLoss(p.state, p.ChooseWitnesses())
}

func keepsMajorityAfterZoneLoss(state *controlstate.State, witnesses []ident.Member) bool {
	return !slices.ContainsFunc(countSurvivorsByZone(state, witnesses), func(count int) bool { return 2*count <= len(witnesses) })
}

// HasLostMostWitnesses reports whether a new owner of task could not fence its log. A running owner does not need them.
func HasLostMostWitnesses(state *controlstate.State, task *controlstate.Task) bool {
	lostCount := 0
	for _, member := range task.Witnesses.Members {
		if node, _ := state.Node(member.Name); state.IsDown(member.Name) || !node.Member.HasSameDisk(member) {
			lostCount++
		}
	}
	return 2*lostCount > len(task.Witnesses.Members)
}

// lacksOneAfterZoneLoss reports whether the loss of some zone would leave one member less than a majority of witnesses.
func lacksOneAfterZoneLoss(state *controlstate.State, witnesses []ident.Member) bool {
	return slices.Contains(countSurvivorsByZone(state, witnesses), len(witnesses)/2)
}

// countSurvivorsByZone returns, for each zone with a witness that is up, the number of such witnesses outside it, in any order.
func countSurvivorsByZone(state *controlstate.State, witnesses []ident.Member) (survivorCounts []int) {
	upCount, zoneCounts := 0, map[string]int{}
	for _, member := range witnesses {
		if node, found := findUpNode(state, member); found {
			upCount++
			zoneCounts[node.Zone]++
		}
	}
	for _, zoneCount := range zoneCounts {
		survivorCounts = append(survivorCounts, upCount-zoneCount)
	}
	return survivorCounts
}

func findUpNode(state *controlstate.State, member ident.Member) (*controlstate.Node, bool) {
	node, found := state.Node(member.Name)
	return node, found && node.Member == member && node.Status == controlstate.NodeUp
}

func countUpMembers(state *controlstate.State, members []ident.Member) (count int) {
	for _, member := range members {
		if _, found := findUpNode(state, member); found {
			count++
		}
	}
	return count
}

// fitWitnessesToZones returns the size of a set, and the most members that one zone may have. The size is maxWitnessCount
// or that of the cluster, unless only a smaller set keeps half of its members, and minWitnessCount, after the loss of any zone.
// A smaller size is odd, because exactly half of a set is a fence quorum only after a wait for the others.
func fitWitnessesToZones(candidates []*controlstate.Node) (count, zoneLimit int) {
	maxCount := min(maxWitnessCount, len(candidates))
	for count = maxCount; count >= 2*minWitnessCount-1; count-- {
		if (count%2 == 1 || count == maxCount) && CountWithinZoneLimit(candidates, count/2) >= count {
			return count, count / 2
		}
	}
	return maxCount, maxCount
}

// chooseWitnesses consumes candidates.
func chooseWitnesses(state *controlstate.State, candidates []*controlstate.Node, owner string) []ident.Member {
	key := rendezvous.NewKey("witnesses", owner)
	isVoter := map[string]bool{}
	for _, voter := range state.Voters() {
		isVoter[voter.Name] = true
	}
	var witnesses []ident.Member
	zoneCounts, voterCount := map[string]int{}, 0
	count, zoneLimit := fitWitnessesToZones(candidates)
	for len(witnesses) < count {
		var best cheapest
		for _, node := range candidates {
			name := node.Member.Name
			cost := zoneCounts[node.Zone]*costWitnessPerZoneMember + costIf(name == owner, costWitnessOwner)
			if isVoter[name] {
				cost += costWitnessVoter + costIf(voterCount >= maxWitnessCount/2, costWitnessVoterMajority)
			}
			best.offer(node, cost, key.Score(name))
		}
		witnesses = append(witnesses, best.node.Member)
		zoneCounts[best.node.Zone]++
		if isVoter[best.node.Member.Name] {
			voterCount++
		}
		candidates = slices.DeleteFunc(candidates, func(node *controlstate.Node) bool { return node == best.node || zoneCounts[node.Zone] >= zoneLimit })
	}
	slices.SortFunc(witnesses, ident.Member.Compare)
	return witnesses
}
