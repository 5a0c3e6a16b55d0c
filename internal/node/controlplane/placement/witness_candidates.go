package placement

import (
	"cmp"
	"slices"

	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// The costs of a witness.
const (
	// costWitnessWithoutRole prefers the owners and standbys of the group. A loss that spares its logs then tends to spare its witness
	// majority too, and they have sessions with each other.
	costWitnessWithoutRole = 1
	costWitnessVoter       = 1
	// costWitnessPerMember applies for each member in the same zone or, if those are more, in the same cell.
	costWitnessPerMember = 4
	// costWitnessPerHop applies beyond the cells that are adjacent to the home. Each of those then gets two members first.
	costWitnessPerHop = 6
	// costWitnessEndangeringCell applies to a third member in one cell. The loss of that cell would force the replacement of the
	// set during its failovers, in the very cells that carry them.
	costWitnessEndangeringCell = 12
	// costWitnessVoterMajority keeps the loss of the control plane's quorum from also stopping follower replacement.
	costWitnessVoterMajority = 100
	// costWitnessCellMajority is no limit, because a fleet may have two cells.
	costWitnessCellMajority = 10_000
)

// witnessCandidates holds the nodes that may become witnesses.
type witnessCandidates struct {
	state *controlstate.State
	nodes []*controlstate.Node
	// count and zoneLimit are the results of fitWitnessesToZones.
	count, zoneLimit int
	// locations divides nodes by zone and cell.
	locations [][]*controlstate.Node
	isVoter   map[string]bool
}

func listWitnessCandidates(state *controlstate.State) *witnessCandidates {
	c := &witnessCandidates{state: state, nodes: addDegradedCandidates(state, ListUpNodes(state)), isVoter: map[string]bool{}}
	c.count, c.zoneLimit = fitWitnessesToZones(c.nodes)
	indexes := map[[2]string]int{}
	for _, node := range c.nodes {
		location := [2]string{node.Zone, node.GetCell()}
		index, found := indexes[location]
		if !found {
			index, c.locations = len(c.locations), append(c.locations, nil)
			indexes[location] = index
		}
		c.locations[index] = append(c.locations[index], node)
	}
	for _, voter := range state.Voters() {
		c.isVoter[voter.Name] = true
	}
	return c
}

// witnessCandidate is a node with the parts of its cost that do not depend on the other members.
type witnessCandidate struct {
	node    *controlstate.Node
	cost    int
	score   uint64
	isVoter bool
}

// rankLocation returns the nodes of one location that chooseMembers may need, cheapest first.
func (c *witnessCandidates) rankLocation(nodes []*controlstate.Node, key rendezvous.Key, holders []*controlstate.Node) (ranked []witnessCandidate) {
	compareCandidates := func(a, b witnessCandidate) int {
		return cmp.Or(cmp.Compare(a.cost, b.cost), cmp.Compare(a.score, b.score))
	}
	for _, node := range nodes {
		name := node.Member.Name
		candidate := witnessCandidate{node: node, cost: costIf(!slices.Contains(holders, node), costWitnessWithoutRole), score: key.Score(name)}
		if len(ranked) >= c.zoneLimit && compareCandidates(candidate, ranked[len(ranked)-1]) > 0 {
			continue
		}
		candidate.isVoter = c.isVoter[name]
		candidate.cost += costIf(candidate.isVoter, costWitnessVoter)
		index, _ := slices.BinarySearchFunc(ranked, candidate, compareCandidates)
		ranked = slices.Insert(ranked, index, candidate)
		ranked = ranked[:min(len(ranked), c.zoneLimit)]
	}
	return ranked
}

// chooseMembers returns a new set for the group of tasks, sorted. It hashes each candidate once, and otherwise visits only locations.
// Owners whose views differ in a few nodes therefore differ in at most as many members.
func (c *witnessCandidates) chooseMembers(group witnessGroup, tasks []*controlstate.Task) (members []ident.Member) {
	key := rendezvous.Key(rendezvous.Key(uint64(group.pipeline) + uint64(group.index)).Score("witnesses"))
	var holders []*controlstate.Node
	for _, task := range tasks {
		for _, name := range [...]string{task.Owner.Name, task.Standby, task.SecondStandby} {
			if node, found := c.state.Node(name); found {
				holders = append(holders, node)
			}
		}
	}
	home, hasHome := c.findHome(group, holders)
	queues, hopCosts := make([][]witnessCandidate, len(c.locations)), make([]int, len(c.locations))
	for index, nodes := range c.locations {
		if queues[index] = c.rankLocation(nodes, key, holders); hasHome {
			hopCosts[index] = costWitnessPerHop * max(0, c.state.CountHops(home, nodes[0].GetCell())-1)
		}
	}
	zoneCounts, cellCounts, voterCount := map[string]int{}, NewCellCounts(c.state), 0
	for len(members) < c.count {
		var best cheapest
		var bestIndex int
		for index, queue := range queues {
			if len(queue) == 0 || zoneCounts[queue[0].node.Zone] >= c.zoneLimit {
				continue
			}
			next, cellCount := queue[0], cellCounts.CountMembers(queue[0].node.GetCell())
			cost := next.cost + hopCosts[index] + max(zoneCounts[next.node.Zone], cellCount)*costWitnessPerMember +
				costIf(next.isVoter && voterCount >= maxWitnessCount/2, costWitnessVoterMajority) + costIf(cellCount >= (c.count-1)/2, costWitnessCellMajority) +
				costIf(cellCount >= maxWitnessCount-maxEndangeredWitnessCount-1, costWitnessEndangeringCell)
			if best.offer(next.node, cost, next.score); best.node == next.node {
				bestIndex = index
			}
		}
		members, voterCount = append(members, best.node.Member), voterCount+costIf(queues[bestIndex][0].isVoter, 1)
		queues[bestIndex] = queues[bestIndex][1:]
		zoneCounts[best.node.Zone]++
		cellCounts.AddMember(best.node.GetCell())
	}
	slices.SortFunc(members, ident.Member.Compare)
	return members
}

// findHome takes the cell of the first owner until the pipeline has a home.
func (c *witnessCandidates) findHome(group witnessGroup, holders []*controlstate.Node) (cell string, found bool) {
	if cell, found = c.state.FindHome(group.pipeline); found || !c.state.HasGeography() || len(holders) == 0 {
		return cell, found
	}
	return holders[0].GetCell(), true
}
