package placement

import (
	"slices"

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

// HasTooManyStaleWitnesses reports whether a set must be replaced because members are absent, draining or restarted.
func HasTooManyStaleWitnesses(state *controlstate.State, witnesses []ident.Member) bool {
	staleCount := len(witnesses) - countUpMembers(state, witnesses)
	areAllLive := !slices.ContainsFunc(witnesses, func(member ident.Member) bool { return !state.IsLive(member) })
	if staleCount == 1 && len(witnesses) == minWitnessCount+1 && areAllLive && needsSpareWitness(state) {
		return false
	}
	return staleCount > 1 || staleCount == 1 && (len(witnesses) < minTolerantWitnessCount || lacksOneAfterZoneLoss(state, witnesses))
}

// MustReplaceWitnesses reports whether the replacement of the witnesses of task must not wait: because a drain waits for it, or because
// stale members have left it with at most 8, or without a majority after the loss of some zone or cell.
func (p *Policy) MustReplaceWitnesses(task ident.TaskID, witnesses []ident.Member) bool {
	isDraining := func(member ident.Member) bool {
		node, found := p.state.Node(member.Name)
		return found && node.Status == controlstate.NodeDraining
	}
	upCount := countUpMembers(p.state, witnesses)
	isExposed := !keepsMajorityAfterZoneLoss(p.state, witnesses) || !keepsMajorityAfterCellLoss(p.state, witnesses)
	return slices.ContainsFunc(witnesses, isDraining) || upCount < len(witnesses) && upCount <= maxEndangeredWitnessCount ||
		isExposed && isSafer(p.state, p.ChooseWitnesses(task), witnesses)
}

// isSafer reports whether only the first set keeps a majority after the loss of any zone, or else after that of any measured cell.
func isSafer(state *controlstate.State, first, second []ident.Member) bool {
	if keepsFirst := keepsMajorityAfterZoneLoss(state, first); keepsFirst != keepsMajorityAfterZoneLoss(state, second) {
		return keepsFirst
	}
	return !keepsMajorityAfterCellLoss(state, second) && keepsMajorityAfterCellLoss(state, first)
}

func keepsMajorityAfterCellLoss(state *controlstate.State, witnesses []ident.Member) bool {
	if !state.HasGeography() {
		return true
	}
	counts := NewCellCounts(state)
	for _, member := range witnesses {
		if node, found := findUpNode(state, member); found {
			counts.AddMember(node.GetCell())
		}
	}
	return !slices.ContainsFunc(counts.cells, func(cell string) bool { return 2*(len(counts.cells)-counts.CountMembers(cell)) <= len(witnesses) })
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
