package placement

import (
	"cmp"

	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

const (
	// sampleSize is the number of nodes without a conflict that one choice compares. Planners on different nodes run
	// concurrently on the same view; if each took the least loaded of all nodes, they would all take the same one.
	sampleSize = 12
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
	// load is the cost of the node's other roles.
	load int
}

// search describes the choice of a node for one role of one task.
type search struct {
	task *controlstate.Task
	role string
	// sampleSize, if not 0, replaces the constant.
	sampleSize int
	// rateNode is called for eligible nodes only.
	rateNode func(node *controlstate.Node) (result rating, isAcceptable bool)
}

// runSearch returns the cheapest node among a pseudorandom sample, or nil if no node is acceptable.
func (p *Planner) runSearch(s search) *controlstate.Node {
	stage := FindStage(p.state, s.task.ID)
	nodes := p.listEligibleNodes(stage)
	key := rendezvous.Key(rendezvous.Key(s.task.ID).Score(s.role) + s.task.Version)
	var best cheapest
	var ratedCount, conflictFreeCount int
	for offset := 0; offset < len(nodes) && conflictFreeCount < cmp.Or(s.sampleSize, sampleSize) && ratedCount < maxRatedCount; offset++ {
		node := nodes[permuteIndex(key, offset, len(nodes))]
		condition := p.getCondition(node.Member.Name)
		if condition == Failed {
			continue
		}
		if result, isAcceptable := s.rateNode(node); isAcceptable {
			result.conflict += conditionCosts[condition]
			best.offer(node, result.conflict+result.load, key.Score(node.Member.Name))
			ratedCount++
			if result.conflict == 0 {
				conflictFreeCount++
			}
		}
	}
	return best.node
}

// permuteIndex maps the offsets below count to all indexes below count. Nodes are sorted by name, and neighbors in
// that order are often of one kind, so it advances by a prime that exceeds any count.
func permuteIndex(key rendezvous.Key, offset, count int) int {
	const stride = 2_654_435_761
	return int((key.Score("")%uint64(count) + uint64(offset)*stride) % uint64(count))
}
