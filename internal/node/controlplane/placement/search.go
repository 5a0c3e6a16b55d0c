package placement

import (
	"cmp"
	"iter"

	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// sampleSize is the number of nodes without a conflict that one choice compares. Planners on different nodes run
	// concurrently on the same view; if each took the least loaded of all nodes, they would all take the same one.
	sampleSize = 12
	// cellSampleSize replaces it in each cell of a search on a mesh.
	cellSampleSize = 6
	// maxRatedCount ends the search in a cluster where every node has a conflict.
	maxRatedCount = 128
)

// conditionCosts is the conflict cost of a node that may be about to fail. That of Flapping is a small part of a
// link, so that the stable nodes of a fleet under heavy churn are not overloaded.
var conditionCosts = [...]int{Flapping: 20 * controlstate.MinLoad, Suspected: 500 * controlstate.MinLoad}

// rating is the cost of giving a role to a node. Its unit is that of controlstate.Task.Load.
type rating struct {
	// conflict is the cost of weakening fault tolerance.
	conflict int
	// distance is the cost of the hops that the role's traffic would take. It is 0 on a flat network.
	distance int
	// load is the cost of the node's other roles.
	load int
}

func (r rating) sum() int { return r.conflict + r.distance + r.load }

// search describes the choice of a node for one role of one task.
type search struct {
	task *controlstate.Task
	role string
	// origin, if not "", is the cell from which the search proceeds outward.
	origin string
	// maxSampleSize, if not 0, limits the constants.
	maxSampleSize int
	// rateNode is called for eligible nodes only.
	rateNode func(node *controlstate.Node) (result rating, isAcceptable bool)
}

// restrict makes the nodes unacceptable whose rating is not allowed.
func (s *search) restrict(isAllowed func(rating) bool) {
	rateNode := s.rateNode
	s.rateNode = func(node *controlstate.Node) (rating, bool) {
		result, isAcceptable := rateNode(node)
		return result, isAcceptable && isAllowed(result)
	}
}

// runSearch returns the cheapest node among a pseudorandom sample, or nil if no node is acceptable. On a mesh it samples the
// origin and its adjacent cells, and further cells only until one has a node without a conflict.
func (p *Planner) runSearch(s search) *controlstate.Node {
	var best cheapest
	if s.origin != "" {
		hasConflictFreeNode := false
		for _, cell := range p.state.ListCellsByDistance(s.origin) {
			if hasConflictFreeNode && p.state.CountHops(s.origin, cell) > 1 {
				break
			}
			hasConflictFreeNode = p.offerSample(s, p.state.NodesInCell(cell), cellSampleSize, &best) || hasConflictFreeNode
		}
		if hasConflictFreeNode {
			return best.node
		}
	}
	p.offerSample(s, p.state.Nodes(), sampleSize, &best)
	return best.node
}

// offerSample offers some of nodes to best, until maxCount of them had no conflict.
func (p *Planner) offerSample(s search, nodes []*controlstate.Node, maxCount int, best *cheapest) (hasConflictFreeNode bool) {
	stage := FindStage(p.state, s.task.ID)
	key := rendezvous.Key(rendezvous.Key(s.task.ID).Score(s.role) + s.task.Version)
	maxCount = min(maxCount, cmp.Or(s.maxSampleSize, maxCount))
	var ratedCount, conflictFreeCount int
	for node := range shuffleEligibleNodes(nodes, stage, key) {
		if conflictFreeCount >= maxCount || ratedCount >= maxRatedCount {
			break
		}
		condition := p.getCondition(node.Member.Name)
		if condition == Failed {
			continue
		}
		if result, isAcceptable := s.rateNode(node); isAcceptable {
			result.conflict += conditionCosts[condition]
			best.offer(node, result.sum(), key.Score(node.Member.Name))
			ratedCount++
			if result.conflict == 0 {
				conflictFreeCount++
			}
		}
	}
	return conflictFreeCount > 0
}

// shuffleNodes yields each of nodes once, in an order that depends on key. Nodes are sorted by name, and neighbors in
// that order are often of one kind, so it advances by a prime that exceeds any count.
func shuffleNodes(nodes []*controlstate.Node, key rendezvous.Key) iter.Seq[*controlstate.Node] {
	const stride = 2_654_435_761
	return func(yield func(*controlstate.Node) bool) {
		count, start := uint64(len(nodes)), key.Score("")
		for offset := range count {
			if !yield(nodes[(start%count+offset*stride)%count]) {
				return
			}
		}
	}
}

// shuffleEligibleNodes is shuffleNodes for those that may run stage. It draws the first among them, so that a node after a
// run of ineligible ones is no more likely than any other.
func shuffleEligibleNodes(nodes []*controlstate.Node, stage *furrowv1.StageSpec, key rendezvous.Key) iter.Seq[*controlstate.Node] {
	for range min(len(nodes), maxRatedCount) {
		if isEligible(nodes[key.Score("")%uint64(len(nodes))], stage) {
			break
		}
		key = rendezvous.Key(key.Score(""))
	}
	return func(yield func(*controlstate.Node) bool) {
		for node := range shuffleNodes(nodes, key) {
			if isEligible(node, stage) && !yield(node) {
				return
			}
		}
	}
}

// shuffleNearbyNodes is shuffleNodes for all nodes of state, with those nearest to the cell origin first. It may repeat nodes.
func shuffleNearbyNodes(state *controlstate.State, origin string, key rendezvous.Key) iter.Seq[*controlstate.Node] {
	return func(yield func(*controlstate.Node) bool) {
		if origin != "" {
			for _, cell := range state.ListCellsByDistance(origin) {
				for node := range shuffleNodes(state.NodesInCell(cell), key) {
					if !yield(node) {
						return
					}
				}
			}
		}
		shuffleNodes(state.Nodes(), key)(yield)
	}
}

func getName(node *controlstate.Node) string {
	if node == nil {
		return ""
	}
	return node.Member.Name
}
