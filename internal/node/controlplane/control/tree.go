package control

import (
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

const (
	// fanout is the mean number of children of an inner node. Each gets every entry, so it bounds the rate of commands
	// that the links carry. With 15 voters, three levels hold 2,325 learners.
	fanout = 5
	// maxChildCount keeps a long-lived node from collecting the children of all those that leave.
	maxChildCount = 8
	// maxDepth exceeds the depth of a tree that 10,000 nodes have formed by referrals.
	maxDepth = 10
)

// computeLevel returns the depth of member in the dissemination tree. Voters have level 0, and each further
// level is fanout times larger. A hash of the name stands in for its rank, so that the level needs no agreement and
// rarely changes when other nodes come and go.
func computeLevel(state *controlstate.State, member ident.Member) int {
	if slices.Contains(state.Voters(), member) {
		return 0
	}
	rank, _ := bits.Mul64(xxhash.Sum64String(member.Name), uint64(state.CountNodes()))
	level := 1
	for width := uint64(max(1, len(state.Voters())) * fanout); rank >= width; width *= fanout {
		rank -= width
		level++
	}
	return level
}

// listLevel returns the nodes of a level that are not Down.
func listLevel(state *controlstate.State, level int) []string {
	var names []string
	for _, node := range state.Nodes() {
		if node.Status != controlstate.NodeDown && computeLevel(state, node.Member) == level {
			names = append(names, node.Member.Name)
		}
	}
	return names
}
