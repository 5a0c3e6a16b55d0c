package scheduler

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/controlplane/epaxos"
	"furrow.example/furrow/internal/node/controlplane/placement"
)

const (
	// minVoterCount is the least that a cluster which has reached it keeps, draining and revoked voters included.
	minVoterCount = 3
	// evenVoterCount is the only useful even count. A quorum has at least three voters, so a fourth is a spare.
	evenVoterCount = 4
	// Up to smallClusterVoterCount, as many nodes as possible vote. Beyond it, one in nodesPerVoter does.
	smallClusterVoterCount = 9
	nodesPerVoter          = 3
	maxVoterCount          = 15
	// shrinkHysteresis is the number of nodes that a cluster loses beyond a threshold before it drops voters.
	shrinkHysteresis = 2 * nodesPerVoter
	// minVoterUptime is how long a node is up before it replaces a healthy voter to improve the spread over zones.
	minVoterUptime = 10 * time.Second
	// seniorityMargin is how much longer than a voter a node must have been up to replace it for that reason alone. It
	// far exceeds the differences between the voters' observations, so that they do not undo each other's choices.
	seniorityMargin = 10 * time.Minute

	// An operator gives this label to the nodes that stay on.
	voterLabelKey, preferredVoterLabelValue = "voter", "preferred"
)

// CountVoters returns the number of voters of a cluster that has grown to nodeCount nodes. It is odd, or evenVoterCount.
func CountVoters(nodeCount int) int {
	count := max(1, min(nodeCount, max(smallClusterVoterCount, nodeCount/nodesPerVoter), maxVoterCount))
	if count == evenVoterCount {
		return count
	}
	return count - (1 - count%2)
}

// CountTargetVoters returns the least number of live voters that the cluster should have.
func CountTargetVoters(state *controlstate.State) int {
	nodes := listUsableNodes(state)
	count, _ := fitVotersToZones(nodes, CountVoters(len(nodes)))
	return count
}

// listUsableNodes includes degraded nodes: without a replacement they vote, because fewer voters tolerate fewer losses.
func listUsableNodes(state *controlstate.State) []*controlstate.Node {
	return slices.DeleteFunc(slices.Clone(state.Nodes()), func(node *controlstate.Node) bool {
		return node.Status != controlstate.NodeUp && node.Status != controlstate.NodeDegraded
	})
}

// IsRetainedVoter reports whether voter is Down or removed, and keeps its vote beside at least three live voters because
// no node can replace it.
func IsRetainedVoter(state *controlstate.State, voter ident.Member) bool {
	voters := state.Voters()
	if node, found := state.Node(voter.Name); found && node.Status != controlstate.NodeDown || state.IsRevoked(voter.Name) {
		return false
	}
	isLearner := func(node *controlstate.Node) bool { return !slices.Contains(voters, node.Member) }
	return len(voters) <= epaxos.TolerantVoterCount && len(detector.RankVoters(state, "")) >= minVoterCount &&
		!slices.ContainsFunc(placement.ListUpNodes(state), isLearner)
}

// fitVotersToZones returns maxCount, or a lower count if only that keeps every zone below a majority, and the most voters that
// a zone may have. If some zone needs a majority either way, both results are maxCount.
func fitVotersToZones(nodes []*controlstate.Node, maxCount int) (count, zoneLimit int) {
	upNodes := slices.DeleteFunc(slices.Clone(nodes), func(node *controlstate.Node) bool { return node.Status != controlstate.NodeUp })
	for count = maxCount; count >= epaxos.TolerantVoterCount; count -= 2 {
		// Degraded nodes vote only if all of upNodes do, so those must fit by themselves.
		if placement.CountWithinZoneLimit(nodes, count/2) >= count && placement.CountWithinZoneLimit(upNodes, count/2) >= min(count, len(upNodes)) {
			return count, count / 2
		}
	}
	return maxCount, maxCount
}

// voterTier groups the candidates for a vote. A tier is used only when all lower ones are exhausted.
type voterTier uint8

const (
	tierPreferred voterTier = iota
	tierProven
	tierRecentlyJoined
	tierUnreliable
	// tierCellMajority would give its measured cell the majority, and tierZoneMajority its zone.
	tierCellMajority
	tierZoneMajority
	tierDegraded
	tierDraining
	tierAbsent
	// tierSurplusDraining is a draining node that a quorum does not need.
	tierSurplusDraining
	// tierFailed is a non-voter that has failed and is not yet Down. It is no better than the absent voter it would replace.
	tierFailed
	tierRevoked
)

type voterCandidate struct {
	member     ident.Member
	zone, cell string
	tier       voterTier
	isVoter    bool
	volatility volatility
	// seniority is the uptime, plus seniorityMargin for a current voter.
	seniority time.Duration
}

// chooseVoterCount returns the number of voters, and the most that one zone should have.
//
// Up to epaxos.TolerantVoterCount, an absent voter stays until it is replaced or revoked. The live voters could otherwise
// not resume with its help, for example after a shutdown node by node.
func chooseVoterCount(state *controlstate.State, candidates []voterCandidate) (count, zoneLimit int) {
	nodes, tierCounts := listUsableNodes(state), map[voterTier]int{}
	for _, candidate := range candidates {
		tierCounts[candidate.tier]++
	}
	upCount, currentCount := len(nodes), len(state.Voters())
	count = CountVoters(upCount)
	if currentCount%2 == 1 && currentCount > count && currentCount <= min(upCount, CountVoters(upCount+shrinkHysteresis)) {
		count = currentCount
	}
	if currentCount >= minVoterCount {
		count = max(count, min(epaxos.TolerantVoterCount, currentCount, max(upCount, minVoterCount)+tierCounts[tierAbsent]))
	}
	return fitVotersToZones(nodes, count)
}

// voterEvidence is what one voter knows about the candidates beyond the control state.
type voterEvidence struct {
	getCondition func(name string) placement.Condition
	getUptime    func(name string) time.Duration
	// rateNode may be nil.
	rateNode func(*controlstate.Node) volatility
	// mayReplaceVolatile permits the replacement of one working voter by a node of a kind that leaves less often.
	mayReplaceVolatile bool
	// slowVoter, if not "", precedes the volatile voters.
	slowVoter string
}

// chooseVoters returns the voters that the cluster should have, sorted. It prefers labeled nodes, then a spread over zones, then
// the kinds of nodes that leave least often, then long uptimes. Applied to its own result without mayReplaceVolatile, it returns that result.
func chooseVoters(state *controlstate.State, evidence voterEvidence) []ident.Member {
	candidates := listVoterCandidates(state, evidence)
	count, zoneLimit := chooseVoterCount(state, candidates)
	leastVolatility := volatilityHigh
	for _, candidate := range candidates {
		leastVolatility = min(leastVolatility, candidate.volatility)
	}
	var volatileVoters []voterCandidate
	for index, candidate := range candidates {
		if candidate.isVoter && candidate.volatility > leastVolatility {
			volatileVoters, candidates[index].volatility = append(volatileVoters, candidate), leastVolatility
		}
	}
	voters := selectVoters(state, candidates, count, zoneLimit)
	if index := slices.IndexFunc(candidates, func(candidate voterCandidate) bool { return candidate.member.Name == evidence.slowVoter }); index >= 0 {
		volatileVoters = []voterCandidate{candidates[index]}
		volatileVoters[0].volatility = volatilityHigh + 1 // Its replacement ranks no lower otherwise, so no other voter reverses this.
	}
	if evidence.mayReplaceVolatile && areCurrentVoters(state, voters) && len(volatileVoters) > 0 {
		// The epoch changes with every barrier, so a voter without a replacement does not block the others for long.
		replaced := volatileVoters[state.ConfigEpoch()%uint64(len(volatileVoters))]
		candidates[slices.IndexFunc(candidates, func(candidate voterCandidate) bool { return candidate.member == replaced.member })] = replaced
		return selectVoters(state, candidates, count, zoneLimit)
	}
	return voters
}

// areCurrentVoters reports whether voters, which are sorted, are those of state.
func areCurrentVoters(state *controlstate.State, voters []ident.Member) bool {
	return slices.Equal(voters, slices.SortedFunc(slices.Values(state.Voters()), ident.Member.Compare))
}

// selectVoters returns the best count of candidates, sorted.
func selectVoters(state *controlstate.State, candidates []voterCandidate, count, zoneLimit int) (voters []ident.Member) {
	key := rendezvous.NewKey("voters", "")
	zoneCounts, cellCounts := map[string]int{}, placement.NewCellCounts(state)
	// Preferred nodes of two zones are a majority within zoneLimit, if they can be one at all.
	limitsPreferred := countPreferredZones(candidates) > 1
	computeTier := func(candidate *voterCandidate, zoneCount int) voterTier {
		switch {
		case candidate.tier == tierDraining && len(voters) >= minVoterCount:
			return tierSurplusDraining
		case candidate.tier == tierPreferred && !limitsPreferred:
		case zoneCount >= zoneLimit:
			return max(candidate.tier, tierZoneMajority)
		case cellCounts.CountMembers(candidate.cell) >= max(1, count/2):
			return max(candidate.tier, tierCellMajority)
		}
		return candidate.tier
	}
	for candidates = slices.Clone(candidates); len(voters) < count && len(candidates) > 0; {
		bestIndex, bestTier, bestZoneCount := -1, voterTier(0), 0
		for index := range candidates {
			candidate, best := &candidates[index], &candidates[max(0, bestIndex)]
			zoneCount := zoneCounts[candidate.zone]
			tier := computeTier(candidate, zoneCount)
			order := cmp.Or(cmp.Compare(tier, bestTier), cmp.Compare(zoneCount, bestZoneCount),
				cmp.Compare(candidate.volatility, best.volatility), cmp.Compare(best.seniority, candidate.seniority))
			if bestIndex < 0 || order < 0 || order == 0 && key.Score(candidate.member.Name) < key.Score(best.member.Name) {
				bestIndex, bestTier, bestZoneCount = index, tier, zoneCount
			}
		}
		best := candidates[bestIndex]
		voters, candidates = append(voters, best.member), slices.Delete(candidates, bestIndex, bestIndex+1)
		zoneCounts[best.zone]++
		cellCounts.AddMember(best.cell)
	}
	slices.SortFunc(voters, ident.Member.Compare)
	return voters
}

func countPreferredZones(candidates []voterCandidate) int {
	zones := map[string]bool{}
	for _, candidate := range candidates {
		if candidate.tier == tierPreferred {
			zones[candidate.zone] = true
		}
	}
	return len(zones)
}

func listVoterCandidates(state *controlstate.State, evidence voterEvidence) []voterCandidate {
	candidates, getCondition := make([]voterCandidate, 0, state.CountNodes()), evidence.getCondition
	for _, node := range state.Nodes() {
		name := node.Member.Name
		isVoter := slices.Contains(state.Voters(), node.Member)
		candidate := voterCandidate{member: node.Member, zone: node.Zone, cell: node.GetCell(), isVoter: isVoter, seniority: evidence.getUptime(name)}
		if evidence.rateNode != nil {
			candidate.volatility = evidence.rateNode(node)
		}
		if isVoter {
			candidate.seniority += seniorityMargin
		}
		switch {
		case node.Status == controlstate.NodeDown:
			continue
		case !isVoter && getCondition(name) == placement.Failed:
			candidate.tier = tierFailed
		case node.Status == controlstate.NodeDraining:
			candidate.tier = tierDraining
		case node.Status == controlstate.NodeDegraded:
			candidate.tier = tierDegraded
		case !isVoter && getCondition(name) != placement.Stable:
			candidate.tier = tierUnreliable
		case candidate.seniority < minVoterUptime:
			candidate.tier = tierRecentlyJoined
		case node.Labels[voterLabelKey] != preferredVoterLabelValue:
			candidate.tier = tierProven
		}
		candidates = append(candidates, candidate)
	}
	for _, voter := range state.Voters() {
		if state.IsRevoked(voter.Name) {
			candidates = append(candidates, voterCandidate{member: voter, tier: tierRevoked})
		} else if node, found := state.Node(voter.Name); !found || node.Status == controlstate.NodeDown {
			candidates = append(candidates, voterCandidate{member: voter, tier: tierAbsent})
		}
	}
	return candidates
}
