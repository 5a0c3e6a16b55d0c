package placement

import (
	"furrow.example/furrow/internal/controlstate"
	"furrow.example/furrow/internal/rendezvous"
)

const (
	// sampleSize is the number of nodes without a conflict that one choice compares. Planners on different nodes run
	// concurrently on the same view; if each took the least loaded of all nodes, they would all take the same one.
	sampleSize = 12
	// maxRatedCount ends the search in a cluster where every node has a conflict.
	maxRatedCount = 128
)

// conditionCosts is the conflict cost of a node that may be about to fail.
var conditionCosts = [...]int{Flapping: 1500, Suspected: 5000}

// rating is the cost of giving a role to a node. One more task on the node costs costPerRole.
type rating struct {
	// conflict is the cost of weakening fault tolerance.
	conflict int
	// load is the cost of the node's other roles, and of a further connection.
	load int
}

// search describes the choice of a node for one role of one task.
type search struct {
	task *controlstate.Task
	role string
	// hints names nodes that are compared in addition to the sample.
	hints []string
	// rateNode is called for eligible nodes only.
	rateNode func(node *controlstate.Node) (result rating, isAcceptable bool)
}

// runSearch returns the cheapest node among the hints and a pseudorandom sample, or nil if no node is acceptable.
func (p *Planner) runSearch(s search) *controlstate.Node {
	stage := FindStage(p.state, s.task.ID)
	nodes := p.listEligibleNodes(stage)
	if len(nodes) == 0 {
		return nil
	}
	key := rendezvous.Key(rendezvous.Key(s.task.ID).Score(s.role) + s.task.Version)
	var best cheapest
	var ratedCount, conflictFreeCount int
	offerNode := func(node *controlstate.Node) {
		condition := p.getCondition(node.Member.Name)
		if condition == Failed {
			return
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
	startIndex := int(key.Score("") % uint64(len(nodes)))
	for offset := 0; offset < len(nodes) && conflictFreeCount < sampleSize && ratedCount < maxRatedCount; offset++ {
		offerNode(nodes[(startIndex+offset)%len(nodes)])
	}
	for _, name := range s.hints {
		if node, found := p.state.Node(name); found && isEligible(node, stage) {
			offerNode(node)
		}
	}
	return best.node
}
