package scheduler

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/placement"
)

const (
	// minVoterCount is the least that a cluster which has reached it keeps, absent voters included.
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

// voterTier groups the candidates for a vote. A tier is used only when all lower ones are exhausted.
type voterTier uint8

const (
	tierPreferred voterTier = iota
	tierProven
	tierRecentlyJoined
	tierUnreliable
	tierDegraded
	tierDraining
	tierAbsent
	// tierFailed is a non-voter that has failed and is not yet Down. It is no better than the absent voter it would replace.
	tierFailed
)

type voterCandidate struct {
	member ident.Member
	zone   string
	tier   voterTier
	// seniority is the uptime, plus seniorityMargin for a current voter.
	seniority time.Duration
}

// chooseVoters returns the voters that the cluster should have, sorted. It prefers labeled nodes, then a spread over
// zones, then long uptimes. Applied to its own result, it returns that result.
func chooseVoters(state *controlstate.State, getCondition func(string) placement.Condition, getUptime func(string) time.Duration) []ident.Member {
	candidates := listVoterCandidates(state, getCondition, getUptime)
	upCount, currentCount := len(placement.ListUpNodes(state)), len(state.Voters())
	for _, candidate := range candidates {
		if candidate.tier == tierDegraded {
			upCount++ // A degraded voter without a replacement stays, because fewer voters tolerate fewer losses.
		}
	}
	count := CountVoters(upCount)
	if currentCount%2 == 1 && currentCount > count && currentCount <= min(upCount, CountVoters(upCount+shrinkHysteresis)) {
		count = currentCount
	}
	if currentCount >= minVoterCount {
		count = max(count, minVoterCount)
	}

	key := rendezvous.NewKey("voters", "")
	var voters []ident.Member
	zoneCounts := map[string]int{}
	for len(voters) < count && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b voterCandidate) int {
			return cmp.Or(
				cmp.Compare(a.tier, b.tier),
				cmp.Compare(zoneCounts[a.zone], zoneCounts[b.zone]),
				cmp.Compare(b.seniority, a.seniority),
				cmp.Compare(key.Score(a.member.Name), key.Score(b.member.Name)),
			)
		})
		voters = append(voters, best.member)
		zoneCounts[best.zone]++
		candidates = slices.DeleteFunc(candidates, func(candidate voterCandidate) bool { return candidate.member == best.member })
	}
	slices.SortFunc(voters, ident.Member.Compare)
	return voters
}

func listVoterCandidates(state *controlstate.State, getCondition func(string) placement.Condition, getUptime func(string) time.Duration) []voterCandidate {
	var candidates []voterCandidate
	for _, node := range state.Nodes() {
		name := node.Member.Name
		candidate := voterCandidate{member: node.Member, zone: node.Zone, seniority: getUptime(name)}
		isVoter := slices.Contains(state.Voters(), node.Member)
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
		if node, found := state.Node(voter.Name); !found || node.Status == controlstate.NodeDown {
			candidates = append(candidates, voterCandidate{member: voter, tier: tierAbsent})
		}
	}
	return candidates
}
